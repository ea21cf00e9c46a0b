package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowNodeGetsFewerPartitionsAndRegainsThem(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 4))
	loop.runSteps(60)
	loop.delayProgress(30*time.Second, "node1")
	loop.requireAllLive(40)
	require.InDelta(t, 256/7, loop.state.countLoads()["node1"].partitionCount, 1)
	for _, group := range loop.state.Shards {
		require.NotEqualValues(t, "node1", group.Leader)
	}
	loop.requireAllLive(100)
	require.Zero(t, loop.state.countLoads()["node1"].partitionCount)

	loop.editHeartbeat = nil
	for range maxHalvingCount {
		expected := loop.state.Partitions
		loop.runSteps(5)
		require.Equal(t, expected, loop.state.Partitions)
		loop.now += shareRecoveryInterval
		loop.runSteps(5)
	}
	require.Equal(t, 64, loop.state.countLoads()["node1"].partitionCount)
}

func TestSharesStayEqualIfHalfOfTheNodesLag(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 4))
	loop.runSteps(60)
	expected := loop.state.Partitions
	loop.delayProgress(30*time.Second, "node1", "node2")
	loop.requireAllLive(100)
	require.Equal(t, expected, loop.state.Partitions)
}
