package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldDiskRejoinsAfterAllItsPeersWereRemoved(t *testing.T) {
	t.Parallel()
	// The outdated node is the last seed, or a node that is not a seed.
	for _, removedCount := range []int{2, 3} {
		runClusterTest(t, 7, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			outdated, operator := c.nodes[2], c.nodes[3]
			if removedCount == 3 {
				outdated = c.nodes[6]
			}
			snapshot := outdated.server.TakeSnapshot()
			for _, seed := range c.nodes[:removedCount] {
				require.NoError(c, operator.SetDraining(c.newContext(), seed.getID(), true))
				c.waitUntil("the seed is removed", func() bool { return operator.RemoveNode(c.newContext(), seed.getID()) == nil })
				c.crashNodes(seed)
			}
			c.crashNodes(outdated)
			outdated.server.RestoreSnapshot(snapshot)
			c.startNodes(outdated)
			c.requireProgress(outdated)
		})
	}
}
