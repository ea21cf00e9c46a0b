package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
)

func TestSilentOwnerStaysAssignedAndTakesItsPartitionsBack(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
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
	loop := startControlLoop(t, statetest.NewState(t, 5))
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
	loop := startControlLoop(t, statetest.NewState(t, 150))
	loop.runSteps(40)
	owner := loop.state.Partitions[0].Owner
	loop.editHeartbeat = func(request *Heartbeat) bool {
		if request.Process.Node == owner {
			request.Status.Partitions = nil
		}
		return true
	}
	loop.runSteps(15)
	require.False(t, loop.controller.nodes.isSuspended(loop.state.Members[owner], loop.now))
	loop.runSteps(15)
	require.True(t, loop.controller.nodes.isSuspended(loop.state.Members[owner], loop.now))
}

func TestLargeClusterWaitsOnlyForMembersThatAnswerPings(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 1000))
	loop.runSteps(3)
	loop.dropHeartbeats("node500", "node501", "node502")
	loop.runSteps(3)
	require.Len(t, loop.controller.ListOverdueMembers(loop.state, loop.now), 3)
	loop.controller.nodes["node500"].failedPingAt = loop.now
	loop.runSteps(1)
	require.True(t, loop.state.Members["node500"].IsDown)

	// The others find the leader again, which is no sign of overload.
	loop.runSteps(4)
	require.False(t, loop.state.Members["node501"].IsDown)
	loop.dropHeartbeats("node500")
	loop.runSteps(1)
	require.Equal(t, state.DownTimeout, loop.controller.nodes.getDownTimeout(loop.now))

	loop.editHeartbeat = func(*Heartbeat) bool { return false }
	loop.runSteps(3)
	require.Empty(t, loop.controller.ListOverdueMembers(loop.state, loop.now))
}

func TestLongerTimeoutDoesNotMarkASilentMemberUp(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 6))
	loop.dropHeartbeats("node3", "node4", "node5")
	loop.runSteps(4)
	loop.dropHeartbeats("node5")
	loop.runSteps(1)
	require.Equal(t, overloadedDownTimeout, loop.controller.nodes.getDownTimeout(loop.now))
	require.True(t, loop.state.Members["node5"].IsDown)
}
