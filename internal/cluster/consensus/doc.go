// Package consensus runs a node's Raft groups (go.etcd.io/raft/v3) on one lazily opened store (package raftstore).
//
// # Concurrency
//
// One event loop owns every replica and never waits for a disk write or for the network. One queue
// writes the logs of all groups with a shared fsync, one queue per group calls its StateMachine, and
// one queue per peer and lane coalesces messages. Queues report back by posting events to the loop.
//
// # Invariants
//
//  1. A replica's disk may be old or empty at any start, so it processes no Raft message until it
//     has probed every other member and desired node (validate.go). It then adopts the highest term,
//     does not vote in that term, and neither votes nor campaigns until its log is as advanced as every
//     voter's was. Without a leader it copies that log from the voter (catch_up.go). Only a process
//     that is older than its group (Placement.FoundingProcesses) need not wait for every response.
//  2. A probe fences the prober's earlier processes: their messages are rejected afterwards.
//  3. A leader replaces a replica that has lost acknowledged entries with a learner under a new ID.
//  4. Replica IDs and membership versions only increase. A replica deletes its data only on evidence
//     of a committed membership that excludes it.
//  5. A snapshot is written beside the current state and installed by one atomic batch.
//  6. A file of attached rows is synced before a batch refers to it, and removed after its deletion is durable.
//  7. While a quarantined store or an emptied quorum may have committed an entry that no intact log has, no restarted
//     replica is validated (blockage.go). A merge (merge.go) or a forced reconfiguration (force.go) ends that.
//
// docs/formats/raft-store.md describes the keys and messages.
package consensus
