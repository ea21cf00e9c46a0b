package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// startMixedLoop starts a cluster at format version 5 in which node2 announces that version.
func startMixedLoop(t *testing.T) *controlLoop {
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.commitChange(func(next *state.State) { next.FormatVersion = model.FormatVersion5 })
	loop.editHeartbeat = func(request *Heartbeat) bool {
		if request.Process.Node == "node2" {
			request.LatestFormat = model.FormatVersion5
		}
		return true
	}
	loop.runSteps(3)
	return loop
}

func TestFormatVersionRisesOnceEveryMemberHasAnnouncedIt(t *testing.T) {
	loop := startMixedLoop(t)
	require.False(t, loop.state.AllowsFormat(model.FormatVersion6))
	require.ErrorContains(t, loop.state.RequireFormat(model.FormatVersion6, "a setting"), "upgrade every node")
	require.EqualValues(t, model.FormatVersion5, state.EncodeSnapshot(loop.state)[0])
	nodes := loop.controller.DescribeCluster(loop.state, loop.now).Nodes
	require.Equal(t, model.LatestFormatVersion, nodes[0].LatestFormat)
	require.Equal(t, model.FormatVersion5, nodes[2].LatestFormat)

	loop.editHeartbeat = nil
	loop.runSteps(1)
	require.NoError(t, loop.state.RequireFormat(model.FormatVersion6, "a setting"))
	require.EqualValues(t, model.LatestFormatVersion, state.EncodeSnapshot(loop.state)[0])
	previousRelease := &Registration{Member: *statetest.NewMember(3), LatestFormat: model.FormatVersion5}
	loop.requireRejection(Operation{Register: previousRelease}, "supports versions up to 5")
}

func TestRaiseFromVersion6KeepsItsStart(t *testing.T) {
	loop := startMixedLoop(t)
	loop.editHeartbeat = func(request *Heartbeat) bool {
		request.LatestFormat = model.FormatVersion6
		return true
	}
	loop.runSteps(3)
	require.Equal(t, model.FormatVersion6, loop.state.FormatVersion)
	expectedStart := loop.state.Version6From
	loop.commitChange(func(next *state.State) { next.Frontier += 10 })

	loop.editHeartbeat = nil
	loop.runSteps(3)
	require.Equal(t, model.FormatVersion7, loop.state.FormatVersion)
	require.Equal(t, expectedStart, loop.state.Version6From)
}

func TestFormatVersionWaitsForMemberThatIsDown(t *testing.T) {
	loop := startMixedLoop(t)
	announceVersion5 := loop.editHeartbeat
	loop.editHeartbeat = func(request *Heartbeat) bool {
		return request.Process.Node != "node1" && announceVersion5(request)
	}
	loop.runSteps(10)
	loop.dropHeartbeats("node1")
	loop.runSteps(3)
	require.True(t, loop.state.Members["node1"].IsDown)
	require.Equal(t, model.FormatVersion5, loop.state.FormatVersion)
}

func TestAnnouncementEndsWithItsProcess(t *testing.T) {
	loop := startMixedLoop(t)
	downgraded := *statetest.NewMember(1)
	downgraded.Process.RunID = 2
	request := &Registration{Member: downgraded, Replaces: 1, LatestFormat: model.FormatVersion5}
	loop.requireOperation(Operation{Register: request})
	loop.dropHeartbeats("node1")
	loop.runSteps(1)
	require.Equal(t, model.FormatVersion5, loop.state.FormatVersion)
}
