package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

func TestClusterIsCatchingUpUntilEveryNodeIsCurrent(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		node  model.NodeID
		delay func(*state.NodeStatus)
	}{
		"replay":      {"node1", func(status *state.NodeStatus) { status.Partitions = nil }},
		"storing":     {"node1", func(status *state.NodeStatus) { status.Shards = nil }},
		"rebalancing": {"node3", func(status *state.NodeStatus) { status.Partitions = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, statetest.NewState(t, 3))
			loop.runSteps(60)
			require.False(t, loop.controller.isCatchingUp(loop.state, loop.now))
			if loop.state.Members[testCase.node] == nil {
				loop.requireOperation(Operation{Register: newRegistration(*statetest.NewMember(3), 0)})
				require.True(t, loop.controller.DescribeCluster(loop.state, loop.now).IsCatchingUp)
			}
			loop.editHeartbeat = func(request *Heartbeat) bool {
				if request.Process.Node == testCase.node {
					testCase.delay(&request.Status)
				}
				return true
			}
			loop.runSteps(9)
			require.True(t, loop.controller.DescribeCluster(loop.state, loop.now).IsCatchingUp)
			loop.editHeartbeat = nil
			loop.runSteps(2)
			require.False(t, loop.controller.isCatchingUp(loop.state, loop.now))
		})
	}
}

func TestStalledStageIsNamed(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(status, before *state.NodeStatus){
		"^assembly of partition": func(status, before *state.NodeStatus) {
			status.Partitions, status.Shards = before.Partitions, before.Shards
		},
		"^reporting the decisions of partition": func(status, before *state.NodeStatus) {
			for index := range status.Partitions {
				status.Partitions[index].Reported = before.Partitions[0].Reported
			}
			status.Shards = before.Shards
		},
		"^storing representatives in shard": func(status, _ *state.NodeStatus) {
			for index := range status.Shards {
				status.Shards[index].CompleteCursor, status.Shards[index].Cursor = 0, 0
			}
		},
		"^storing linked, large and incomplete traces in shard": func(status, _ *state.NodeStatus) {
			for index := range status.Shards {
				status.Shards[index].Cursor = 0
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, statetest.NewState(t, 3))
			loop.runSteps(60)
			require.Zero(t, loop.controller.DescribeCluster(loop.state, loop.now).SlowestStage.StallDuration)
			before := loop.state
			loop.editHeartbeat = func(request *Heartbeat) bool {
				stall(&request.Status, new(statetest.BuildCurrentStatus(before, request.Process.Node)))
				return true
			}
			loop.runSteps(140)
			stage := loop.controller.DescribeCluster(loop.state, loop.now).SlowestStage
			require.Regexp(t, name, stage.Name)
			require.NotEmpty(t, stage.Node)
			require.InDelta(t, 140, stage.StallDuration.Seconds(), 6)
		})
	}
}
