package test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

func TestRestartBeforeDeclareLostMarksNoLaterBucket(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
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
		var failure error
		for _, bucket := range c.WaitUntilSealed(arrival) {
			if bucket.MayHaveLostSpans && bucket.Start.After(arrival.Add(-20*time.Second)) {
				failure = fmt.Errorf("the bucket of %s is marked, although it began after the node had stopped", bucket.Start)
			}
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestRestartBeforeDeclareLostMarksNoLaterBucketAtFormatVersion4(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Executable: harness.Releases[1].BuildBinary(t)})
	// The second node is never upgraded, so the format version stays 4.
	survivors, lostNode := c.Nodes[:2], c.Nodes[2]
	(&upgrade{t: t, Cluster: c}).replaceBinary(survivors[0], harness.GetBinary(t))
	lostNode.Kill()
	c.WaitUntilSealed(c.WaitForNextBucket())
	survivors[0].SendSpans(harness.Span{Trace: harness.NewTraceID(1)})
	for _, node := range survivors {
		node.Kill()
	}
	stoppedAt := time.Now()
	for _, node := range survivors {
		node.Start()
	}
	harness.WaitUntil(t, func(ctx context.Context) error {
		return survivors[0].Client.ChangeNodes(ctx, api.DeclareNodesLost, lostNode.ID)
	})
	var failure error
	if bucket := c.WaitUntilSealed(stoppedAt); bucket.MayHaveLostSpans {
		failure = fmt.Errorf("the bucket of %s is marked, although it began after the node had stopped", bucket.Start)
	}
	knownissues.ExpectFailure(t, failure)
}
