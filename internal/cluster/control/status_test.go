package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestGroupsAreReportedUntilTheirVotersAreSeparated(t *testing.T) {
	t.Parallel()
	current := statetest.NewState(t, 12)
	var stopped []model.NodeID
	for index, member := range current.ListMembers() {
		member.Machine = fmt.Sprint("machine", index%3)
		if index%3 == 2 {
			stopped = append(stopped, member.Process.Node)
		}
	}
	loop := startControlLoop(t, current)
	loop.runSteps(10)
	loop.dropHeartbeats(stopped...)
	loop.runSteps(40)
	require.Zero(t, countColocatedGroups(loop.state), "two machines allow no better placement")

	loop.editHeartbeat = nil
	loop.runSteps(1)
	isOnTwoMachines := func(group state.Group) bool {
		return !slices.ContainsFunc(group.Voters, func(node model.NodeID) bool { return slices.Contains(stopped, node) })
	}
	require.True(t, slices.ContainsFunc(loop.state.Shards, isOnTwoMachines))
	for range 20 {
		require.Equal(t, slices.ContainsFunc(loop.state.Shards, isOnTwoMachines) || isOnTwoMachines(loop.state.MetadataGroup),
			loop.controller.DescribeCluster(loop.state, loop.now).ColocatedGroupCount > 0)
		loop.runSteps(1)
	}
	require.Zero(t, countColocatedGroups(loop.state))
}

func TestLossThatOnlyAShardDetectsIsListedUntilItExpires(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	reportBuckets := func(buckets []model.TimeRange) {
		loop.editHeartbeat = func(request *Heartbeat) bool {
			if request.Process.Node == loop.state.Shards[1].Leader {
				request.Status.LossyBuckets = map[model.Shard][]model.TimeRange{1: buckets}
			}
			return true
		}
		loop.runSteps(1)
	}
	lossy := []model.TimeRange{loop.state.Settings.GetBucket(statetest.StartTime)}
	reportBuckets(lossy)
	loop.editHeartbeat = nil
	loop.runSteps(1)
	require.Equal(t, lossy, loop.state.ListLostRanges())
	require.Empty(t, loop.state.Losses, "no further bucket is marked")
	reportBuckets(nil)
	require.Empty(t, loop.state.ListLostRanges())
}
