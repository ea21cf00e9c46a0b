package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestClusterIsCatchingUpUntilEveryNodeIsCurrent(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		node  model.NodeID
		delay func(*NodeStatus)
	}{
		"replay":      {"node1", func(status *NodeStatus) { status.Partitions = nil }},
		"storing":     {"node1", func(status *NodeStatus) { status.Shards = nil }},
		"rebalancing": {"node3", func(status *NodeStatus) { status.Partitions = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			loop := startControlLoop(t, newTestState(t, 3))
			loop.runSteps(60)
			require.False(t, loop.controller.isCatchingUp(loop.state, loop.now))
			if loop.state.Members[testCase.node] == nil {
				loop.requireOperation(operation{Register: newRegistration(*newTestMember(3), 0)})
				require.True(t, loop.controller.describeCluster(loop.state, loop.now).IsCatchingUp)
			}
			loop.editHeartbeat = func(request *heartbeatRequest) bool {
				if request.Process.Node == testCase.node {
					testCase.delay(&request.Status)
				}
				return true
			}
			loop.runSteps(9)
			require.True(t, loop.controller.describeCluster(loop.state, loop.now).IsCatchingUp)
			loop.editHeartbeat = nil
			loop.runSteps(2)
			require.False(t, loop.controller.isCatchingUp(loop.state, loop.now))
		})
	}
}
