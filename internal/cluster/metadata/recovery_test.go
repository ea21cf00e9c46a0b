package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

func TestTombstoneThatNamesARemovedNodeDoesNotBlockDeclareLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 7, func(c *testCluster) {
		c.startNodes(c.nodes[:3]...)
		time.Sleep(time.Minute)
		c.startNodes(c.nodes[3:6]...)
		// The tombstones of node0 name node1 and node2.
		operator := c.nodes[0]
		require.NoError(c, operator.SetDraining(c.newContext(), operator.getID(), true))
		time.Sleep(time.Minute)
		c.removeNodes(operator, c.nodes[1:3]...)
		time.Sleep(time.Minute)
		c.crashNodes(c.nodes[3:6]...)
		require.NoError(c, operator.DeclareLost(c.newContext(), []model.NodeID{"node3", "node4", "node5"}))
		c.waitUntil("every shard has a leader", func() bool {
			return !slices.ContainsFunc(operator.GetState().Shards, func(shard Group) bool { return shard.Leader == "" })
		})
	})
}
