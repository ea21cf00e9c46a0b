package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalWithoutALeaderSurvivesACrash(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.crashNodes(c.nodes[1:]...)
		time.Sleep(time.Minute)
		refusedAt := c.nodes[0].GetTime()
		c.nodes[0].RecordRefusal()
		c.crashNodes(c.nodes[0])
		time.Sleep(time.Minute)
		c.startNodes(c.nodes...)
		c.waitUntil("the refusal is in the state", func() bool { return c.nodes[1].GetState().MayBePartial(refusedAt) })
		require.Len(t, c.nodes[1].GetState().Refusals, 1, "a restart of all nodes is no refusal")
	})
}

func TestSilenceCountsAsRefusalUntilTheNodeIsDown(t *testing.T) {
	t.Parallel()
	for _, isLeader := range []bool{false, true} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(time.Minute)
			victim, others := c.findLeader()
			if !isLeader {
				victim = others[1]
			}
			crashedAt := victim.GetTime()
			c.crashNodes(victim)
			time.Sleep(time.Minute)
			refusals := others[0].GetState().Refusals
			require.True(t, refusals.containsTime(crashedAt) && refusals.containsTime(crashedAt.Add(2*time.Second)), refusals)
			require.False(t, refusals.containsTime(crashedAt.Add(5*time.Second)))
		})
	}
}

func TestGracefulStopIsNoRefusal(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for _, node := range c.nodes {
			time.Sleep(time.Minute)
			node.stop()
			time.Sleep(time.Minute)
			c.crashNodes(node)
			c.startNodes(node)
			require.Empty(t, node.GetState().Refusals)
		}
	})
}
