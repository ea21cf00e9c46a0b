package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestWriterAvoidsFollowerWithFillingDisk(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 5))
	follower := loop.state.ListFollowers("node0")[0].Process
	isFirstChoice := func(followerPercent, otherPercent int) bool {
		loop.editHeartbeat = func(request *Heartbeat) bool {
			request.Status.DiskUsagePercent = otherPercent
			if request.Process == follower {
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

func TestStreamCopyAvoidsFillingDisks(t *testing.T) {
	t.Parallel()
	for _, spare := range []model.NodeID{"node2", "node3", "node4"} {
		loop := startControlLoop(t, statetest.NewState(t, 5))
		id := loop.addSealedStream("node0", "node1")
		loop.editHeartbeat = func(request *Heartbeat) bool {
			if request.Process.Node != spare {
				request.Status.DiskUsagePercent = diskHighWatermarkPercent
			}
			return request.Process.Node != "node0"
		}
		loop.runSteps(30)
		require.Contains(t, loop.getConfirmations(id), spare)
	}
}
