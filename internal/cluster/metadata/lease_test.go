package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

// isolateNodes cuts nodes off from all others for duration, and returns that period.
func (c *testCluster) isolateNodes(duration time.Duration, nodes, others []*testNode) model.TimeRange {
	start := others[0].GetTime()
	for _, node := range nodes {
		for _, other := range others {
			c.world.Partition(node.server, other.server)
		}
	}
	time.Sleep(duration)
	c.world.Heal()
	return model.TimeRange{From: start, To: start.Add(duration)}
}

func TestPartitionMarksUntilItsEndAndNotForTheRestOfTheLease(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, others := c.findLeader()
		partition := c.isolateNodes(5*time.Second, others[:1], []*testNode{leader, others[1]})
		time.Sleep(time.Minute)
		require.True(c, leader.GetState().Refusals.CoversRange(partition))
		c.requireMarksEnd(leader.GetState(), partition.To)
	})
}

func TestPartitionOfASecondWithoutARefusalMarksNothing(t *testing.T) {
	t.Parallel()
	runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
		c.isolateNodes(time.Second, []*testNode{faulty}, others)
		time.Sleep(time.Minute)
		require.Empty(c, others[0].GetState().Refusals)
	})
}

func TestStalledCommitsAreNoPartition(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		for _, node := range c.nodes {
			node.server.SetSyncLatency(simhost.Latency{Min: 800 * time.Millisecond, Max: 800 * time.Millisecond})
		}
		time.Sleep(10 * time.Second)
		for _, isHung := range []bool{true, false} {
			for _, node := range c.nodes {
				node.server.SetSyncLatency(simhost.Latency{})
				node.server.SetDiskHung(isHung)
			}
			time.Sleep(3 * time.Second)
		}
		time.Sleep(time.Minute)
		require.Empty(c, c.nodes[0].GetState().Refusals)
	})
}
