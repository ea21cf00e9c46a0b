package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// startLoopWithHistory returns five nodes that have run for longer than a replay reaches back.
func startLoopWithHistory(t *testing.T) *controlLoop {
	state := newTestState(t, 5)
	state.Settings.Window, state.Settings.Lookback = 5*time.Second, 10*time.Second
	loop := startControlLoop(t, state)
	loop.runSteps(60)
	return loop
}

// holdReplays keeps every node at the start of a replay of the partitions that owners have now.
func (l *controlLoop) holdReplays(owners ...model.NodeID) {
	assignments := l.state.Partitions
	l.editHeartbeat = func(request *heartbeatRequest) bool {
		for index, progress := range request.Status.Partitions {
			if slices.Contains(owners, assignments[progress.Partition].Owner) {
				progress.Epoch, progress.Reported = l.state.GetIndexWatermark(), l.state.Reported
				request.Status.Partitions[index] = progress
			}
		}
		return true
	}
}

func TestReplayOfOneLiveNodeIsDividedUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	loop := startLoopWithHistory(t)
	expected := loop.state.Partitions
	loop.holdReplays("node1")
	for range 4 {
		loop.runSteps(1)
		ownedCounts := map[model.NodeID]int{}
		for _, assignment := range loop.state.Partitions {
			ownedCounts[assignment.Owner]++
		}
		require.Zero(t, ownedCounts["node1"])
		for _, count := range ownedCounts {
			require.InDelta(t, 64, count, 1)
		}
	}
	loop.editHeartbeat = nil
	loop.runSteps(2)
	require.Equal(t, expected, loop.state.Partitions)
}

func TestReplaysOfManyNodesStayWithTheirOwners(t *testing.T) {
	t.Parallel()
	loop := startLoopWithHistory(t)
	expected := loop.state.Partitions
	loop.holdReplays("node1", "node2")
	loop.runSteps(4)
	require.Equal(t, expected, loop.state.Partitions)
}
