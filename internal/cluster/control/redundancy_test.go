package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestOwnCopiesWaitOnlyForWhatLiveMembersCanRestore(t *testing.T) {
	current := startControlLoop(t, statetest.NewState(t, 3)).state.Clone()
	self := consensus.Peer{Node: "node0"}
	voter, learner := consensus.ReplicaStatus{Peer: self}, consensus.ReplicaStatus{Peer: self, IsLearner: true}
	var statuses []consensus.GroupStatus
	for id := range current.IterateGroups {
		statuses = append(statuses, consensus.GroupStatus{Group: id, Replicas: []consensus.ReplicaStatus{voter}})
	}
	current.MetadataGroup.Desired = []model.NodeID{"node0", "node1", "node2"}
	require.NoError(t, CheckCopies(current, "node0", statuses))

	behind := slices.Clone(statuses)
	behind[0].WaitingFor, behind[1].Replicas = "log entries", []consensus.ReplicaStatus{voter, learner}
	current.Streams[1] = &state.Stream{
		IsSealed: true, Copies: []state.Copy{{Node: "node0"}, {Node: "node1", IsConfirmed: true}},
	}
	require.ErrorContains(t, CheckCopies(current, "node0", behind[:len(behind)-1]), "1 stream copies and 3 Raft replicas")

	current.EditMember("node1").IsDown = true
	require.ErrorContains(t, CheckCopies(current, "node0", behind), "0 stream copies and 2 Raft replicas")
	current.EditMember("node2").IsDown = true
	require.NoError(t, CheckCopies(current, "node0", behind))
}

func TestTakeoverEndsWithTheHandoverAndTheReplay(t *testing.T) {
	current := statetest.NewState(t, 3)
	for index := range current.Partitions {
		current.Partitions[index] = state.Assignment{Owner: "node1"}
	}
	require.NoError(t, CheckTakeover(current, "node0", nil))

	progress := []state.PartitionProgress{{Partition: 5, Epoch: current.Settings.GetEpoch(current.Time)}}
	current.Partitions[5].Successor = "node0"
	require.ErrorContains(t, CheckTakeover(current, "node0", progress), "1 partitions")
	current.Partitions[5] = state.Assignment{Owner: "node0"}
	require.NoError(t, CheckTakeover(current, "node0", progress))
	require.ErrorContains(t, CheckTakeover(current, "node0", nil), "1 partitions")
	current.Time = current.Time.Add(time.Minute)
	require.ErrorContains(t, CheckTakeover(current, "node0", progress), "1 partitions")
}

func TestOwnCheckpointsWaitForALiveHolder(t *testing.T) {
	current := statetest.NewState(t, 3)
	current.CheckpointTime, current.Checkpoints[5].Holders = current.Time.Add(time.Minute), []model.NodeID{
		"node0", "node1",
	}
	outdated := []state.CheckpointRange{{Partition: 5, To: current.Time}}
	require.ErrorContains(t, CheckCheckpoints(current, "node0", outdated), "1 checkpoints")
	require.NoError(t, CheckCheckpoints(current, "node0",
		[]state.CheckpointRange{{Partition: 5, To: current.CheckpointTime}}))
	require.NoError(t, CheckCheckpoints(current, "node2", nil))
	current.EditMember("node1").IsDown = true
	require.NoError(t, CheckCheckpoints(current, "node0", nil))
}
