package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func requireBalancedPartitions(t *testing.T, state *state.State, ownerCount int) {
	counts := map[model.NodeID]int{}
	for _, assignment := range state.Partitions {
		require.False(t, state.Members[assignment.Successor].IsLive(), "a handover is in progress")
		counts[assignment.Owner]++
	}
	require.Len(t, counts, ownerCount)
	for _, count := range counts {
		require.InDelta(t, float64(len(state.Partitions))/float64(ownerCount), count, 0.999)
	}
}

func TestJoinMovesPartitionsOnlyToNewNode(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	for index := 3; index < 20; index++ {
		before, member := loop.state.Partitions, statetest.NewMember(index)
		loop.requireOperation(Operation{Register: newRegistration(*member, 0)})
		loop.runSteps(1)
		for partition, assignment := range loop.state.Partitions {
			require.Equal(t, before[partition].Owner, assignment.Owner, "the owner changed before the successor caught up")
			require.Contains(t, []model.NodeID{"", member.Process.Node}, assignment.Successor)
		}
		loop.runSteps(1)
		requireBalancedPartitions(t, loop.state, index+1)
	}
	loop.runSteps(20)
	settled := loop.state.Shards
	loop.runSteps(5)
	require.Equal(t, settled, loop.state.Shards)
	for node := range loop.state.Members {
		require.InDelta(t, 3, CountLoads(loop.state)[node].replicaCount, 1)
	}
}

func TestFailureMovesOnlyWorkOfFailedNode(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 7))
	before := loop.state
	failed := before.MetadataGroup.Desired[1]
	loop.dropHeartbeats(failed)
	loop.runSteps(5)
	requireBalancedPartitions(t, loop.state, 6)
	for partition, assignment := range before.Partitions {
		require.Equal(t, assignment.Owner != failed, assignment == loop.state.Partitions[partition])
	}
	require.Equal(t, CountLoads(before)[failed].replicaCount, CountLoads(loop.state)[failed].replicaCount)
	loop.runSteps(22)
	require.True(t, CountLoads(loop.state)[failed].IsEmpty())
}

func TestGroupKeepsFailedNodeWithoutSpare(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.dropHeartbeats("node1")
	loop.runSteps(60)
	for _, group := range loop.state.Shards {
		require.Len(t, group.Desired, state.GroupSize)
		require.NotEqual(t, model.NodeID("node1"), group.Desired[0])
	}
}

func TestLargeClusterReservesMetadataNodes(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 64))
	requireBalancedPartitions(t, loop.state, 61)
	for _, node := range loop.state.MetadataGroup.Desired {
		require.Equal(t, 1, CountLoads(loop.state)[node].replicaCount)
	}
}

func TestShardsWaitForExpectedNodes(t *testing.T) {
	t.Parallel()
	current := statetest.NewState(t, 3)
	current.ExpectedNodeCount = 5
	loop := startControlLoop(t, current)
	require.Empty(t, loop.state.Shards[0].Founders)
	loop.runSteps(5)
	require.Len(t, loop.state.Shards[0].Founders, state.GroupSize)
}

func TestCopiesSpanFailureDomains(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, machines, zones int }{{3, 3, 1}, {12, 3, 1}, {12, 12, 3}, {24, 12, 3}} {
		current := startControlLoop(t, statetest.NewZonedState(t, size.nodes, size.machines, size.zones)).state
		expectedCost := 0
		if size.zones == 1 {
			expectedCost = state.SameZoneCost
		}
		for _, group := range current.IterateGroups {
			members := current.LookUpMembers(group.Desired)
			require.Equal(t, 3*expectedCost,
				state.GetOverlapCost(members[0], members[1:]...)+state.GetOverlapCost(members[1], members[2]))
		}
		firstChoices := map[*state.Member]bool{}
		for node, writer := range current.Members {
			require.LessOrEqual(t, CountLoads(current)[node].leaderCount, len(current.Shards)/size.nodes+3)
			followers := current.ListFollowers(node)
			require.GreaterOrEqual(t, len(followers), 2)
			require.Equal(t, len(followers)*expectedCost, state.GetOverlapCost(writer, followers...))
			firstChoices[followers[0]] = true
		}
		require.Len(t, firstChoices, size.nodes)
	}
}

func TestNodeThatMayNotLeadIsPreferredLast(t *testing.T) {
	t.Parallel()
	group := &state.Group{Desired: []model.NodeID{"node0", "node1", "node2"}}
	mayLead := func(member *state.Member) bool { return member.Process.Node != "node0" }
	spreadLeaders([]*state.Group{group}, newCandidatePool(statetest.NewState(t, 3), mayLead), true)
	require.Equal(t, []model.NodeID{"node1", "node2", "node0"}, group.Desired)
}

func TestOnlyNodeOfAZoneLeadsFewerShards(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewZonedState(t, 5, 5, 3))
	loop.runSteps(10)
	require.Equal(t, len(loop.state.Shards)+1, CountLoads(loop.state)["node2"].replicaCount)
	leaderCounts := map[model.NodeID]int{}
	for _, group := range loop.state.Shards {
		leaderCounts[group.Leader]++
		require.LessOrEqual(t, leaderCounts[group.Leader], 5)
	}
	require.LessOrEqual(t, leaderCounts["node2"], 1)
}

func TestLeadersAreBalancedOnlyWithoutABacklog(t *testing.T) {
	t.Parallel()
	for hasBacklog, expected := range map[bool]model.NodeID{true: "node0", false: "node1"} {
		group := state.Group{Desired: []model.NodeID{"node0", "node1", "node2"}, Leader: "node0"}
		groups := []*state.Group{new(group), new(group)}
		spreadLeaders(groups, newCandidatePool(statetest.NewState(t, 3), (*state.Member).IsActive), hasBacklog)
		require.Equal(t, expected, groups[0].Desired[0])
	}
}

func TestReservedNodeHoldsTheCopiesThatNeedItsMachine(t *testing.T) {
	t.Parallel()
	for _, largeMachineCount := range []int{1, 2} {
		state := statetest.NewZonedState(t, state.LargeClusterSize+1, largeMachineCount, 1)
		state.Members["node2"].Machine = "small"
		loop := startControlLoop(t, state)
		loop.runSteps(10)
		for _, group := range loop.state.IterateGroups {
			require.Contains(t, group.Desired, model.NodeID("node2"))
		}
		for partition, copies := range loop.state.Checkpoints {
			owner := loop.state.Members[loop.state.Partitions[partition].Owner]
			require.NotEqual(t, owner.Machine, loop.state.Members[copies.Standby].Machine)
		}

		added := statetest.NewMember(100)
		added.Machine, added.Zone = "small", "0"
		loop.requireOperation(Operation{Register: newRegistration(*added, 0)})
		loop.runSteps(20)
		require.Equal(t, 1, CountLoads(loop.state)["node2"].replicaCount)
	}
}
