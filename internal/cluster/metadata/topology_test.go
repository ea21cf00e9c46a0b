package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func TestPartlyCutOffMembersStayUpAndReachEachOther(t *testing.T) {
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
			countReached := func(node *testNode) int {
				return len(node.Clock.PingMembers(c.newContext(), node.GetState().ListMembers(), state.PeerCallTimeout))
			}
			for _, node := range c.nodes {
				countReached(node)
			}
			time.Sleep(3 * time.Second)
			for range 40 {
				for _, node := range c.nodes {
					require.Equal(c, len(c.nodes), countReached(node))
					require.True(c, node.hasLeaderContact())
					require.False(c, cutOff.GetState().Members[node.getID()].IsDown)
				}
				time.Sleep(time.Second)
			}
			status, err := c.nodes[4].GetClusterStatus(c.newContext())
			require.NoError(c, err)
			require.Equal(c, []model.NodeID{cutOff.getID()}, status.CutOffNodes)
		})
	}
}

func TestMemberThatReachesNoMetadataNodeGivesUpItsWork(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 5, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		cutOff := c.nodes[4]
		require.Positive(c, control.CountLoads(cutOff.GetState())[cutOff.getID()].PartitionCount)
		for _, founder := range c.nodes[:state.GroupSize] {
			c.world.Partition(cutOff.server, founder.server)
		}
		time.Sleep(5 * time.Second)
		require.Zero(c, control.CountLoads(c.nodes[3].GetState())[cutOff.getID()].PartitionCount)
		require.Empty(c, c.nodes[3].ListIntermediaries(cutOff.self.Address))
		require.Empty(c, c.nodes[3].ListIntermediaries("unknown:1"))
	})
}
