// Package metadata holds the cluster's members, settings, streams, placement and time. One Raft
// group owns the state, and every node follows it through its heartbeats.
//
// Only the group's leader decides. It executes operations and its periodic control step on a copy
// of the state, and proposes the difference as a delta that names its base version. Replicas and
// all other nodes apply the same deltas without evaluating any policy, so a deposed leader's
// decisions have no effect and the policies need not be deterministic.
//
// Invariants:
//   - A stream's FirstEpoch is above the frontier of the version that adds it.
//   - Time, Frontier, Reported, CompleteCursor and Cursor never decrease.
//   - A sealed stream's extents change only when a loss is recorded.
//   - Stream.Tail is cleared only if two nodes have synced it or only one node is left.
//   - A copy leaves Stream.Copies only if two others are confirmed or its node is declared lost.
//   - Only a node's registered process changes streams.
package metadata
