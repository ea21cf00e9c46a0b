package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

// emptyNodes restarts nodes with empty disks, and returns a function that restarts them with their previous ones.
func (c *testCluster) emptyNodes(nodes ...*testNode) (restoreDisks func()) {
	c.crashNodes(nodes...)
	snapshots, storeIDs := map[*testNode]simhost.Snapshot{}, map[*testNode]uint64{}
	for _, node := range nodes {
		snapshots[node], storeIDs[node] = node.server.TakeSnapshot(), node.self.Process.StoreID
		node.wipeDisk()
	}
	startWithoutWaiting(nodes...)
	time.Sleep(time.Minute)
	return func() {
		c.crashNodes(nodes...)
		for _, node := range nodes {
			node.server.RestoreSnapshot(snapshots[node])
			node.self.Process.StoreID = storeIDs[node]
		}
		c.startNodes(nodes...)
	}
}

func (c *testCluster) waitForShardLeaders(node *testNode) {
	c.waitUntil("every shard has a leader", func() bool {
		status, err := node.GetClusterStatus(c.newContext())
		return err == nil && len(status.LeaderlessGroups) == 0 && status.DegradedGroupCount == 0
	})
}

// startShardHolders starts c.nodes, of which the last three hold the first shard and no metadata replica.
func (c *testCluster) startShardHolders() (holders []*testNode, ids []model.NodeID) {
	c.startNodes(c.nodes...)
	time.Sleep(time.Minute)
	leader, _ := c.findLeader()
	ids = []model.NodeID{"node3", "node4", "node5"}
	c.waitUntil("the first shard has moved", func() bool {
		current := leader.machine.getState().Clone()
		current.Version++
		current.Shards[0].Desired, current.Shards[1].Desired = ids, current.MetadataGroup.Voters
		_ = leader.proposeEntry(c.newContext(), &entry{Delta: state.EncodeDelta(leader.machine.getState(), current)})
		time.Sleep(time.Minute)
		return slices.Equal(leader.GetState().Shards[0].Voters, ids)
	})
	return c.nodes[3:], ids
}

func TestEmptiedShardRestartsOnlyAfterAllItsNodesAreDeclaredLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		holders, ids := c.startShardHolders()
		operator, shard := c.nodes[0], consensus.GetShardGroup(0)
		require.ErrorIs(c, operator.Admin.DeclareLost(c.newContext(), ids), admin.ErrNodeRunning)
		c.emptyNodes(holders...)
		status, err := operator.GetClusterStatus(c.newContext())
		require.NoError(c, err)
		require.Equal(c, []*admin.BlockedGroup{{ID: shard, Nodes: ids}},
			operator.Admin.ListBlockedGroups(c.newContext(), status.LeaderlessGroups))
		for _, nodes := range [][]model.NodeID{ids[:2], {"node1", "node3", "node4", "node5"}} {
			require.ErrorIs(c, operator.Admin.DeclareLost(c.newContext(), nodes), admin.ErrNodeRunning)
		}
		require.Empty(c, operator.GetState().Losses)

		declaredAt := operator.GetTime()
		require.NoError(c, operator.Admin.DeclareLost(c.newContext(), ids))
		c.waitForShardLeaders(operator)
		state := operator.GetState()
		require.Len(c, state.Members, 6)
		require.Equal(c, state.Settings.Origin, state.Losses[0].From)
		require.Greater(c, state.Losses[0].To, declaredAt)
	})
}

func TestEmptiedShardContinuesFromItsPreviousDisks(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		holders, _ := c.startShardHolders()
		c.emptyNodes(holders...)()
		c.waitForShardLeaders(c.nodes[0])
		require.Empty(c, c.nodes[0].GetState().Losses)
	})
}

func TestEmptiedMetadataGroupContinuesFromARunningMember(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		c.startShardHolders()
		operator, ids := c.nodes[5], []model.NodeID{"node0", "node1", "node2"}
		stream := c.openStream(c.nodes[4], operator)
		c.emptyNodes(c.nodes[:3]...)
		require.Equal(c, []*admin.BlockedGroup{{ID: consensus.MetadataGroup, Nodes: ids}},
			operator.Admin.ListBlockedGroups(c.newContext(), []consensus.GroupID{consensus.MetadataGroup}))
		require.NoError(c, operator.Admin.DeclareLost(c.newContext(), ids))
		c.requireProgress(c.nodes...)
		require.Contains(c, c.nodes[0].GetState().Streams, stream.ID)
	})
}
