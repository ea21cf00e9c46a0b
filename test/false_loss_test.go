package test

import (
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
