package upstream

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestClusterThatRefusesGetsFewCallsAndNoNewConnections(t *testing.T) {
	for _, interval := range []time.Duration{500 * time.Millisecond, 20 * time.Millisecond} {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			primary := c.getNode(primarySlot)
			c.withNodes(func(node *fakeNode) { node.isRefusing, c.dialCount, c.probeCount = true, 0, 0 })
			c.deliverConcurrently(int(100*time.Second/interval), interval, func(result Result, latency time.Duration) {
				assert.Equal(t, codes.Unavailable, status.Code(result.Err))
				assert.Equal(t, "the node is full", status.Convert(result.Err).Message())
				assert.Less(t, latency, 10*time.Second)
			})
			require.LessOrEqual(t, c.countExports(), 55)
			c.withNodes(func(node *fakeNode) {
				node.isRefusing = false
				require.Zero(t, c.dialCount)
				require.LessOrEqual(t, c.probeCount, 90)
			})
			c.deliverConcurrently(20, interval, func(result Result, latency time.Duration) {
				assert.Equal(t, Acknowledged, result.Outcome)
				assert.Less(t, latency, maxRefusalBackoff+time.Second)
			})
			require.Same(t, primary, c.getNode(primarySlot))
		})
	}
}

func TestAgentLeavesTwoNodesThatRefuseWhileOthersAccept(t *testing.T) {
	for range 20 {
		runWithPool(t, func(t *testing.T, c *fakeCluster) {
			c.withNodes(func(node *fakeNode) { node.isRefusing = true }, c.getNode(primarySlot), c.getNode(standbySlot))
			c.deliverConcurrently(50, 100*time.Millisecond, func(result Result, latency time.Duration) {
				assert.Equal(t, Acknowledged, result.Outcome)
				assert.Less(t, latency, 2*time.Second)
			})
		})
	}
}

func TestLimitedServiceStartsNoBackoffOfTheOthers(t *testing.T) {
	runWithPool(t, func(t *testing.T, c *fakeCluster) {
		c.withNodes(func(node *fakeNode) { node.results = []Result{limit, {}} })
		require.Equal(t, Limited, c.pool.Deliver(t.Context(), Request{}).Outcome)
		_, latency := c.deliver()
		require.Equal(t, c.getNode(primarySlot).latency, latency)
	})
}
