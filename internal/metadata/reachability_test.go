package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPartlyCutOffMemberGivesUpItsWork(t *testing.T) {
	t.Parallel()
	for _, isLeader := range []bool{false, true} {
		runClusterTest(t, 5, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			cutOff, others := c.findLeader()
			if !isLeader {
				cutOff = others[0]
			}
			for _, peer := range c.nodes[3:] {
				c.world.Partition(cutOff.server, peer.server)
			}
			// Assembly stays current, and the shards make no progress.
			for _, node := range c.nodes {
				node.SetStatusSource(func() NodeStatus {
					status := buildCurrentStatus(node.GetState(), node.getID())
					status.Shards = nil
					return status
				})
			}
			c.waitUntil("only the cut-off member has no partition", func() bool {
				loads := c.nodes[4].GetState().countLoads()
				return !slices.ContainsFunc(c.nodes, func(node *testNode) bool {
					return (loads[node.getID()].partitionCount == 0) != (node == cutOff)
				})
			})
			require.Nil(c, cutOff.leader.Load())
		})
	}
}
