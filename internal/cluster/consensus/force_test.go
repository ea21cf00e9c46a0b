package consensus_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/platform/model"
)

// declareLost runs a forced reconfiguration from the last node.
func (f *fixture) declareLost(lostIndexes ...int) (isForced bool, err error) {
	var survivors []consensus.Peer
	var lost []model.NodeID
	for index, node := range f.Nodes {
		if slices.Contains(lostIndexes, index) {
			lost = append(lost, node.Node)
		} else {
			survivors = append(survivors, node.Peer)
		}
	}
	return f.Nodes[len(f.Nodes)-1].GetInstance().Service.ForceReconfiguration(f.t.Context(), testGroup, survivors, lost)
}

func (f *fixture) requireForced(expected bool, lostIndexes ...int) {
	f.t.Helper()
	isForced, err := f.declareLost(lostIndexes...)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, isForced)
}

func TestForceLeavesQuorumUnchanged(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.Nodes[0].Crash()
		f.requireForced(false, 0)
		f.setDesiredNodes(1, 2)
		f.requireReplicatedState(0)
	})
}

func TestForceContinuesFromSingleSurvivor(t *testing.T) {
	runInVirtualTime(t, 4, func(t *testing.T, f *fixture) {
		for _, lost := range f.Nodes[:2] {
			f.World.Partition(lost.Machine, f.Nodes[2].Machine)
			f.World.Partition(lost.Machine, f.Nodes[3].Machine)
		}
		_, err := f.declareLost(0)
		require.ErrorContains(t, err, "[node1]")
		f.requireForced(true, 0, 1)
		f.requireForced(false, 0, 1)

		// The lost nodes still form a quorum of the old membership. They delete their replicas on contact.
		f.World.Heal()
		f.setDesiredNodes(3, 2)
		f.waitUntilSettled()
		f.requireReplicatedState(1)
	})
}

func TestForceSelectsMostAdvancedSurvivor(t *testing.T) {
	runInVirtualTime(t, 3, func(_ *testing.T, f *fixture) {
		f.Nodes[1].Crash()
		f.writeKeys(5, 10)
		f.Nodes[0].Crash()
		f.Nodes[2].Crash()
		f.Nodes[1].Start()
		f.Nodes[2].Start()
		f.requireUnavailable()
		f.requireForced(true, 0)
		f.setDesiredNodes(1, 2)
		f.requireReplicatedState(1)
	})
}

func TestForceRestartsGroupWithoutSurvivors(t *testing.T) {
	runInVirtualTime(t, 5, func(_ *testing.T, f *fixture) {
		for _, node := range f.Nodes[:3] {
			node.Crash()
		}
		f.setDesiredNodes(3, 4)
		f.requireForced(true, 0, 1, 2)
		clear(f.expected)
		f.requireReplicatedState(1)
	})
}

func TestForceWaitsForReplicaThatOldMembershipOmits(t *testing.T) {
	runInVirtualTime(t, 5, func(t *testing.T, f *fixture) {
		snapshot := f.Nodes[0].Machine.TakeSnapshot()
		f.setDesiredNodes(0, 1, 3)
		f.requireReplicatedState(0)
		f.Nodes[1].Crash()
		f.Nodes[2].Crash()
		f.Nodes[3].Crash()
		restartFromSnapshot(f.Nodes[0], snapshot)
		_, err := f.declareLost(1, 2)
		require.ErrorContains(t, err, f.Nodes[3].Address)
		f.Nodes[3].Start()
		f.requireForced(true, 1, 2)
		f.setDesiredNodes(3, 0)
		f.requireReplicatedState(1)
	})
}
