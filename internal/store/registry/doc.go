// Package registry is the replicated store of claims, counts, records and traces.
//
// Each shard is a Raft group that owns a range of fingerprints. Assemblers submit reports through
// Client. The first claim of a fingerprint in a bucket enters a queue, from which the materializer
// on the shard's leader takes it through Shard. The query API reads the results through Client.
//
// Invariants:
//   - The reports of a partition are applied once and in order, so counts are exact.
//   - A record's representative and a member's content are written once, and only an erasure replaces them. A group
//     only grows.
//   - All unfinished work is a Task in a replicated queue or a batch of first records, so a new leader needs nothing
//     from the old one. Progress.Cursor is at most the Anchor of every task, and never decreases.
//   - Applying a command again, however much later, has no further effect.
//   - The pack of a member is at most one lookback older than the bucket of its record.
package registry
