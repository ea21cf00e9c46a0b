package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

func TestTombstoneThatNamesARemovedNodeDoesNotBlockDeclareLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 7, func(c *testCluster) {
		c.startNodes(c.nodes[:3]...)
		time.Sleep(time.Minute)
		c.startNodes(c.nodes[3:6]...)
		// The tombstones of node0 name node1 and node2.
		operator := c.nodes[0]
		require.NoError(c, operator.Admin.SetDraining(c.newContext(), operator.getID(), true))
		time.Sleep(time.Minute)
		c.removeNodes(operator, c.nodes[1:3]...)
		time.Sleep(time.Minute)
		c.crashNodes(c.nodes[3:6]...)
		require.NoError(c, operator.Admin.DeclareLost(c.newContext(), []model.NodeID{"node3", "node4", "node5"}))
		c.waitUntil("every shard has a leader", func() bool {
			return !slices.ContainsFunc(operator.GetState().Shards, func(shard state.Group) bool { return shard.Leader == "" })
		})
	})
}

func TestDeclareLostSucceedsOnAMovedNodeWithoutAReplica(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
		moved := slices.Delete(c.restoreElsewhere(nodes...), 1, 2)
		// The operator's node gets the state before the voters have registered their new addresses.
		for _, voter := range moved[:2] {
			voter.server.SetLink(simhost.Link{Delay: 20 * time.Millisecond})
		}
		startWithoutWaiting(moved...)
		time.Sleep(10 * time.Second)
		require.NoError(c, moved[3].Admin.DeclareLost(c.newContext(), []model.NodeID{"node1"}))
		c.requireProgress(moved...)
	})
}

func TestForcedLeaderWithoutAStateFetchesItFromARunningMember(t *testing.T) {
	t.Parallel()
	for _, isEmptied := range []bool{false, true} {
		runClusterTest(t, 6, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			operator, lost := c.nodes[5], []model.NodeID{"node0", "node1", "node2"}
			require.Equal(c, lost, operator.GetState().MetadataGroup.Voters)
			stream := c.openStream(c.nodes[4], operator)
			c.crashNodes(c.nodes[:3]...)
			restarted := c.nodes[3]
			if isEmptied {
				restarted, lost = c.nodes[2], lost[:2]
				restarted.wipeDisk()
			} else {
				c.crashNodes(restarted)
			}
			startWithoutWaiting(restarted)
			time.Sleep(5 * time.Second)
			require.NoError(c, operator.Admin.DeclareLost(c.newContext(), lost))
			c.requireProgress(restarted, operator)
			require.Contains(c, operator.GetState().Streams, stream.ID)
		})
	}
}
