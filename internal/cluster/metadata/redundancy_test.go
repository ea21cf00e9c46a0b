package metadata

import (
	"slices"
	"testing"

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
