package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestNewLeaderWaitsBeforeMarkingMembersDown(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.dropHeartbeats("node2")
	loop.runSteps(5)
	require.True(t, loop.state.Members["node2"].IsDown)

	loop.controller = New(loop.controller.logger, loop.now)
	loop.dropHeartbeats("node1", "node2")
	loop.runSteps(4)
	require.False(t, loop.state.Members["node1"].IsDown)
	require.True(t, loop.state.Members["node2"].IsDown)
	loop.runSteps(1)
	require.True(t, loop.state.Members["node1"].IsDown)
}

func TestFailedDiskMarksMemberDown(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.editHeartbeat = func(request *Heartbeat) bool {
		request.Status.IsDiskFailed = request.Process.Node == "node1"
		return true
	}
	loop.runSteps(1)
	require.True(t, loop.state.Members["node1"].IsDown)
	require.Zero(t, CountLoads(loop.state)["node1"].PartitionCount)
}

func TestSlowDiskMarksMemberDownOnlyWhileTheOthersWork(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	// isMarkedDown runs stepCount steps in which only the nodes of latencies send heartbeats.
	isMarkedDown := func(stepCount int, latencies map[model.NodeID]time.Duration) bool {
		loop.editHeartbeat = func(request *Heartbeat) (isSent bool) {
			request.Status.WriteLatency, isSent = latencies[request.Process.Node]
			return isSent
		}
		loop.runSteps(stepCount)
		return loop.state.Members["node1"].IsDown
	}
	const fast, slow = 5 * time.Millisecond, time.Second
	require.True(t, isMarkedDown(1, map[model.NodeID]time.Duration{"node0": fast, "node1": slow, "node2": fast}))
	require.False(t, isMarkedDown(5, map[model.NodeID]time.Duration{"node0": fast, "node1": slow}))
	require.True(t, isMarkedDown(1, map[model.NodeID]time.Duration{"node0": fast, "node1": slow, "node2": fast}))
	for range 20 {
		require.True(t, isMarkedDown(1, map[model.NodeID]time.Duration{"node0": fast, "node1": slow, "node2": fast}))
	}
	require.True(t, isMarkedDown(4, map[model.NodeID]time.Duration{"node0": fast, "node1": fast, "node2": fast}))
	require.False(t, isMarkedDown(1, map[model.NodeID]time.Duration{"node0": fast, "node1": fast, "node2": fast}))
	require.False(t, isMarkedDown(5, map[model.NodeID]time.Duration{"node0": slow, "node1": slow, "node2": fast}))
}

// An evicted node writes little, so its slow disk reports a low latency until the node has work again.
func TestDiskThatIsSlowOnlyUnderLoadHasWorkForOneStepIn30(t *testing.T) {
	t.Parallel()
	const stepCount = 600
	loop, liveStepCount := startControlLoop(t, statetest.NewState(t, 3)), 0
	loop.editHeartbeats(func(request *Heartbeat) {
		if !loop.state.Members["node1"].IsDown {
			request.Status.WriteLatency = time.Second
			liveStepCount++
		}
	}, "node1")
	loop.runSteps(stepCount)
	require.Greater(t, liveStepCount, 1)
	require.LessOrEqual(t, liveStepCount, stepCount/30)
}

func TestCursorsDoNotDecreaseUnderNewLeader(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.runSteps(60)
	cursor := loop.state.Cursor
	require.Greater(t, cursor, loop.state.Settings.Origin)
	loop.controller = New(loop.controller.logger, loop.now)
	loop.dropHeartbeats("node0")
	loop.runSteps(2)
	require.Equal(t, cursor, loop.state.Cursor)
	require.Empty(t, loop.state.Refusal)
}

func TestBacklogOnEveryShardSuspendsNoNode(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.editHeartbeat = func(request *Heartbeat) bool {
		for index := range request.Status.Shards {
			shard := &request.Status.Shards[index]
			shard.CompleteCursor = shard.Reported.Add(-time.Minute)
			if request.Process.Node == "node1" {
				shard.CompleteCursor = 0
			}
		}
		return true
	}
	for range 150 {
		loop.runSteps(1)
		require.NotZero(t, CountLoads(loop.state)["node1"].PartitionCount)
	}
}

func TestStalledNodeLosesPartitionsAndLeadership(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*state.NodeStatus){
		"assembly": func(status *state.NodeStatus) { status.Partitions = nil },
		"materializer": func(status *state.NodeStatus) {
			for index := range status.Shards {
				status.Shards[index].CompleteCursor = 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, statetest.NewState(t, 4))
			loop.runSteps(40)
			loop.editHeartbeat = func(request *Heartbeat) bool {
				if request.Process.Node == "node1" {
					stall(&request.Status)
				}
				return true
			}
			loop.runSteps(30)
			require.Zero(t, CountLoads(loop.state)["node1"].PartitionCount)
			for _, group := range loop.state.Shards {
				require.NotEqual(t, model.NodeID("node1"), group.Leader)
			}
			loop.editHeartbeat = nil
			loop.runSteps(65)
			require.Equal(t, 64, CountLoads(loop.state)["node1"].PartitionCount)
		})
	}
}

func TestShardsKeepTheirLeadersUntilAMajorityHasDiskSpace(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	// listLeaders runs stepCount steps in which pausedNodes report IsStoringPaused.
	listLeaders := func(stepCount int, pausedNodes ...model.NodeID) (leaders []model.NodeID) {
		loop.editHeartbeat = func(request *Heartbeat) bool {
			request.Status.IsStoringPaused = slices.Contains(pausedNodes, request.Process.Node)
			return true
		}
		loop.runSteps(stepCount)
		for _, group := range loop.state.Shards {
			leaders = append(leaders, group.Desired[0])
		}
		return leaders
	}
	expected := listLeaders(40)
	require.Subset(t, expected, []model.NodeID{"node0", "node1", "node2"})
	require.Equal(t, expected, listLeaders(30, "node0", "node1", "node2"))
	require.Equal(t, expected, listLeaders(30, "node0", "node2"), "only a minority has space")
	require.Equal(t, expected, listLeaders(12, "node2"), "some shards have not applied the expiry yet")
	require.NotContains(t, listLeaders(10, "node2"), model.NodeID("node2"))
	require.NotContains(t, listLeaders(1, "node1"), model.NodeID("node1"), "one full disk must delay nothing")
}

func TestReplayCountsAsProgressWhileOtherPartitionsWait(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
	loop.runSteps(40)
	waiting := statetest.BuildCurrentStatus(loop.state, "node1").Partitions
	loop.editHeartbeat = func(request *Heartbeat) bool {
		if request.Process.Node == "node1" {
			request.Status.Partitions = slices.Clone(waiting)
			request.Status.Partitions[1].Epoch = loop.state.Frontier - 100
		}
		return true
	}
	loop.runSteps(40)
	require.Equal(t, 64, CountLoads(loop.state)["node1"].PartitionCount)
}

func TestReplayIsStalledOnlyIfThatOfAnotherNodeIsAhead(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewZonedState(t, 12, 12, 3))
	loop.runSteps(40)
	replayStart := statetest.BuildCurrentStatus(loop.state, "node1").Partitions[0]
	replayStart.Epoch -= 30
	lostZone := loop.state.Members["node0"].Zone
	// listSuspended runs stepCount steps in which the replays of the nodes that satisfy isStalled do not advance.
	listSuspended := func(stepCount int, isStalled func(model.NodeID) bool) (suspended []model.NodeID) {
		loop.editHeartbeat = func(request *Heartbeat) bool {
			for index, progress := range request.Status.Partitions {
				if loop.state.IsMoving(progress.Partition) && isStalled(request.Process.Node) {
					replayStart.Partition = progress.Partition
					request.Status.Partitions[index] = replayStart
				}
			}
			return loop.state.Members[request.Process.Node].Zone != lostZone
		}
		loop.runSteps(stepCount)
		for id, member := range loop.state.Members {
			if member.IsLive() && loop.controller.nodes.isSuspended(member, loop.now) {
				suspended = append(suspended, id)
			}
		}
		return suspended
	}
	require.Empty(t, listSuspended(40, func(model.NodeID) bool { return true }))
	require.Equal(t, []model.NodeID{"node1"}, listSuspended(15, func(id model.NodeID) bool { return id == "node1" }))
}

func TestLargeClusterSuspendsFewNodesAtOnce(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 100))
	loop.runSteps(40)
	loop.editHeartbeat = func(request *Heartbeat) bool {
		if request.Process.Node > "node7" {
			request.Status.Partitions = nil
		}
		return true
	}
	loop.runSteps(30)
	suspended := slices.DeleteFunc(loop.state.ListMembers(), func(member *state.Member) bool {
		return !loop.controller.nodes.isSuspended(member, loop.now)
	})
	require.Len(t, suspended, maxSuspendedCount)
}

func TestSuspensionsAreLimitedByTheNumberOfMachines(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewZonedState(t, 60, 6, 3))
	loop.runSteps(40)
	loop.editHeartbeat = func(request *Heartbeat) bool {
		if request.Process.Node != "node9" {
			request.Status.Partitions = nil
		}
		return true
	}
	loop.runSteps(30)
	machines := map[string]bool{}
	for _, member := range loop.state.Members {
		if loop.controller.nodes.isSuspended(member, loop.now) {
			machines[member.Machine] = true
		}
	}
	require.Len(t, machines, 1)
}

func TestLargeClusterAllowsForRetryDelaysBeforeMarkingMembersDown(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 500))
	loop.dropHeartbeats("node9")
	loop.runSteps(6)
	require.False(t, loop.state.Members["node9"].IsDown)
	loop.runSteps(3)
	require.True(t, loop.state.Members["node9"].IsDown)
}

func TestWorkIsNotMovedToOverloadedNodes(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
	loop.runSteps(40)
	expected, isOverloaded := loop.state.Partitions, true
	loop.editHeartbeat = func(request *Heartbeat) bool {
		request.Status.IsOverloaded = isOverloaded
		if request.Process.Node == "node1" {
			request.Status.Partitions = nil
		}
		return true
	}
	loop.runSteps(30)
	require.Equal(t, expected, loop.state.Partitions)
	isOverloaded = false
	loop.runSteps(5)
	require.Zero(t, CountLoads(loop.state)["node1"].PartitionCount)
}

func TestClusterWideStallMovesNothing(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 4))
	expected := loop.state.Partitions
	loop.editHeartbeat = func(request *Heartbeat) bool {
		request.Status = state.NodeStatus{}
		return true
	}
	loop.runSteps(60)
	require.Equal(t, expected, loop.state.Partitions)
}

func TestRefusal(t *testing.T) {
	t.Parallel()
	editShards := func(edit func(*state.ShardProgress)) func(*Heartbeat) {
		return func(request *Heartbeat) {
			for index := range request.Status.Shards {
				edit(&request.Status.Shards[index])
			}
		}
	}
	for name, test := range map[string]struct {
		edit           func(*Heartbeat)
		expectedReason string
	}{
		"assembly lag":      {func(r *Heartbeat) { r.Status = state.NodeStatus{} }, "trace assembly"},
		"materializer lag":  {editShards(func(p *state.ShardProgress) { p.CompleteCursor = 0 }), "storing representatives"},
		"full store":        {func(r *Heartbeat) { r.Status.IsStoreFull = true }, "byte budget"},
		"full assembler":    {func(r *Heartbeat) { r.Status.IsAssemblyFull = true }, "memory budget"},
		"incomplete shapes": {editShards(func(p *state.ShardProgress) { p.Cursor = 0 }), "^$"},
		"one full disk":     {func(r *Heartbeat) { r.Status.IsStoreFull = r.Process.Node == "node0" }, "^$"},
	} {
		t.Run(name, func(t *testing.T) {
			initial := statetest.NewState(t, 3)
			initial.Settings.Bucket = time.Minute // So storing has no time to spare.
			loop := startControlLoop(t, initial)
			loop.runSteps(40)
			loop.editHeartbeat = func(request *Heartbeat) bool {
				test.edit(request)
				return true
			}
			loop.runSteps(70)
			require.Regexp(t, test.expectedReason, loop.state.Refusal)
			loop.editHeartbeat = nil
			loop.runSteps(4)
			require.Empty(t, loop.state.Refusal)
		})
	}
}

func TestStoringMayLagByAFifthOfTheRestOfItsBucket(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.runSteps(40)
	loop.editHeartbeat = func(request *Heartbeat) bool {
		for index := range request.Status.Shards {
			request.Status.Shards[index].CompleteCursor = 0
		}
		return true
	}
	bucketEnd := loop.state.Settings.GetBucket(loop.state.CompleteCursor).To
	for loop.state.Refusal == "" {
		require.Less(t, loop.state.Time, bucketEnd)
		loop.runSteps(1)
	}
	require.Equal(t, storingLagReason, loop.state.Refusal)
	expectedLag := state.MaxExcessLag + bucketEnd.Sub(loop.state.Time)/5
	require.Greater(t, expectedLag, 2*time.Minute)
	require.InDelta(t, expectedLag, loop.state.GetExcessLag(), float64(2*time.Second))
}

// delayProgress makes the partitions of nodes, and therefore all shards, lag by delay.
func (l *controlLoop) delayProgress(delay time.Duration, nodes ...model.NodeID) {
	l.editHeartbeat = func(request *Heartbeat) bool {
		for index, progress := range request.Status.Partitions {
			if slices.Contains(nodes, request.Process.Node) {
				request.Status.Partitions[index].Reported = progress.Reported.Add(-delay)
			}
		}
		for index, progress := range request.Status.Shards {
			cursor := progress.Cursor.Add(-delay)
			request.Status.Shards[index] = state.ShardProgress{Shard: progress.Shard, Reported: cursor, CompleteCursor: cursor}
		}
		return true
	}
}

func TestEverythingIsRefusedOnlyAboveTheMaximumLag(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	getRefusal := func(delay time.Duration) string {
		loop.delayProgress(delay, "node0", "node1", "node2")
		loop.runSteps(90)
		return loop.state.Refusal
	}
	require.Empty(t, getRefusal(state.MaxExcessLag))
	require.Equal(t, assemblyLagReason, getRefusal(state.MaxExcessLag+10*time.Second))
	require.Empty(t, getRefusal(state.MaxExcessLag))
}

func TestTakeoverDelayCausesNoRefusal(t *testing.T) {
	t.Parallel()
	loop := startControlLoop(t, statetest.NewState(t, 3))
	loop.delayProgress(30*time.Second, "node0")
	for range 120 {
		loop.runSteps(1)
		require.Empty(t, loop.state.Refusal)
	}
}

func BenchmarkControlStepWith1000Nodes(b *testing.B) {
	loop := startControlLoop(b, statetest.NewState(b, 1000))
	for node, member := range loop.state.Members {
		for _, follower := range loop.state.ListFollowers(node)[:2] {
			_, err := OpenStream(loop.state, member.Process, follower.Process)
			require.NoError(b, err)
		}
	}
	for b.Loop() {
		next := loop.state.Clone()
		loop.controller.updateState(next, loop.now)
		state.EncodeDelta(loop.state, next)
	}
	b.ReportMetric(float64(len(state.EncodeSnapshot(loop.state))), "snapshot-bytes")
}
