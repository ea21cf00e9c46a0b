package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state/statetest"
)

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
