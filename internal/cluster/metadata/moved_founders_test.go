package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
)

// addCopySeeds makes the directories know the addresses at which the moved seeds answer, as host names do.
func (c *testCluster) addCopySeeds() {
	for _, node := range c.nodes {
		node.seeds = slices.Concat(node.seeds, getCopySeeds())
	}
	c.crashNodes(c.nodes...)
	c.startNodes(c.nodes...)
	time.Sleep(10 * time.Second)
}

func TestFoundersThatMoveDuringAPartitionRejoin(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.addCopySeeds()
		c.moveMetadataGroup()
		moved := c.moveNodes(getCopySeeds(), nodes[:3]...)
		for _, founder := range moved {
			for _, voter := range nodes[3:] {
				c.world.Partition(founder.server, voter.server)
			}
		}
		startWithoutWaiting(moved...)
		time.Sleep(30 * time.Second)
		c.world.Heal()
		c.requireProgress(slices.Concat(moved, nodes[3:])...)
		require.True(c, nodes[3].GetState().IsRegistered(moved[0].self.Process))
	})
}

func TestVotersOutsideUnchangedSeedsMoveWithTheFounders(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.addCopySeeds()
		c.moveMetadataGroup()
		time.Sleep(10 * time.Second)
		c.startNodes(c.restoreElsewhere(nodes...)...)
	})
}

func TestMovedClusterStartsWithOneEmptyFounder(t *testing.T) {
	t.Parallel()
	for emptyIndex := range state.GroupSize {
		runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
			c.addCopySeeds()
			clusterID := nodes[0].GetState().ClusterID
			moved := c.restoreElsewhere(nodes...)
			moved[emptyIndex].wipeDisk()
			c.startNodes(moved...)
			require.Equal(c, clusterID, moved[emptyIndex].GetState().ClusterID)
		})
	}
}
