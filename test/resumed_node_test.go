package test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// runResumedNodeTest pauses node a before its only trace is decided, declares it lost, calls changeCluster, and resumes
// the node. The trace must count once, and no bucket may be marked.
func runResumedNodeTest(t *testing.T, lookback time.Duration, changeCluster func(*testing.T, *simcluster.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 8 * time.Second, Bucket: 20 * time.Second, Lookback: lookback, PartitionCount: 8, ShardCount: 2,
		})
		c.Exits = make(chan error, 16)
		c.StartNodes()
		c.WaitUntilReady()
		c.AddNode("d")
		c.WaitUntilReady()
		time.Sleep(10 * time.Second)
		arrival := c.SendSpansTo(0, harness.Span{Trace: harness.NewTraceID(1), Name: "stored"})
		c.Machines[0].SetPaused(true)
		time.Sleep(10 * time.Second)
		c.Client = c.NewClient(3)
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DeclareNodesLost, "a"))
		c.WaitUntilSealed(arrival)
		changeCluster(t, c)
		c.Machines[0].SetPaused(false)
		require.ErrorIs(t, <-c.Exits, state.ErrRemoved)
		traceCount := 0
		for _, bucket := range c.WaitUntilSealed(time.Now()) {
			require.False(t, bucket.MayHaveLostSpans, "bucket %s", bucket.Start)
			for _, record := range c.ReadRecords(bucket) {
				traceCount += int(record.OccurrenceCount)
			}
		}
		require.Equal(t, 1, traceCount)
	})
}

func TestResumedNodeResendsNothingAfterItsFollowerIsRemoved(t *testing.T) {
	runResumedNodeTest(t, 20*time.Second, func(t *testing.T, c *simcluster.Cluster) {
		c.AddNode("e")
		c.AddNode("f")
		time.Sleep(15 * time.Second)
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DrainNodes, "b", "c"))
		time.Sleep(time.Minute)
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.RemoveNodes, "b", "c"))
		for range 2 {
			require.ErrorIs(t, <-c.Exits, state.ErrRemoved)
		}
	})
}

func TestResumedNodeMarksNothingAfterARollingRestart(t *testing.T) {
	runResumedNodeTest(t, 5*time.Minute, func(_ *testing.T, c *simcluster.Cluster) {
		for index := 1; index < len(c.Machines); index++ {
			c.StopNode(index)
			c.RestartNode(index)
			time.Sleep(10 * time.Second)
		}
	})
}
