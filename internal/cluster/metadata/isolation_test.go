package metadata

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/knownissues"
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

func TestPartitionThatMarksNoMemberDownCountsAsRefusal(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{3200 * time.Millisecond, 5 * time.Second} {
		runClockGapTest(t, func(c *testCluster, faulty *testNode, others []*testNode) {
			time.Sleep(200 * time.Millisecond)
			partition := c.isolateNodes(duration, []*testNode{faulty}, others)
			time.Sleep(time.Minute)
			state := others[0].GetState()
			require.True(c, state.Refusals.coversRange(partition), "partition %v, refusals %v", partition, state.Refusals)
			require.False(c, state.MayBePartial(partition.To.Add(30*time.Second)))
		})
	}
}

func TestShortPartitionOfTheLeaderAndANonVoterCountsAsRefusal(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, others := c.findLeader()
		require.NotContains(c, leader.GetState().MetadataGroup.Voters, others[2].getID())
		partition := c.isolateNodes(4*time.Second, []*testNode{leader, others[2]}, others[:2])
		time.Sleep(time.Minute)
		refusals := leader.GetState().Refusals
		require.True(c, refusals.coversRange(partition), "partition %v, refusals %v", partition, refusals)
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

func TestPartitionOfASecondWithAnAbandonedRequestCountsAsRefusal(t *testing.T) {
	t.Parallel()
	var failure error
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(time.Minute)
		leader, others := c.findLeader()
		partition := c.isolateNodes(time.Second, others[:1], []*testNode{leader, others[1]})
		others[0].RecordAbandonedRequest()
		time.Sleep(time.Minute)
		if !leader.GetState().Refusals.coversRange(partition) {
			failure = errors.New("State.Refusals lacks the partition in which a client abandoned a request")
		}
	})
	knownissues.ExpectFailure(t, failure)
}

// The leader stops first, so that its successor waits for every member instead of marking one down.
func TestShortPartitionOfANonVoterOfALargeClusterCountsAsRefusal(t *testing.T) {
	t.Parallel()
	var failure error
	runClusterTest(t, largeClusterSize, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(20 * time.Second)
		leader, others := c.findLeader()
		index := slices.IndexFunc(others, func(node *testNode) bool {
			return !slices.Contains(leader.GetState().MetadataGroup.listNodes(), node.getID())
		})
		nonVoter := others[index]
		leader.stop()
		time.Sleep(200 * time.Millisecond)
		partition := c.isolateNodes(4*time.Second, []*testNode{nonVoter}, slices.Delete(others, index, index+1))
		time.Sleep(10 * time.Second)
		require.Greater(c, nonVoter.GetState().Time, partition.To)
		if !nonVoter.GetState().MayBePartial(partition.To) {
			failure = errors.New("MayBePartial is false at the end of a partition of a non-voter that exceeds downTimeout")
		}
	})
	knownissues.ExpectFailure(t, failure)
}
