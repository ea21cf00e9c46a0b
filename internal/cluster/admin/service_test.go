package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestReplicaWithOldMembershipIsNotForced(t *testing.T) {
	t.Parallel()
	current := &state.State{Removed: []state.Replica{{Node: "node1"}, {Node: "node2"}}}
	var status consensus.GroupStatus
	for _, node := range []model.NodeID{"node0", "node1", "node2"} {
		status.Replicas = append(status.Replicas, consensus.ReplicaStatus{Peer: consensus.Peer{Node: node}})
	}
	require.Len(t, ListBlockingNodes(current, &state.Group{Voters: []model.NodeID{"node0"}}, status), 2)
	require.Empty(t, ListBlockingNodes(current, &state.Group{Voters: []model.NodeID{"node0", "node1"}}, status))
}

func TestVoterThatLeftAndIsDesiredAgainDoesNotPreventForcing(t *testing.T) {
	t.Parallel()
	current := statetest.NewState(t, 4)
	control.DeleteMember(current, "node2")
	var status consensus.GroupStatus
	for _, node := range []model.NodeID{"node1", "node2", "node3"} {
		status.Replicas = append(status.Replicas, consensus.ReplicaStatus{Peer: consensus.Peer{Node: node}})
	}
	group := &state.Group{Voters: []model.NodeID{"node0", "node1"}, Desired: []model.NodeID{"node1", "node3", "node0"}}
	require.Equal(t, []model.NodeID{"node2"}, ListBlockingNodes(current, group, status))
}
