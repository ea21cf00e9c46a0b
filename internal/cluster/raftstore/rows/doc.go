// Package rows keeps a node's attached rows readable, and frees their space.
//
// A key has one value on every replica, and its location has the value's checksum. So a row needs no Raft: a read that
// fails fetches it from any node that has it (recovery.go), and appends that copy to the newest file (repair.go). The
// rows that no read has recovered wait in a bounded set for a background loop (damage.go). The scrub reads the whole
// store, so that damage is found while another copy exists (scrub.go).
//
// Expiry deletes whole files. Discarded rows are freed by moving the other rows of their file (deletion.go).
// A purge does that for every file that has anything but live rows (purge.go).
//
// All writes go through the store's log writer, in order with the entries. The tests of package consensus cover this
// package, because its behaviour involves several replicas.
package rows
