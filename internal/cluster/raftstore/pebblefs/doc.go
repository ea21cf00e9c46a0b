// Package pebblefs is the file system of one Pebble database. It adds what Pebble lacks to survive a faulty disk.
//
// # Errors
//
// Pebble panics on some disk errors and retries others for ever. A Disk passes those to its owner's failure callback
// instead (disk.go, read_guard.go, withheld_errors.go). The owner must check for a failure after each commit, because
// the Disk then discards the writes of the write-ahead log.
//
// # Redundancy
//
// No other node has the same files, so each has its own redundancy on this disk:
//
//	File              Redundancy                        Restored by
//	Table, blob file  Reed-Solomon parity, FILE.parity  RepairTables, after a failed open
//	MANIFEST          A mirror of its synced bytes      RepairLogs, before every open
//	Write-ahead log   A mirror, synced every 5 s        RepairLogs, before every open
//
// The repairs parse Pebble's private formats, so an upgrade of Pebble must review them. docs/formats/raft-store.md
// describes the files.
package pebblefs
