package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/stream"
)

func TestLeavingWriterAppendsUntilItsPortsHaveClosed(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		node := c.writer.process.Node
		c.metadata.updateState(func(current *state.State) {
			member := *current.Members[node]
			member.IsDraining, member.IsLeaving = true, true
			current.Members[node] = &member
		})
		time.Sleep(settleTime)
		require.NoError(t, c.appendRequest())

		c.writer.hasClosedPorts.Store(true)
		time.Sleep(settleTime)
		require.ErrorIs(t, c.appendRequest(), stream.ErrRefused)
		for _, held := range c.metadata.GetState().Streams {
			require.True(t, held.IsSealed || held.Writer.Node != node)
		}
		c.requireAcknowledgedRequests(c.follower)
	})
}
