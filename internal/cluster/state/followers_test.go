package state_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
)

func TestFollowerSharesMachineOnlyInSingleMachineCluster(t *testing.T) {
	t.Parallel()
	require.Len(t, statetest.NewZonedState(t, 3, 1, 1).ListFollowers("node0"), 2)
	current := statetest.NewZonedState(t, 3, 2, 1)
	require.Equal(t, []*state.Member{current.Members["node1"]}, current.ListFollowers("node0"))
	current.Members["node1"].IsDown = true
	require.Empty(t, current.ListFollowers("node0"))
}

func TestFollowerAndStandbyAreInDifferentZones(t *testing.T) {
	t.Parallel()
	for nodeCount := 3; nodeCount <= 20; nodeCount++ {
		state := statetest.NewZonedState(t, nodeCount, nodeCount, 3)
		for writer := range state.Members {
			followers := state.ListFollowers(writer)
			require.NotEqual(t, followers[0].Zone, followers[1].Zone, "%s of %d nodes", writer, nodeCount)
		}
	}
}

func TestFailureChangesTheFollowersOfOnlyTwoWriters(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ nodes, machines, zones int }{{30, 30, 1}, {30, 5, 1}, {30, 30, 3}} {
		before := statetest.NewZonedState(t, size.nodes, size.machines, size.zones)
		for failed := range before.Members {
			after := before.Clone()
			after.EditMember(failed).IsDown = true
			changedCount, firstChoices := 0, map[*state.Member]bool{}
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
		current := statetest.NewState(t, len(zones))
		for index, member := range current.ListMembers() {
			member.Zone = strings.ToLower(zones[index : index+1])
			member.IsDown = member.Zone[0] != zones[index]
		}
		writerCounts := map[*state.Member]int{}
		for writer := range current.Members {
			if current.IsLive(writer) {
				writerCounts[current.ListFollowers(writer)[0]]++
			}
		}
		assert.Equal(t, maxWriterCount, slices.Max(slices.Collect(maps.Values(writerCounts))), zones)
	}
}

func BenchmarkListFollowersWith1000Nodes(b *testing.B) {
	state := statetest.NewState(b, 1000)
	for b.Loop() {
		state.ListFollowers("node0")
	}
}

func TestFollowerAndStandbyAreOnDifferentMachines(t *testing.T) {
	t.Parallel()
	for _, zoneCount := range []int{1, 2} {
		state := statetest.NewZonedState(t, 24, 4, zoneCount)
		for writer := range state.Members {
			followers := state.ListFollowers(writer)
			require.NotEqual(t, followers[0].Machine, followers[1].Machine, "%s with %d zones", writer, zoneCount)
		}
	}
}
