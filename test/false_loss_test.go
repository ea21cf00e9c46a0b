//go:build long

package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestRestartBeforeDeclareLostMarksOnlyUnsealedBucketsAndLosesNothing(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		sealedArrival := c.SendSpansTo(0, harness.Span{Trace: harness.NewTraceID(2)})
		c.WaitUntilSealed(sealedArrival)
		c.StopNode(2)
		time.Sleep(30 * time.Second)
		arrival := c.SendSpansTo(0, harness.Span{Trace: harness.NewTraceID(1)})
		time.Sleep(3 * time.Second)
		c.StopNode(0)
		c.StopNode(1)
		c.RestartNode(0)
		c.RestartNode(1)
		time.Sleep(10 * time.Second)
		c.Client = c.NewClient(0)
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DeclareNodesLost, "c"))
		buckets := c.WaitUntilSealed(arrival)
		require.Len(t, buckets, 2)
		for _, bucket := range buckets {
			require.EqualValues(t, 1, bucket.TraceCount)
			require.Equal(t, bucket.End.After(arrival), bucket.MayHaveLostSpans, bucket.Start)
		}
	})
}
