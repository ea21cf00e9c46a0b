package upstream

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const restoredID = 9

func (c *fakeCluster) requireDelivery(duration time.Duration) {
	c.deliverConcurrently(int(duration/time.Second), time.Second, func(result Result, _ time.Duration) {
		assert.Equal(c.t, Acknowledged, result.Outcome)
	})
}

// An ID of zero is that of a node of format version 6.
func TestAgentDoesNotReturnToADrillAtTheAddressOfItsLostPrimary(t *testing.T) {
	for _, ids := range [][2]uint64{{testClusterID, restoredID}, {0, restoredID}, {testClusterID, 0}} {
		synctest.Test(t, func(t *testing.T) {
			c := newFakeCluster(t, "a1", "b1", "c1")
			c.withNodes(func(node *fakeNode) { node.incarnationID = ids[0] })
			lost := c.startPool("c1:4317").getNode(primarySlot)
			c.withNodes(func(node *fakeNode) { node.isDown, node.isDraining = true, true }, lost)
			c.requireDelivery(returnProbeInterval + 10*time.Second)
			c.withNodes(func(node *fakeNode) {
				node.isDown, node.isDraining, node.incarnationID, node.exportCount = false, false, ids[1], 0
			}, lost)
			c.requireDelivery(5 * time.Minute)
			require.Zero(t, c.countExports(lost), ids)
		})
	}
}

// In each step, a random node fails and its address goes to a drill. Every address is an endpoint.
func TestAgentLeavesItsIncarnationOnlyAfterItsLastNode(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			c := newFakeCluster(t, "a1", "a2", "b1", "b2", "c1")
			c.startPool("a1:4317", "a2:4317", "b1:4317", "b2:4317", "c1:4317")
			var drill []*fakeNode
			for _, index := range random.Perm(len(c.nodes)) {
				if len(drill) > 0 {
					require.Zero(t, c.countExports(drill...), "seed %d", seed)
				}
				drill = append(drill, c.nodes[index])
				c.withNodes(func(node *fakeNode) { node.isDown, node.isDraining = true, true }, c.nodes[index])
				c.closeSessions(c.nodes[index])
				c.withNodes(func(node *fakeNode) {
					node.isDown, node.isDraining, node.incarnationID, node.exportCount = false, false, restoredID, 0
				}, c.nodes[index])
				c.deliverConcurrently(random.IntN(3)*10, time.Second, func(Result, time.Duration) {})
			}
			time.Sleep(5 * time.Second)
			c.requireDelivery(10 * time.Second)
		})
	}
}
