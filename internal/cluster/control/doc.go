// Package control makes the decisions of the metadata leader. It does no I/O, reads no clock and starts no goroutine.
//
// A leader has one Controller. It passes each heartbeat to RecordHeartbeat, and commits each result of
// BuildNextVersion, which applies these changes to a clone of the last version:
//  1. Cluster time advances.
//  2. Each Operation of the batch is applied or rejected. An operator's command applies at most once.
//  3. Once in each epoch, a control step updates liveness, the frontier and the cursors, expiry, the placement of
//     partitions, checkpoints, Raft groups and streams, and the limits on ingest. See updateState for the order.
//  4. The times for which no heartbeat will tell whether a node has refused spans are recorded as refusals.
//
// Other nodes apply only the difference between two versions, so the policies need not be deterministic. What a
// Controller has observed is not replicated: the next leader learns it again from heartbeats.
//
// The Check functions evaluate the same rules on any node, without a Controller.
package control
