package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
)

func TestStallWithoutEarlierDecisionsIsPaced(t *testing.T) {
	cluster := newPacedCluster(t, 3)
	cluster.runLoad(120)
	cluster.capacity = 0
	_, lag := cluster.runLoad(70, 60_000, 60_000, 60_000)
	require.Greater(t, lag, 2*state.TransientLag)
	require.InDelta(t, 30_000, cluster.state.MaxSpanRate, 1000)
}

func TestStallUnderANewLeaderIsPaced(t *testing.T) {
	cluster := newPacedCluster(t, 3)
	cluster.runLoad(120, 60_000, 60_000, 60_000)
	cluster.capacity, cluster.pacer = 0, pacer{}
	lowestRate, _ := cluster.runLoad(29, 90_000, 90_000)
	require.InDelta(t, 180_000, lowestRate, 0)
	lowestRate, _ = cluster.runLoad(30, 90_000, 90_000)
	require.InDelta(t, 120_000, lowestRate, 20_000)
}

// 10,000 spans a second for each node would exceed the capacity, and so miss the deadline.
func TestPacingOfAThousandNodesKeepsTheMinimumRateOfTheCluster(t *testing.T) {
	const nodeCount = 1000
	cluster := newPacedCluster(t, nodeCount)
	cluster.capacity = minClusterSpanRate / 10
	cluster.runLoad(600, slices.Repeat([]float64{9000}, nodeCount)...)
	require.InDelta(t, minClusterSpanRate/nodeCount, cluster.state.MaxSpanRate, 0)
}

func TestPacingOfAHundredNodesKeepsTheMinimumRateOfEach(t *testing.T) {
	const nodeCount = 100
	cluster := newPacedCluster(t, nodeCount)
	cluster.capacity = minClusterSpanRate / 10
	cluster.runLoad(600, slices.Repeat([]float64{90_000}, nodeCount)...)
	require.InDelta(t, minSpanRate, cluster.state.MaxSpanRate, 0)
}

// A bucket's last window closes a window after its end, and must be stored 2 minutes after that end.
func TestLongWindowRefusesOnlyAboveTheLagThatTheDeadlineAllows(t *testing.T) {
	for window, maxLag := range map[time.Duration]time.Duration{
		30 * time.Second: time.Minute, 45 * time.Second: 45 * time.Second, time.Minute: 30 * time.Second,
	} {
		current := statetest.NewState(t, 3)
		current.Settings.Window = window
		loop := startControlLoop(t, current)
		loop.delayProgress(maxLag, "node0", "node1", "node2")
		for range 150 {
			loop.runSteps(1)
			require.Empty(t, loop.state.Refusal, "window %v", window)
		}
		loop.delayProgress(maxLag+10*time.Second, "node0", "node1", "node2")
		loop.runSteps(30)
		require.Equal(t, assemblyLagReason, loop.state.Refusal, "window %v", window)
	}
}
