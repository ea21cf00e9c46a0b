package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestNodesOfANewClusterReadAndRelayFewCells(t *testing.T) {
	t.Parallel()
	state := startControlLoop(t, newTestState(t, 200)).state
	grid := NewRelayGrid(state)
	type reading struct {
		reader model.NodeID
		cell   RelayCell
	}
	readings, relays := map[reading]bool{}, map[RelayCell][]model.NodeID{}
	for partition, assignment := range state.Partitions {
		for _, cell := range grid.ListCells(model.Partition(partition)) {
			readings[reading{assignment.Owner, cell}], relays[cell] = true, grid.ListRelays(cell)
		}
	}
	require.Less(t, len(readings), 9*len(state.Members))
	cellCounts := map[model.NodeID]int{}
	for _, choices := range relays {
		require.Len(t, choices, relayChoiceCount)
		cellCounts[choices[0]]++
		require.LessOrEqual(t, cellCounts[choices[0]], 3)
	}
	for _, group := range state.iterateGroups {
		require.Zero(t, cellCounts[group.Leader])
	}
}
