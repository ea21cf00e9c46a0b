package metadata

import (
	"maps"
	"slices"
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

// One faulty machine with many nodes needs thousands of detours, which would keep the leader from renewing leases.
func TestReservedMetadataNodesForwardNoCalls(t *testing.T) {
	t.Parallel()
	runClusterTest(t, state.LargeClusterSize, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		current := c.nodes[0].GetState()
		caller, peer := c.nodes[len(c.nodes)-1], c.nodes[len(c.nodes)-2]
		callerCounts := map[string]int{}
		for _, node := range c.nodes {
			for _, address := range node.ListIntermediaries(peer.self.Address) {
				callerCounts[address]++
			}
		}
		for _, member := range current.LookUpMembers(current.MetadataGroup.Desired) {
			require.Zero(c, callerCounts[member.Address])
		}
		require.LessOrEqual(c, slices.Max(slices.Collect(maps.Values(callerCounts))), 2*state.GroupSize)

		c.world.Partition(caller.server, peer.server)
		countReached := func() int {
			return len(caller.Clock.PingMembers(c.newContext(), []*state.Member{&peer.self}, state.PeerCallTimeout))
		}
		require.Zero(c, countReached())
		time.Sleep(3 * time.Second)
		require.Equal(c, 1, countReached())
	})
}
