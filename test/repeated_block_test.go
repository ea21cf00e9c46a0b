//go:build long

package test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestRequestThatTwoStreamsHaveLoggedIsCountedOnce(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		body, err := new(ptrace.ProtoMarshaler).MarshalTraces(harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1)}))
		require.NoError(t, err)
		// Both followers sync the block, and the writer receives neither response.
		c.World.PartitionOneWay(c.Machines[1], c.Machines[0])
		c.World.PartitionOneWay(c.Machines[2], c.Machines[0])
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		_, err = localcluster.PostTraces(ctx, c.Client.HTTPClient.Do, "a:4318", body)
		require.Error(t, err)
		time.Sleep(20 * time.Second)
		c.World.Heal()
		time.Sleep(time.Minute)
		var spanCount, traceCount uint64
		for _, bucket := range c.WaitUntilSealed(time.Now()) {
			spanCount, traceCount = spanCount+bucket.SpanCount, traceCount+bucket.TraceCount
		}
		require.EqualValues(t, 1, traceCount)
		require.EqualValues(t, 1, spanCount)
	})
}
