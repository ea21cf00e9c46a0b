package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/testkit/simhost"
)

func (n *testNode) delaySyncs(delay time.Duration) {
	n.SetSyncLatency(simhost.Latency{Min: delay, Max: delay})
}

func (c *testCluster) requireNoSeal() {
	for id, stream := range c.metadata.GetState().Streams {
		require.False(c.t, stream.IsSealed, "stream %d", id)
	}
}

func TestHedgedBlocksCountOnceAndSealNoStream(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The shorter delay ends a cancellation within its epoch, and the longer one after it.
		for _, delay := range []time.Duration{150 * time.Millisecond, 900 * time.Millisecond} {
			for _, slowNode := range []*testNode{c.follower, c.standby, c.follower} {
				slowNode.delaySyncs(delay)
				require.NoError(t, c.appendRequest())
				require.False(t, c.writer.service.GetStatus().HasStandby, "the block was not hedged")
				time.Sleep(3 * delay)
				slowNode.delaySyncs(0)
				require.True(t, c.writer.service.GetStatus().HasStandby)
			}
			time.Sleep(settleTime)
		}
		c.requireAcknowledgedRequests(c.standby)
		locations, _ := c.readLocations(c.standby)

		for _, node := range []*testNode{c.writer, c.follower, c.standby} {
			node.damageFiles(t, ".index", 0)
		}
		derivedLocations, _ := c.readLocations(c.standby)
		require.ElementsMatch(t, locations, derivedLocations)
		c.requireAcknowledgedRequests(c.standby)
		c.requireNoSeal()
	})
}

func TestStreamThatLostAHedgeTakesOverFromTheWinner(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.follower.delaySyncs(200 * time.Millisecond)
		require.NoError(t, c.appendRequest())
		c.follower.delaySyncs(0)
		crashNodes(c.standby)
		require.NoError(t, c.appendRequest())
		c.appendRequests()
		require.Len(t, c.metadata.GetState().Streams, 6, "the writer needed a new stream")
		c.requireAcknowledgedRequests(c.follower)
	})
}

func TestSlowWriterKeepsItsStreams(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The standby gets nothing while the writer syncs a directory, a block and an index.
		c.writer.delaySyncs(1500 * time.Millisecond)
		require.NoError(t, c.appendRequest())
		time.Sleep(settleTime)
		c.requireAcknowledgedRequests(c.standby)
		c.requireNoSeal()
	})
}
