package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderWhoseTimeNobodyConfirmsAnswersHeartbeatsInTime(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		index := slices.IndexFunc(nodes, func(node *testNode) bool { return node.leader.Load() != nil })
		node, start := nodes[index], time.Now()
		c.world.Isolate(node.server)
		node.server.SetClockOffset(time.Second)
		_, err := node.leader.Load().handleHeartbeat(c.newContext(), &heartbeatRequest{})
		require.NoError(c, err)
		require.Less(c, time.Since(start), leaderCallTimeout, "virtual time")
	})
}
