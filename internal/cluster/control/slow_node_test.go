package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/test/knownissues"
)

func TestSlowNodeGetsFewerPartitionsAndRegainsThem(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
	loop.runSteps(60)
	loop.delayProgress(30*time.Second, "node1")
	loop.requireAllLive(40)
	require.InDelta(t, 256/7, CountLoads(loop.state)["node1"].PartitionCount, 1)
	for _, group := range loop.state.Shards {
		require.NotEqualValues(t, "node1", group.Leader)
	}
	loop.requireAllLive(100)
	require.Zero(t, CountLoads(loop.state)["node1"].PartitionCount)

	loop.editHeartbeat = nil
	for range maxHalvingCount {
		expected := loop.state.Partitions
		loop.runSteps(5)
		require.Equal(t, expected, loop.state.Partitions)
		loop.now += shareRecoveryInterval
		loop.runSteps(5)
	}
	require.Equal(t, 64, CountLoads(loop.state)["node1"].PartitionCount)
}

func TestSharesStayEqualIfHalfOfTheNodesLag(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
	loop.runSteps(60)
	expected := loop.state.Partitions
	loop.delayProgress(30*time.Second, "node1", "node2")
	loop.requireAllLive(100)
	require.Equal(t, expected, loop.state.Partitions)
}

func TestShardsLeaveALeaderThatIsSlowOnlyAtLinks(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 8))
	loop.runSteps(60)
	slowNode, faultStart := loop.state.Shards[0].Leader, loop.state.Cursor
	// Cursor advances at half speed, and CompleteCursor stays current.
	loop.editHeartbeats(func(request *Heartbeat) {
		for index, progress := range request.Status.Shards {
			request.Status.Shards[index].Cursor = faultStart.Add(progress.Cursor.Sub(faultStart) / 2)
		}
	}, slowNode)
	loop.requireAllLive(300)
	require.False(t, loop.state.IsBehind())
	var failure error
	if leaderCount := CountLoads(loop.state)[slowNode].leaderCount; leaderCount > 0 {
		failure = fmt.Errorf("%s leads %d shards with Cursor %s behind CompleteCursor, expected 0 shards",
			slowNode, leaderCount, loop.state.CompleteCursor.Sub(loop.state.Cursor))
	}
	knownissues.ExpectFailure(t, failure)
}

func TestPartitionsLeaveANodeAtATenthOfItsSpeedBeforePacingBegins(t *testing.T) {
	t.Parallel()
	const slowNode = "node1"
	loop := startControlLoop(t, statetest.NewState(t, 9))
	loop.runSteps(60)
	faultStart := statetest.BuildCurrentStatus(loop.state, slowNode).Partitions[0].Reported
	loop.editHeartbeats(func(request *Heartbeat) {
		for index, progress := range request.Status.Partitions {
			request.Status.Partitions[index].Reported = faultStart.Add(progress.Reported.Sub(faultStart) / 10)
		}
	}, slowNode)
	var maxLag time.Duration
	for step := 0; CountLoads(loop.state)[slowNode].PartitionCount > 0; step++ {
		require.Less(t, step, 300, "%s keeps its partitions", slowNode)
		loop.requireAllLive(1)
		for _, progress := range loop.controller.nodes[slowNode].status.Partitions {
			maxLag = max(maxLag, loop.state.GetLag(progress.Reported)-state.GetNormalLag(loop.state))
		}
	}
	var failure error
	if maxLag > loop.state.GetTargetLag() {
		failure = fmt.Errorf("%s had partitions with an excess lag of %s, expected at most %s",
			slowNode, maxLag, loop.state.GetTargetLag())
	}
	knownissues.ExpectFailure(t, failure)
}

// runSlowAssembly lets node1 report one interval at the end of each of stepCounts, which are numbers of control steps.
func (l *controlLoop) runSlowAssembly(stepCounts ...int) {
	reported := statetest.BuildCurrentStatus(l.state, "node1").Partitions[0].Reported
	l.editHeartbeat = func(request *Heartbeat) bool {
		for index := range request.Status.Partitions {
			if request.Process.Node == "node1" {
				request.Status.Partitions[index].Reported = reported
			}
		}
		return true
	}
	for _, stepCount := range stepCounts {
		l.requireAllLive(stepCount)
		reported = reported.Add(l.state.Settings.ReportInterval)
	}
	l.editHeartbeat = nil
}

func TestShareIsHalvedOnlyAfterAGradualLag(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stepCounts             []int
		isSuspended            bool
		expectedPartitionCount int
	}{
		"slow until it is suspended":   {[]int{7, 7, 6, 14}, true, 256 / 7},
		"slow with irregular reports":  {[]int{7, 7, 7, 8, 9, 1, 5}, false, 256 / 7},
		"stalled without earlier lag":  {[]int{25}, true, 64},
		"behind by under transientLag": {[]int{7, 7, 5, 5, 5, 5, 5, 5, 5, 5}, false, 64},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loop := startControlLoop(t, statetest.NewState(t, 4))
			loop.runSteps(60)
			loop.runSlowAssembly(test.stepCounts...)
			require.Equal(t, test.isSuspended, loop.controller.nodes.isSuspended(loop.state.Members["node1"], loop.now))
			loop.requireAllLive(int(suspensionDuration/time.Second) + 5)
			require.InDelta(t, test.expectedPartitionCount, CountLoads(loop.state)["node1"].PartitionCount, 1)
		})
	}
}
