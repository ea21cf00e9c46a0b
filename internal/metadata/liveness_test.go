package metadata

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSilentOwnerStaysAssignedAndTakesItsPartitionsBack(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 4))
	expected := slices.Clone(loop.state.Partitions)
	loop.dropHeartbeats("node2")
	loop.runSteps(10)
	for index, assignment := range loop.state.Partitions {
		require.NotEqualValues(t, "node2", assignment.Owner)
		require.Equal(t, expected[index].Owner == "node2", assignment.Successor == "node2")
	}
	loop.dropHeartbeats()
	loop.runSteps(3)
	require.Equal(t, expected, loop.state.Partitions)
}

func TestFalseSuspicionsExtendTheHeartbeatTimeout(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 5))
	countStepsUntilDown := func() (stepCount int) {
		defer loop.dropHeartbeats()
		for loop.dropHeartbeats("node3", "node4"); !loop.state.Members["node3"].IsDown; stepCount++ {
			loop.runSteps(1)
		}
		return stepCount
	}
	require.Equal(t, 4, countStepsUntilDown())
	loop.runSteps(5)
	require.Equal(t, 11, countStepsUntilDown())
	loop.runSteps(61)
	require.Equal(t, 4, countStepsUntilDown())
}

func TestLargeClusterToleratesMissedFrontierSteps(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 150))
	loop.runSteps(40)
	owner := loop.state.Partitions[0].Owner
	loop.editHeartbeat = func(request *heartbeatRequest) bool {
		if request.Process.Node == owner {
			request.Status.Partitions = nil
		}
		return true
	}
	loop.runSteps(15)
	require.False(t, loop.controller.isSuspended(loop.state.Members[owner], loop.now))
	loop.runSteps(15)
	require.True(t, loop.controller.isSuspended(loop.state.Members[owner], loop.now))
}
