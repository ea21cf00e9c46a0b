package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewClusterRefusesAWindowThatLeavesNoTimeBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		for _, node := range c.nodes {
			node.settings.Window = 61 * time.Second
			node.start()
		}
		require.ErrorContains(c, createCluster(c.newContext(), c.nodes[0].Service), "window 1m1s exceeds 1m0s")
	})
}
