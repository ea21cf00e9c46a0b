package statetest

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// BuildCurrentStatus returns the status of a node that has done all of its work up to the frontier.
func BuildCurrentStatus(current *state.State, node model.NodeID) state.NodeStatus {
	var status state.NodeStatus
	cursor := current.Settings.GetInterval(
		current.Settings.GetEpochStart(current.Frontier).Add(-current.Settings.Window)).From
	cursor = max(cursor, current.Settings.Origin)
	for index, assignment := range current.Partitions {
		if assignment.Owner == node || assignment.Successor == node {
			status.Partitions = append(status.Partitions,
				state.PartitionProgress{Partition: model.Partition(index), Epoch: current.Frontier, Reported: cursor})
		}
	}
	for index, copies := range current.Checkpoints {
		if assignment := current.Partitions[index]; node == assignment.Owner || node == copies.Standby {
			status.Checkpoints = append(status.Checkpoints, state.CheckpointRange{Partition: model.Partition(index), To: cursor})
		}
	}
	for index, group := range current.Shards {
		if group.Leader == node {
			status.Shards = append(status.Shards,
				state.ShardProgress{Shard: model.Shard(index), Reported: cursor, CompleteCursor: cursor, Cursor: cursor})
		}
	}
	status.HasClosedPorts = current.Members[node] != nil && current.Members[node].IsLeaving
	return status
}
