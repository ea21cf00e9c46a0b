// Package admin executes operators' commands on the node that has received them.
//
// Most commands are one control.Operation, which SendCommand repeats until the metadata leader has answered. All
// attempts have the same ID, so the command applies at most once, and a base version, so it never overrides a later
// one.
//
// DeclareLost also works without a leader. It checks that the named nodes do not answer, forces the metadata group to
// continue on its other replicas or from a stored copy of the state, commits the removal, and then forces each shard
// that has lost its quorum. If the nodes are running, it restarts only the groups that wait for their previous disks
// (blocked_groups.go). ResumeLossRecovery finishes a declaration that was interrupted.
package admin
