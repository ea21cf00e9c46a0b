// Package raftstore keeps the Raft logs and states of one node in a Pebble database, and their attached rows in files.
// It has no goroutine of its own and no network access. Package consensus orders its writes.
//
// # Content
//
// Each group has a Record, a log of entries (entry.go), and a state in numbered generations, so that a snapshot can be
// written beside the current one (state.go). A state machine sees its keys through a Reader or a Batch. Large immutable
// values are AttachedRows: they are appended to a group's RowFiles once, and the database has only their locations.
//
// # Failures
//
// The first error is permanent, and the owner must then stop. Corruption also leaves a marker for the next Open:
//
//  1. It repairs the files from their mirrors and their parity (package pebblefs).
//  2. It checks that the database holds a prefix of its batches (continuity.go), and so is as valid as an old disk.
//  3. Otherwise it renames the database to a quarantine, and copies the readable groups to a new one (salvage.go). Each
//     other group whose log has a readable end becomes a QuarantinedReplica.
//
// A damaged attached row is no failure. The reader's RowRecovery gets it from elsewhere.
//
// docs/formats/raft-store.md describes the keys and files.
package raftstore
