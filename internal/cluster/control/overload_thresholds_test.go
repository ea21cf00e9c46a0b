package control

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/test/knownissues"
)

func TestStallWithoutEarlierDecisionsIsPaced(t *testing.T) {
	cluster := newPacedCluster(t, 3)
	cluster.runLoad(120)
	cluster.capacity = 0
	_, lag := cluster.runLoad(70, 60_000, 60_000, 60_000)
	require.Greater(t, lag, 2*state.TransientLag)
	var failure error
	if cluster.state.MaxSpanRate == 0 {
		failure = fmt.Errorf("MaxSpanRate is 0 at a lag of %v", lag)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestPacingOfAThousandNodesKeepsTheMinimumRateOfEach(t *testing.T) {
	const nodeCount = 1000
	cluster := newPacedCluster(t, nodeCount)
	cluster.capacity = 6_000_000
	cluster.runLoad(200, slices.Repeat([]float64{9000}, nodeCount)...)
	require.Positive(t, cluster.state.MaxSpanRate)
	var failure error
	if rate := cluster.state.MaxSpanRate; rate < minSpanRate {
		failure = fmt.Errorf("MaxSpanRate is %.0f, expected at least %d", rate, minSpanRate)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestLongWindowRefusesNothingBelowALagOfAMinute(t *testing.T) {
	const delay = 50 * time.Second
	state := statetest.NewState(t, 3)
	state.Settings.Window = time.Minute
	loop := startControlLoop(t, state)
	loop.delayProgress(delay, "node0", "node1", "node2")
	loop.runSteps(150)
	var failure error
	if loop.state.Refusal != "" {
		failure = fmt.Errorf("a delay of %v causes the refusal %q", delay, loop.state.Refusal)
	}
	knownissues.ExpectFailure(t, failure)
}
