package metadata

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

var zoneLossNodeCount = flag.Int("zone-loss-nodes", 36, "the number of nodes in the test of a lost zone")

// sealFullStream seals the stream with extentCount extents of random sizes.
func (n *testNode) sealFullStream(stream *state.Stream, extentCount int) {
	seal, random := state.Seal{Stream: stream.ID}, rand.New(rand.NewPCG(1, uint64(stream.ID)))
	for offset := range model.Epoch(extentCount) {
		size := 1<<20 + random.Int64N(1<<19)
		seal.Extents = append(seal.Extents, state.Extent{Epoch: stream.FirstEpoch + offset, Size: size})
	}
	assert.NoError(n.cluster, n.SealStream(n.cluster.newContext(), seal))
}

// The streams have as many extents together as those of 1,000 nodes with the default settings.
func TestLossOfAZoneCostsTheLeaderFewCopiesOfTheSeals(t *testing.T) {
	t.Parallel()
	const totalExtentCount = 375_000
	nodeCount := *zoneLossNodeCount
	runClusterTest(t, nodeCount, func(c *testCluster) {
		for index, node := range c.nodes {
			node.self.Zone = fmt.Sprint("zone", index%3)
		}
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		streams := make([]*state.Stream, nodeCount)
		var calls sync.WaitGroup
		for index, node := range c.nodes {
			calls.Go(func() { streams[index] = c.openStream(node, c.nodes[(index+1)%nodeCount]) })
		}
		calls.Wait()
		leader, _ := c.findLeader()
		isSurvivor := func(node *testNode) bool { return node.self.Zone != leader.self.Zone }
		survivors := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return !isSurvivor(node) })
		sentBytes := map[*testNode]int64{}
		for _, node := range survivors {
			sentBytes[node] = node.config.Transport.GetSentBytes()
		}
		for _, node := range slices.DeleteFunc(slices.Clone(c.nodes), isSurvivor) {
			calls.Go(func() { c.crashNodes(node) })
		}
		// The seals then share few publications, like those of a large cluster, which publishes seldom.
		c.waitUntil("the previous leader is down", func() bool { return !survivors[0].GetState().IsLive(leader.getID()) })
		for index, writer := range c.nodes {
			if follower := c.nodes[(index+1)%nodeCount]; !isSurvivor(writer) && isSurvivor(follower) {
				calls.Go(func() { follower.sealFullStream(streams[index], totalExtentCount/nodeCount) })
			} else if isSurvivor(writer) && !isSurvivor(follower) {
				calls.Go(func() { writer.sealFullStream(streams[index], totalExtentCount/nodeCount) })
			}
		}
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			for _, node := range survivors {
				require.True(c, survivors[0].GetState().IsLive(node.getID()), node.getID())
				require.True(c, node.HasLease(), node.getID())
			}
		}
		calls.Wait()
		final, maxSentBytes := survivors[0].GetState(), int64(0)
		require.Equal(c, nodeCount-len(survivors), final.CountDownMembers())
		for _, node := range survivors {
			require.True(c, slices.EqualFunc(streams, streams, func(stream, _ *state.Stream) bool {
				return slices.Equal(final.Streams[stream.ID].Extents, node.GetState().Streams[stream.ID].Extents)
			}), node.getID())
			maxSentBytes = max(maxSentBytes, node.config.Transport.GetSentBytes()-sentBytes[node])
		}
		snapshotSize := int64(len(state.EncodeSnapshot(final)))
		c.Logf("the busiest node has sent %d bytes, and a snapshot has %d", maxSentBytes, snapshotSize)
		require.Less(c, maxSentBytes, snapshotSize*int64(len(survivors))*2/3)
		for _, node := range survivors {
			calls.Go(node.stop)
		}
		calls.Wait()
	})
}
