package metadata

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// replaceFounderAndRestore replaces node2 with the other nodes, stops all, and restores the founders' earlier disks.
func (c *testCluster) replaceFounderAndRestore() (founders, added []*testNode) {
	founders, added = c.nodes[:3], c.nodes[3:]
	c.startNodes(founders...)
	restoreFounders := c.backUpFounders()
	c.startNodes(added...)
	time.Sleep(time.Minute)
	require.NoError(c, added[0].SetDraining(c.newContext(), "node2", true))
	time.Sleep(30 * time.Second)
	c.crashNodes(founders[2])
	require.NoError(c, added[0].DeclareLost(c.newContext(), []model.NodeID{"node2"}))
	time.Sleep(2 * rediscoveryInterval)
	c.crashNodes(added...)
	restoreFounders()
	return founders, added
}

func TestLaterNodesThatStartFirstDoNotUndoARestore(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5} {
		for _, delay := range []time.Duration{0, 2 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(nodeCount, delay), func(t *testing.T) {
				t.Parallel()
				runClusterTest(t, nodeCount, func(c *testCluster) {
					founders, added := c.replaceFounderAndRestore()
					for _, node := range slices.Concat(added, founders) {
						node.seeds = append(node.seeds, added[0].self.Address)
						node.start()
						time.Sleep(delay)
					}
					for _, node := range added {
						require.ErrorIs(c, c.waitForExit(node), errUnlistedDirectory)
					}
					c.requireProgress(founders...)
					require.Empty(c, founders[0].GetState().Removed)
				})
			})
		}
	}
}

func TestLaterNodeContinuesOnceTheOldDisksAreEmptied(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRestore()
		startWithoutWaiting(added[0], founders[0], founders[1])
		time.Sleep(time.Minute)
		err := founders[0].DeclareLost(c.newContext(), []model.NodeID{"node2"})
		require.ErrorContains(c, err, `node "node3" has newer metadata`)
		c.crashNodes(founders[:2]...)
		founders[0].wipeDisk()
		founders[1].wipeDisk()
		c.startNodes(founders[:2]...)
		c.requireProgress(added[0], founders[0], founders[1])
		require.NotContains(c, founders[0].GetState().Members, founders[2].getID())
	})
}
