package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state/statetest"
)

func TestNewClusterRefusesAWindowThatLeavesNoTimeBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		for _, node := range c.nodes {
			node.settings.Window = 61 * time.Second
			node.start()
		}
		require.ErrorContains(c, createCluster(c.newContext(), c.nodes[0].Service), "window 1m1s exceeds 1m0s")
	})
}

func TestLongWindowLowersTheLagAtWhichSpansAreRefused(t *testing.T) {
	t.Parallel()
	state := statetest.NewState(t, 3)
	state.Settings.Window = time.Minute
	loop := startControlLoop(t, state)
	getRefusal := func(delay time.Duration) string {
		loop.delayProgress(delay, "node0", "node1", "node2")
		loop.runSteps(150)
		return loop.state.Refusal
	}
	require.Empty(t, getRefusal(30*time.Second))
	require.Equal(t, assemblyLagReason, getRefusal(40*time.Second))
}
