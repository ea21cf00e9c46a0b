package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDrillOfAnEarlierClusterStopsNoNodeOfALaterOne(t *testing.T) {
	t.Parallel()
	seedLists := [][]string{getCopySeeds(), append(getCopySeeds(), "node3:1"), {"copy0:1", "copy1:1", "node2:1"}}
	for _, seeds := range seedLists {
		runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
			c.crashNodes(nodes[3])
			time.Sleep(time.Minute)
			copies := c.moveNodes(seeds, nodes[:3]...)
			for _, node := range nodes {
				node.wipeDisk()
			}
			c.startNodes(nodes...)
			startWithoutWaiting(copies...)
			time.Sleep(time.Minute)
			require.Empty(c, nodes[3].exited)
			require.Empty(c, copies[0].GetState().Losses)
			c.requireProgress(nodes...)
		})
	}
}

func TestRestartedFoundersOfASecondClusterExitWithoutExtendingTheLoss(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []int{1, 3} {
		runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
			c.startCutOffEmptyFounders()
			c.world.Heal()
			time.Sleep(time.Minute)
			c.crashNodes(nodes[:3]...)
			idleTime := nodes[3].GetTime()
			time.Sleep(10 * time.Second)
			startWithoutWaiting(nodes[:restartedCount]...)
			for _, founder := range nodes[:restartedCount] {
				require.ErrorContains(c, c.waitForExit(founder), "second cluster")
			}
			time.Sleep(10 * time.Second)
			require.NotEmpty(c, nodes[3].GetState().Losses)
			for _, loss := range nodes[3].GetState().Losses {
				require.False(c, loss.Contains(idleTime))
			}
		})
	}
}
