//go:build long

package test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestLargeSpanOfInvalidTextIsReadableWithASmallBudget(t *testing.T) {
	failure := readEnlargedSpan(t, "/api/v1/traces/", func(span ptrace.Span) {
		span.Attributes().PutStr("body", strings.Repeat("\xff", 30<<20))
	})
	require.NoError(t, failure)
}

func TestJaegerRouteReadsMillionsOfEventsWithASmallBudget(t *testing.T) {
	failure := readEnlargedSpan(t, "/api/traces/", func(span ptrace.Span) {
		for range 1_500_000 {
			span.Events().AppendEmpty()
		}
	})
	require.NoError(t, failure)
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
