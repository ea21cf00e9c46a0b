// Package metadata replicates a state.State and keeps this node a member. One Raft group owns the state, and every node
// follows it through its heartbeats, whose responses carry deltas and cluster time, and renew the node's lease.
//
// Only the group's leader decides. It has package control build each version, and proposes the difference as a delta
// that names its base version. Replicas and all other nodes apply the same deltas without evaluating any policy, so a
// deposed leader's decisions have no effect.
//
// A Service also creates and connects the parts of a node that depend on the state: see the packages bootstrap, clock,
// refusals and admin. None of them imports this package.
package metadata
