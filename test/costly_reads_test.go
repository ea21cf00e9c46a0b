//go:build long

package test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestEveryRouteReturnsAllEventsOfALargeSpan(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const eventCount = 1_500_000 // They have 2 bytes each, and would take 700 MB to decode.
		traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1), Service: "import"})
		span := traces.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0)
		for range eventCount {
			span.Events().AppendEmpty()
		}
		storeTraces(t, c, traces)
		for _, path := range []string{"/api/traces/" + span.TraceID().String(), "/api/traces"} {
			statusCode, body := requestPath(t, c, path, "service", "import")
			require.Equal(t, http.StatusOK, statusCode, path)
			require.Equal(t, eventCount, strings.Count(body, `{"timestamp":0,`), path)
		}
		statusCode, body := requestPath(t, c, "/api/v1/traces/"+span.TraceID().String())
		require.Equal(t, http.StatusOK, statusCode)
		require.GreaterOrEqual(t, strings.Count(body, "{}"), eventCount)
	})
}

func TestDumpLinesWithALargeResourceStayBelowTheLimit(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const spanCount = 9000
		traces := ptrace.NewTraces()
		for index, value := range []string{strings.Repeat("x", 900_000), strings.Repeat("\x01", 150_000)} {
			resource := traces.ResourceSpans().AppendEmpty()
			resource.Resource().Attributes().PutStr("large", value)
			resource.Resource().Attributes().PutStr("service.name", value[:1])
			spans := resource.ScopeSpans().AppendEmpty().Spans()
			for number := range spanCount {
				span := spans.AppendEmpty()
				span.SetTraceID([16]byte{1, byte(index)})
				span.SetSpanID([8]byte{1, byte(number), byte(number >> 8)})
			}
		}
		bucket := storeTraces(t, c, traces)
		statusCode, body := requestPath(t, c, "/api/v1/buckets/"+api.FormatTime(bucket.Start)+"/traces")
		require.Equal(t, http.StatusOK, statusCode)
		actualCount := 0
		for line := range strings.Lines(body) {
			require.Less(t, len(line), 1<<20)
			decoded, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces([]byte(line))
			require.NoError(t, err)
			actualCount += decoded.SpanCount()
		}
		require.Equal(t, traces.SpanCount(), actualCount)
	})
}

// buildSharedIDTrace returns a trace of service with two spans that share an ID, and childCount children of that ID.
func buildSharedIDTrace(service string, childCount int) ptrace.Traces {
	traces := ptrace.NewTraces()
	resource := traces.ResourceSpans().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", service)
	spans := resource.ScopeSpans().AppendEmpty().Spans()
	for number := range childCount + 2 {
		span := spans.AppendEmpty()
		if span.SetTraceID([16]byte{1}); number < 2 {
			span.SetSpanID([8]byte{1})
			span.SetKind(ptrace.SpanKindServer + ptrace.SpanKind(number))
			continue
		}
		span.SetSpanID([8]byte{2, byte(number), byte(number >> 8), byte(number >> 16)})
		span.SetParentSpanID([8]byte{1})
	}
	return traces
}

func TestJaegerRouteReadsSharedIDsOfAServiceWithALongName(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		traces := buildSharedIDTrace(strings.Repeat("x", 256<<10), 3000)
		storeTraces(t, c, traces)
		statusCode, body := requestPath(t, c, "/api/traces/"+getSpanAt(traces, 0).TraceID().String())
		require.Equal(t, http.StatusOK, statusCode)
		require.Equal(t, traces.SpanCount(), strings.Count(body, `"operationName"`))
	})
}

func TestReadBeyondTheBudgetFailsAndNamesTheRemedy(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		traces := buildSharedIDTrace("import", 1_500_000) // Rewriting the IDs reserves over 400 bytes for each span.
		storeTraces(t, c, traces)
		statusCode, body := requestPath(t, c, "/api/traces/"+getSpanAt(traces, 0).TraceID().String())
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
		require.Contains(t, body, "raise --memory-budget")
		require.NotContains(t, body, "the cluster is unavailable")
	})
}
