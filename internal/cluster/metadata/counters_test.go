package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTotalsNeverDecrease(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *testCluster, counting *testNode){
		"crash":     func(c *testCluster, counting *testNode) { c.crashNodes(counting) },
		"partition": func(c *testCluster, counting *testNode) { c.world.Isolate(counting.server) },
		"power loss": func(c *testCluster, _ *testNode) {
			c.crashNodes(c.nodes...)
			c.startNodes(c.nodes...)
		},
	} {
		for _, countingIndex := range []int{0, 3} {
			runClusterTest(t, 4, func(c *testCluster) {
				c.startNodes(c.nodes...)
				c.waitUntil("node1 knows all members", func() bool { return len(c.nodes[1].GetState().Members) == 4 })
				requireSpanCount := func(expected uint64) {
					counters, err := c.nodes[1].GetCounters(c.newContext())
					require.NoError(c, err)
					require.Equal(c, expected, counters.SpansAccepted, "%s of node %d", name, countingIndex)
				}
				c.nodes[countingIndex].spanCount.Add(10)
				requireSpanCount(10)
				injectFault(c, c.nodes[countingIndex])
				requireSpanCount(10)
			})
		}
	}
}
