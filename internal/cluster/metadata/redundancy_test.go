package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

func TestOwnCopiesWaitOnlyForWhatLiveMembersCanRestore(t *testing.T) {
	state := startControlLoop(t, newTestState(t, 3)).state.clone()
	self := consensus.Peer{Node: "node0"}
	voter, learner := consensus.ReplicaStatus{Peer: self}, consensus.ReplicaStatus{Peer: self, IsLearner: true}
	var statuses []consensus.GroupStatus
	for id := range state.iterateGroups {
		statuses = append(statuses, consensus.GroupStatus{Group: id, Replicas: []consensus.ReplicaStatus{voter}})
	}
	state.MetadataGroup.Desired = []model.NodeID{"node0", "node1", "node2"}
	require.NoError(t, state.checkCopies("node0", statuses))

	behind := slices.Clone(statuses)
	behind[0].WaitingFor, behind[1].Replicas = "log entries", []consensus.ReplicaStatus{voter, learner}
	state.Streams[1] = &Stream{IsSealed: true, Copies: []Copy{{Node: "node0"}, {Node: "node1", IsConfirmed: true}}}
	require.ErrorContains(t, state.checkCopies("node0", behind[:len(behind)-1]), "1 stream copies and 3 Raft replicas")

	state.editMember("node1").IsDown = true
	require.ErrorContains(t, state.checkCopies("node0", behind), "0 stream copies and 2 Raft replicas")
	state.editMember("node2").IsDown = true
	require.NoError(t, state.checkCopies("node0", behind))
}

func TestOwnCheckpointsWaitForALiveHolder(t *testing.T) {
	state := newTestState(t, 3)
	state.CheckpointTime, state.Checkpoints[5].Holders = state.Time.Add(time.Minute), []model.NodeID{"node0", "node1"}
	outdated := []CheckpointRange{{Partition: 5, To: state.Time}}
	require.ErrorContains(t, state.checkCheckpoints("node0", outdated), "1 checkpoints")
	require.NoError(t, state.checkCheckpoints("node0", []CheckpointRange{{Partition: 5, To: state.CheckpointTime}}))
	require.NoError(t, state.checkCheckpoints("node2", nil))
	state.editMember("node1").IsDown = true
	require.NoError(t, state.checkCheckpoints("node0", nil))
}
