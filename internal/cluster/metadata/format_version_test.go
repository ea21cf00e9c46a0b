package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// startMixedLoop starts a cluster at format version 3 in which node2 announces no version.
func startMixedLoop(t *testing.T) *controlLoop {
	loop := startControlLoop(t, newTestState(t, 3))
	loop.commitChange(func(next *State) { next.FormatVersion = model.FormatVersion3 })
	loop.editHeartbeat = func(request *heartbeatRequest) bool {
		if request.Process.Node == "node2" {
			request.LatestFormat = 0
		}
		return true
	}
	loop.runSteps(3)
	return loop
}

func TestFormatVersionRisesOnceEveryMemberHasAnnouncedIt(t *testing.T) {
	loop := startMixedLoop(t)
	require.False(t, loop.state.AllowsFormat(model.FormatVersion4))
	require.ErrorContains(t, loop.state.RequireFormat(model.FormatVersion4, "a setting"), "upgrade every node")
	require.EqualValues(t, version3Byte, encodeSnapshot(loop.state)[0])
	nodes := loop.controller.describeCluster(loop.state, loop.now).Nodes
	require.Equal(t, model.LatestFormatVersion, nodes[0].LatestFormat)
	require.Equal(t, model.FormatVersion3, nodes[2].LatestFormat)

	loop.editHeartbeat = nil
	loop.runSteps(1)
	require.NoError(t, loop.state.RequireFormat(model.FormatVersion4, "a setting"))
	require.EqualValues(t, model.LatestFormatVersion, encodeSnapshot(loop.state)[0])
	loop.requireRejection(operation{Register: &registration{Member: *newTestMember(3)}}, "supports versions up to 3")
}

func TestFormatVersionRisesOnlyAsFarAsTheOldestMemberReads(t *testing.T) {
	loop := startMixedLoop(t)
	loop.editHeartbeat = func(request *heartbeatRequest) bool {
		if request.Process.Node == "node2" {
			request.LatestFormat = model.FormatVersion4
		}
		return true
	}
	loop.runSteps(3)
	require.Equal(t, model.FormatVersion4, loop.state.FormatVersion)
	require.NotZero(t, loop.state.Version4From)
	require.Zero(t, loop.state.Version5From)

	loop.editHeartbeat = nil
	loop.runSteps(3)
	require.Equal(t, model.FormatVersion5, loop.state.FormatVersion)
	require.Greater(t, loop.state.Version5From, loop.state.Version4From)
}

func TestFormatVersionWaitsForMemberThatIsDown(t *testing.T) {
	loop := startMixedLoop(t)
	announceNothing := loop.editHeartbeat
	loop.editHeartbeat = func(request *heartbeatRequest) bool {
		return request.Process.Node != "node1" && announceNothing(request)
	}
	loop.runSteps(10)
	loop.dropHeartbeats("node1")
	loop.runSteps(3)
	require.True(t, loop.state.Members["node1"].IsDown)
	require.Equal(t, model.FormatVersion3, loop.state.FormatVersion)
}

func TestAnnouncementEndsWithItsProcess(t *testing.T) {
	loop := startMixedLoop(t)
	downgraded := *newTestMember(1)
	downgraded.Process.Incarnation = 2
	loop.requireOperation(operation{Register: &registration{Member: downgraded, Replaces: 1}})
	loop.dropHeartbeats("node1")
	loop.runSteps(1)
	require.Equal(t, model.FormatVersion3, loop.state.FormatVersion)
}
