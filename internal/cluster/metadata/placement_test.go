package metadata

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func newZonedState(t testing.TB, nodeCount, machineCount, zoneCount int) *State {
	state := newTestState(t, nodeCount)
	for index, member := range state.listMembers() {
		member.Machine, member.Zone = fmt.Sprint(index%machineCount), fmt.Sprint(index%machineCount%zoneCount)
	}
	return state
}

func requireBalancedPartitions(t *testing.T, state *State, ownerCount int) {
	counts := map[model.NodeID]int{}
	for _, assignment := range state.Partitions {
		require.False(t, state.Members[assignment.Successor].isLive(), "a handover is in progress")
		counts[assignment.Owner]++
	}
	require.Len(t, counts, ownerCount)
	for _, count := range counts {
		require.InDelta(t, float64(len(state.Partitions))/float64(ownerCount), count, 0.999)
	}
}

func TestJoinMovesPartitionsOnlyToNewNode(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 3))
	for index := 3; index < 20; index++ {
		before, member := loop.state.Partitions, newTestMember(index)
		loop.requireOperation(operation{Register: newRegistration(*member, 0)})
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
		require.InDelta(t, 3, loop.state.countLoads()[node].replicaCount, 1)
	}
}

func TestFailureMovesOnlyWorkOfFailedNode(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 7))
	before := loop.state
	failed := before.MetadataGroup.Desired[1]
	loop.dropHeartbeats(failed)
	loop.runSteps(5)
	requireBalancedPartitions(t, loop.state, 6)
	for partition, assignment := range before.Partitions {
		require.Equal(t, assignment.Owner != failed, assignment == loop.state.Partitions[partition])
	}
	require.Equal(t, before.countLoads()[failed].replicaCount, loop.state.countLoads()[failed].replicaCount)
	loop.runSteps(22)
	require.True(t, loop.state.countLoads()[failed].isEmpty())
}

func TestGroupKeepsFailedNodeWithoutSpare(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 3))
	loop.dropHeartbeats("node1")
	loop.runSteps(60)
	for _, group := range loop.state.Shards {
		require.Len(t, group.Desired, groupSize)
		require.NotEqual(t, model.NodeID("node1"), group.Desired[0])
	}
}

func TestLargeClusterReservesMetadataNodes(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 64))
	requireBalancedPartitions(t, loop.state, 61)
	for _, node := range loop.state.MetadataGroup.Desired {
		require.Equal(t, 1, loop.state.countLoads()[node].replicaCount)
	}
}

func TestShardsWaitForExpectedNodes(t *testing.T) {
	t.Parallel()
	state := newTestState(t, 3)
	state.ExpectedNodeCount = 5
	loop := startControlLoop(t, state)
	require.Empty(t, loop.state.Shards[0].Founders)
	loop.runSteps(5)
	require.Len(t, loop.state.Shards[0].Founders, groupSize)
}

func TestCopiesSpanFailureDomains(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, machines, zones int }{{3, 3, 1}, {12, 3, 1}, {12, 12, 3}, {24, 12, 3}} {
		state := startControlLoop(t, newZonedState(t, size.nodes, size.machines, size.zones)).state
		expectedCost := 0
		if size.zones == 1 {
			expectedCost = sameZoneCost
		}
		for _, group := range state.iterateGroups {
			members := state.lookUpMembers(group.Desired)
			require.Equal(t, 3*expectedCost, getOverlapCost(members[0], members[1:]...)+getOverlapCost(members[1], members[2]))
		}
		firstChoices := map[*Member]bool{}
		for node, writer := range state.Members {
			require.LessOrEqual(t, state.countLoads()[node].leaderCount, len(state.Shards)/size.nodes+3)
			followers := state.ListFollowers(node)
			require.GreaterOrEqual(t, len(followers), 2)
			require.Equal(t, len(followers)*expectedCost, getOverlapCost(writer, followers...))
			firstChoices[followers[0]] = true
		}
		require.Len(t, firstChoices, size.nodes)
	}
}

func TestFollowerSharesMachineOnlyInSingleMachineCluster(t *testing.T) {
	t.Parallel()
	require.Len(t, newZonedState(t, 3, 1, 1).ListFollowers("node0"), 2)
	state := newZonedState(t, 3, 2, 1)
	require.Equal(t, []*Member{state.Members["node1"]}, state.ListFollowers("node0"))
	state.Members["node1"].IsDown = true
	require.Empty(t, state.ListFollowers("node0"))
}

func TestFollowerAndStandbyAreInDifferentZones(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount <= 20; nodeCount++ {
		state := newZonedState(t, nodeCount, nodeCount, 3)
		for writer := range state.Members {
			followers := state.ListFollowers(writer)
			require.NotEqual(t, followers[0].Zone, followers[1].Zone, "%s of %d nodes", writer, nodeCount)
		}
	}
}

func TestFailureChangesTheFollowersOfOnlyTwoWriters(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, machines, zones int }{{30, 30, 1}, {30, 5, 1}, {30, 30, 3}} {
		before := newZonedState(t, size.nodes, size.machines, size.zones)
		for failed := range before.Members {
			after := before.clone()
			after.editMember(failed).IsDown = true
			changedCount, firstChoices := 0, map[*Member]bool{}
			for writer := range after.Members {
				if followers := after.ListFollowers(writer); writer != failed {
					firstChoices[followers[0]] = true
					if !slices.Equal(followers[:2], before.ListFollowers(writer)[:2]) {
						changedCount++
					}
				}
			}
			require.Equal(t, 2, changedCount, "%+v without %s", size, failed)
			require.Len(t, firstChoices, size.nodes-1)
		}
	}
}

func TestFollowersAreSpreadOverUnequalAndFailedZones(t *testing.T) {
	t.Parallel()
	// Each letter is the zone of a node. Those in upper case are down.
	for zones, maxWriterCount := range map[string]int{
		"aaaaaaaaaaaabbbccc": 2, "aaaaaaaaabbbbbb": 2, "aaaaaaaaBBBBbbbb": 2,
		"aaaaaaBBBBBB": 1, "AAAAAAbbbbbb": 1, "aaaaaBBBBBccccc": 1,
	} {
		state := newTestState(t, len(zones))
		for index, member := range state.listMembers() {
			member.Zone = strings.ToLower(zones[index : index+1])
			member.IsDown = member.Zone[0] != zones[index]
		}
		writerCounts := map[*Member]int{}
		for writer := range state.Members {
			if state.IsLive(writer) {
				writerCounts[state.ListFollowers(writer)[0]]++
			}
		}
		assert.Equal(t, maxWriterCount, slices.Max(slices.Collect(maps.Values(writerCounts))), zones)
	}
}

func BenchmarkListFollowersWith1000Nodes(b *testing.B) {
	state := newTestState(b, 1000)
	for b.Loop() {
		state.ListFollowers("node0")
	}
}

func TestNodeThatMayNotLeadIsPreferredLast(t *testing.T) {
	t.Parallel()
	group := &Group{Desired: []model.NodeID{"node0", "node1", "node2"}}
	mayLead := func(member *Member) bool { return member.Process.Node != "node0" }
	spreadLeaders([]*Group{group}, newCandidatePool(newTestState(t, 3), mayLead), true)
	require.Equal(t, []model.NodeID{"node1", "node2", "node0"}, group.Desired)
}

func TestOnlyNodeOfAZoneLeadsFewerShards(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newZonedState(t, 5, 5, 3))
	loop.runSteps(10)
	require.Equal(t, len(loop.state.Shards)+1, loop.state.countLoads()["node2"].replicaCount)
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
		group := Group{Desired: []model.NodeID{"node0", "node1", "node2"}, Leader: "node0"}
		groups := []*Group{new(group), new(group)}
		spreadLeaders(groups, newCandidatePool(newTestState(t, 3), (*Member).isActive), hasBacklog)
		require.Equal(t, expected, groups[0].Desired[0])
	}
}

func TestReservedNodeHoldsTheCopiesThatNeedItsMachine(t *testing.T) {
	t.Parallel()
	for _, largeMachineCount := range []int{1, 2} {
		state := newZonedState(t, largeClusterSize+1, largeMachineCount, 1)
		state.Members["node2"].Machine = "small"
		loop := startControlLoop(t, state)
		loop.runSteps(10)
		for _, group := range loop.state.iterateGroups {
			require.Contains(t, group.Desired, model.NodeID("node2"))
		}
		for partition, copies := range loop.state.Checkpoints {
			owner := loop.state.Members[loop.state.Partitions[partition].Owner]
			require.NotEqual(t, owner.Machine, loop.state.Members[copies.Standby].Machine)
		}

		added := newTestMember(100)
		added.Machine, added.Zone = "small", "0"
		loop.requireOperation(operation{Register: newRegistration(*added, 0)})
		loop.runSteps(20)
		require.Equal(t, 1, loop.state.countLoads()["node2"].replicaCount)
	}
}

func TestFollowerAndStandbyAreOnDifferentMachines(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{1, 2} {
		state := newZonedState(t, 24, 4, zoneCount)
		for writer := range state.Members {
			followers := state.ListFollowers(writer)
			require.NotEqual(t, followers[0].Machine, followers[1].Machine, "%s with %d zones", writer, zoneCount)
		}
	}
}
