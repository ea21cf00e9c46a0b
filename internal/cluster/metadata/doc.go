// Package metadata replicates a state.State and keeps this node a member. One Raft
// group owns the state, and every node follows it through its heartbeats.
//
// Only the group's leader decides. It executes operations and its periodic control step on a copy
// of the state, and proposes the difference as a delta that names its base version. Replicas and
// all other nodes apply the same deltas without evaluating any policy, so a deposed leader's
// decisions have no effect and the policies need not be deterministic.
package metadata
