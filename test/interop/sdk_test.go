//go:build interop

package interop

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
)

func TestTelemetrygen(t *testing.T) {
	t.Parallel()
	binary := buildTool(t, "github.com/open-telemetry/opentelemetry-collector-contrib/cmd/telemetrygen")
	for _, protocol := range []string{"grpc", "http"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			records := collectRecords(t, func(node *harness.Node) {
				runProgram(t, ".", nil, append([]string{
					binary, "traces", "--otlp-insecure", "--rate=0", "--traces=50", "--child-spans=3", "--span-links=1",
				}, map[string][]string{
					"grpc": {"--otlp-endpoint", node.OTLPGRPC},
					"http": {"--otlp-endpoint", node.OTLPHTTP, "--otlp-http"},
				}[protocol]...)...)
			})
			require.Equal(t, 50, countOccurrences(records))
			record := records[0]
			spans := decodeSpans(t, &ptrace.JSONUnmarshaler{}, record.Traces)
			require.Greater(t, len(record.TraceIDs), 1)
			require.Len(t, spans, 4*len(record.TraceIDs))
			for _, span := range spans {
				for _, link := range span.Links().All() {
					require.Contains(t, record.TraceIDs, model.TraceID(link.TraceID()))
				}
			}
		})
	}
}

func TestJavaScriptSDK(t *testing.T) {
	t.Parallel()
	runProgram(t, "js", nil, "npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund")
	for _, route := range []string{
		"grpc", "http/protobuf", "http/json", "grpc+agent", "http/protobuf+agent", "http/json+agent",
	} {
		t.Run(route, func(t *testing.T) {
			t.Parallel()
			records := collectRecords(t, func(node *harness.Node) {
				protocol, hasAgent := strings.CutSuffix(route, "+agent")
				if hasAgent {
					node = startAgentOf(t, node).Node
				}
				endpoint := node.OTLPHTTP
				if protocol == "grpc" {
					endpoint = node.OTLPGRPC
				}
				runProgram(t, "js", []string{
					"OTEL_EXPORTER_OTLP_PROTOCOL=" + protocol, "OTEL_EXPORTER_OTLP_ENDPOINT=http://" + endpoint,
					"OTEL_SERVICE_NAME=shop", "OTEL_METRICS_EXPORTER=none", "OTEL_LOGS_EXPORTER=none",
				}, "node", "send.js")
			})
			require.Equal(t, 21, countOccurrences(records))
			index := slices.IndexFunc(records, func(record *api.Record) bool { return len(record.TraceIDs) == 2 })
			require.GreaterOrEqual(t, index, 0)
			requireConsumeSpan(t, decodeSpans(t, &ptrace.JSONUnmarshaler{}, records[index].Traces))
		})
	}
}

// requireConsumeSpan checks the spans of the linked pair of traces that js/send.js creates.
func requireConsumeSpan(t *testing.T, spans []ptrace.Span) {
	t.Helper()
	byName := map[string]ptrace.Span{}
	for _, span := range spans {
		byName[span.Name()] = span
	}
	require.Len(t, byName, 3)
	consume := byName["consume"]
	require.Equal(t,
		map[string]any{"text": "naïve ✓", "count": int64(-3), "ratio": 0.5, "flag": true, "list": []any{"a", "b"}},
		consume.Attributes().AsRaw())
	require.Equal(t, ptrace.StatusCodeError, consume.Status().Code())
	require.Equal(t, "exception", consume.Events().At(0).Name())
	require.Equal(t, byName["order"].SpanID(), consume.Links().At(0).SpanID())
}
