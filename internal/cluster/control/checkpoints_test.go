package control

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

// startCheckpointedLoop returns a cluster that is older than a replay from the index watermark.
func startCheckpointedLoop(t *testing.T, nodeCount int) *controlLoop {
	state := statetest.NewState(t, nodeCount)
	state.Settings.Lookback = state.Settings.Window
	loop := startControlLoop(t, state)
	loop.runSteps(200)
	require.Equal(t, loop.state.Reported, loop.state.CheckpointTime)
	require.Equal(t, loop.state.GetBodyWatermark(), loop.state.GetIndexWatermark())
	return loop
}

func (l *controlLoop) omitCheckpoints(nodes ...model.NodeID) {
	l.editHeartbeat = func(request *Heartbeat) bool {
		if slices.Contains(nodes, request.Process.Node) {
			request.Status.Checkpoints = nil
		}
		return true
	}
}

func TestStandbysTakeOverAndCopyOnlyAfterTheReplacementDelay(t *testing.T) {
	t.Parallel()
	loop := startCheckpointedLoop(t, 5)
	before := loop.state
	loop.dropHeartbeats("node2")
	loop.runSteps(6)
	takenCounts, transferCount := map[model.NodeID]int{}, 0
	for index, assignment := range loop.state.Partitions {
		require.Equal(t, before.Checkpoints[index].Standby, loop.state.Checkpoints[index].Standby)
		if before.Partitions[index].Owner == "node2" {
			takenCounts[assignment.Owner]++
			if assignment.Owner != before.Checkpoints[index].Standby {
				transferCount++
			}
		}
	}
	require.Len(t, takenCounts, 4)
	require.Less(t, transferCount, CountLoads(before)["node2"].PartitionCount/4)
	require.Positive(t, loop.controller.DescribeCluster(loop.state, loop.now).DegradedStreamCount)

	loop.runSteps(10)
	require.LessOrEqual(t, loop.state.CheckpointTime.Sub(before.CheckpointTime), before.Settings.ReportInterval)
	loop.runSteps(15)
	require.Equal(t, loop.state.Reported, loop.state.CheckpointTime)
	require.Zero(t, CountLoads(loop.state)["node2"].checkpointCount)
	require.Zero(t, loop.controller.DescribeCluster(loop.state, loop.now).DegradedStreamCount)
}

func TestIndexesAreKeptUntilBothCopiesAreSynced(t *testing.T) {
	t.Parallel()
	loop := startCheckpointedLoop(t, 3)
	checkpointTime := loop.state.CheckpointTime
	loop.omitCheckpoints("node1")
	for loop.runSteps(1); loop.state.CheckpointTime != 0; loop.runSteps(1) {
		require.Equal(t, checkpointTime, loop.state.CheckpointTime)
		require.LessOrEqual(t, loop.state.GetIndexWatermark(), loop.state.Settings.GetEpoch(checkpointTime))
	}
	require.Equal(t, loop.state.GetReplayWatermark(), loop.state.GetIndexWatermark())
	require.Empty(t, loop.state.Losses)
	loop.editHeartbeat = nil
	loop.runSteps(1)
	require.Equal(t, loop.state.Reported, loop.state.CheckpointTime)
}

func TestDrainWaitsForTheNewCopiesOfCheckpoints(t *testing.T) {
	t.Parallel()
	loop := startCheckpointedLoop(t, 4)
	loop.omitCheckpoints("node0")
	loop.requireOperation(Operation{SetDraining: &DrainChange{"node3", true}})
	loop.runSteps(20)
	require.Zero(t, CountLoads(loop.state)["node3"].PartitionCount)
	require.Positive(t, CountLoads(loop.state)["node3"].checkpointCount)
	loop.editHeartbeat = nil
	loop.runSteps(2)
	require.True(t, CountLoads(loop.state)["node3"].isDrained())
}

func TestLostCheckpointIsNamedAndThenRecordedAsALoss(t *testing.T) {
	t.Parallel()
	loop := startCheckpointedLoop(t, 5)
	outdated := loop.state.GetCheckpointVersion()
	loop.runSteps(5)
	loop.editHeartbeat = func(request *Heartbeat) bool {
		request.Status.Checkpoints, request.Status.Partitions = nil, nil
		return request.Process.Node < "node3"
	}
	loop.runSteps(6)
	require.Contains(t, loop.controller.DescribeCluster(loop.state, loop.now).WaitingFor,
		`checkpoints have no complete copy outside down nodes ["node3" "node4"]: restart them or declare them lost`)

	caller := loop.state.Members["node0"].Process
	loop.requireOperation(Operation{Caller: caller, DiscardCheckpoints: &outdated})
	require.Empty(t, loop.state.Losses)
	loop.requireOperation(Operation{Caller: caller, DiscardCheckpoints: new(loop.state.GetCheckpointVersion())})
	require.NotZero(t, loop.state.CheckpointTime, "the other partitions keep their checkpoints")
	require.True(t, loop.state.Losses[0].Contains(loop.state.Cursor))
}
