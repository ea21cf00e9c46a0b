package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestNodesOfANewClusterReadAndRelayFewCells(t *testing.T) {
	t.Parallel()
	current := startControlLoop(t, statetest.NewState(t, 200)).state
	grid := state.NewRelayGrid(current)
	type reading struct {
		reader model.NodeID
		cell   state.RelayCell
	}
	readings, relays := map[reading]bool{}, map[state.RelayCell][]model.NodeID{}
	for partition, assignment := range current.Partitions {
		for _, cell := range grid.ListCells(model.Partition(partition)) {
			readings[reading{assignment.Owner, cell}], relays[cell] = true, grid.ListRelays(cell)
		}
	}
	require.Less(t, len(readings), 9*len(current.Members))
	cellCounts := map[model.NodeID]int{}
	for _, choices := range relays {
		require.Len(t, choices, state.RelayChoiceCount)
		cellCounts[choices[0]]++
		require.LessOrEqual(t, cellCounts[choices[0]], 3)
	}
	for _, group := range current.IterateGroups {
		require.Zero(t, cellCounts[group.Leader])
	}
}
