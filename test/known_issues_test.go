package test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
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
		var failure error
		if spanCount != 1 {
			require.EqualValues(t, 2, spanCount)
			failure = fmt.Errorf("span_count is %d after one request with one span", spanCount)
		}
		knownissues.ExpectFailure(t, failure)
	})
}

func TestLargeSpanOfInvalidTextIsReadableWithASmallBudget(t *testing.T) {
	failure := readEnlargedSpan(t, "/api/v1/traces/", func(span ptrace.Span) {
		span.Attributes().PutStr("body", strings.Repeat("\xff", 30<<20))
	})
	knownissues.ExpectFailure(t, failure)
}

func TestJaegerRouteReadsMillionsOfEventsWithASmallBudget(t *testing.T) {
	failure := readEnlargedSpan(t, "/api/traces/", func(span ptrace.Span) {
		for range 1_500_000 {
			span.Events().AppendEmpty()
		}
	})
	knownissues.ExpectFailure(t, failure)
}

// readEnlargedSpan stores a span that fillSpan has enlarged. It returns an error if route lacks the memory for it.
func readEnlargedSpan(t *testing.T, route string, fillSpan func(ptrace.Span)) (failure error) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		id := harness.NewTraceID(1)
		traces := harness.BuildTraces(harness.Span{Trace: id})
		fillSpan(getSpanAt(traces, 0))
		storeTraces(t, c, traces)
		if statusCode, body := requestPath(t, c, route+id.String()); statusCode != http.StatusOK {
			require.Contains(t, body, "--memory-budget")
			failure = fmt.Errorf("the read has status %d: %s", statusCode, body)
		}
	})
	return failure
}
