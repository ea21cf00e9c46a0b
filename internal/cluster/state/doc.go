// Package state defines the cluster's metadata: its members, settings, streams, placement and time. It does no I/O.
//
// A State is one immutable version, which a node reads through a View. The metadata leader derives the next version
// from a Clone, and publishes the difference as a Delta that names its base version. Replicas and all other nodes apply
// the same deltas without evaluating any policy. The field names of all encoded types are part of the format: see
// docs/formats/metadata.md.
//
// Invariants:
//   - A stream's FirstEpoch is above the frontier of the version that adds it.
//   - Time, Frontier, Reported, CompleteCursor and Cursor never decrease.
//   - A sealed stream's extents change only when a loss is recorded.
//   - Stream.Tail is cleared only if two nodes have synced it or only one node is left.
//   - A copy leaves Stream.Copies only if two others are confirmed or its node is declared lost.
//   - Only a node's registered process changes streams.
package state
