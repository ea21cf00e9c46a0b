package metadata

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func (c *testCluster) listSilentNodes(node *testNode) []model.NodeID {
	status, err := node.GetClusterStatus(c.newContext())
	require.NoError(c, err)
	return status.SilentNodes
}

func TestStatusUsesNoReportFromBeforeTheRequest(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, promptClusterSize + 1} {
		runClusterTest(t, nodeCount, func(c *testCluster) {
			c.startNodes(c.nodes...)
			c.requireProgress(c.nodes...)
			leader, others := c.findLeader()
			require.Empty(c, c.listSilentNodes(others[0]))

			failed := others[len(others)-1]
			delayed := failed.buildHeartbeat()
			delayed.Round = failed.receivedRound.Load()
			c.crashNodes(failed)
			time.AfterFunc(50*time.Millisecond, func() { _, _ = leader.leader.Load().handleHeartbeat(c.Context(), delayed) })
			require.Equal(c, []model.NodeID{failed.getID()}, c.listSilentNodes(others[0]))
		})
	}
}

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
			loop.controller.describeCluster(loop.state, loop.now).ColocatedGroupCount > 0)
		loop.runSteps(1)
	}
	require.Zero(t, countColocatedGroups(loop.state))
}

func TestLossThatOnlyAShardDetectsIsListedUntilItExpires(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	reportBuckets := func(buckets []model.TimeRange) {
		loop.editHeartbeat = func(request *heartbeatRequest) bool {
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

func TestStatusRequestFailsOnceTheLeadersReplicaIsDeleted(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		emptied := &Service{config: c.nodes[0].config, clock: c.nodes[0].clock, machine: newMachine()}
		_, err := emptied.newLeader().handleStatus(c.newContext(), &statusRequest{})
		require.ErrorIs(c, err, consensus.ErrNotLeader)
	})
}

func TestStatusWaitsForTheSuccessorOfASlowLeader(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 5*time.Second; delay += 500 * time.Millisecond {
		runMoveTest(t, 3, func(c *testCluster, _ []*testNode) {
			leader, others := c.findLeader()
			for step := range 5 {
				leader.server.SetLink(simhost.Link{Delay: time.Duration(step) * 200 * time.Millisecond})
				time.Sleep(time.Second)
			}
			time.AfterFunc(delay, func() { c.world.Isolate(leader.server) })
			_, err := others[0].GetClusterStatus(c.newContext())
			require.NoError(c, err, "the leader failed after %v", delay)
		})
	}
}
