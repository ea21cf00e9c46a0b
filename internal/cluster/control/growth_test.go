package control

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestClusterOfThreeNodesGrowsToEvenShares(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ shardCount, nodeCount, zoneCount int }{
		{16, 12, 3}, {16, 48, 3}, {16, 51, 3}, {64, 47, 1}, {64, 66, 3},
	} {
		t.Run(fmt.Sprintf("%+v", size), func(t *testing.T) {
			created := statetest.NewZonedState(t, 3, 3, size.zoneCount)
			created.Settings.ShardCount, created.Shards = size.shardCount, make([]state.Group, size.shardCount)
			loop := startControlLoop(t, created)
			for index := 3; index < size.nodeCount; index++ {
				member := statetest.NewMember(index)
				member.Zone = fmt.Sprint(index % size.zoneCount)
				loop.requireOperation(Operation{Register: newRegistration(*member, 0)})
			}
			// A transfer takes one step here. Four at a time would need a step for every four replicas.
			for range 2 + state.GroupSize*size.shardCount/8 {
				loop.runSteps(1)
				transfers := transferCounts{}
				for _, group := range loop.state.Shards {
					transfers.addGroup(&group)
				}
				require.LessOrEqual(t, slices.Max(slices.AppendSeq([]int{0}, maps.Values(transfers))), maxTransfersPerNode)
			}
			replicaCounts, leaderCounts := map[model.NodeID]int{}, map[model.NodeID]int{}
			for _, group := range loop.state.Shards {
				leaderCounts[group.Leader]++
				for _, node := range group.Voters {
					replicaCounts[node]++
				}
			}
			workers := slices.DeleteFunc(loop.state.ListMembers(), func(m *state.Member) bool { return !loop.state.IsWorker(m) })
			requireBalancedPartitions(t, loop.state, len(workers))
			meanLeaderCount := float64(len(loop.state.Shards)) / float64(len(workers))
			for _, worker := range workers {
				require.InDelta(t, state.GroupSize*meanLeaderCount, replicaCounts[worker.Process.Node], 0.999)
				require.InDelta(t, meanLeaderCount, leaderCounts[worker.Process.Node], 0.999)
			}
		})
	}
}
