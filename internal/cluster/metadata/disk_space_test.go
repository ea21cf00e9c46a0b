package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriterAvoidsFollowerWithFillingDisk(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, newTestState(t, 5))
	follower := loop.state.ListFollowers("node0")[0].Process
	isFirstChoice := func(followerPercent, otherPercent int) bool {
		loop.editHeartbeat = func(request *heartbeatRequest) bool {
			if request.Status.DiskUsagePercent = otherPercent; request.Process == follower {
				request.Status.DiskUsagePercent = followerPercent
			}
			return true
		}
		loop.runSteps(2)
		return loop.state.ListFollowers("node0")[0].Process == follower
	}
	require.True(t, isFirstChoice(60, 10))
	require.False(t, isFirstChoice(70, 10))
	require.False(t, isFirstChoice(60, 10))
	require.True(t, isFirstChoice(70, 70))
	require.True(t, isFirstChoice(40, 10))
}
