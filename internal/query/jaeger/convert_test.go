package jaeger

import (
	"encoding/json"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

func TestEveryValueTypeHasAJSONEncoding(t *testing.T) {
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.SetStartTimestamp(2000)
	span.SetEndTimestamp(1000)
	span.Status().SetCode(ptrace.StatusCodeError)
	span.Attributes().PutInt("count", 3)
	span.Attributes().PutDouble("ratio", math.NaN())
	span.Attributes().PutEmptyBytes("digest").Append(1)
	span.Attributes().PutEmpty("empty")
	require.NoError(t, span.Attributes().PutEmptySlice("list").FromRaw([]any{math.Inf(1), map[string]any{"key": 0.5}}))
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)

	trace, err := ConvertTrace(data, 0)
	require.NoError(t, err)
	require.Equal(t, "unknown_service", trace.Processes[trace.Spans[0].ProcessID].ServiceName)
	require.Zero(t, trace.Spans[0].Duration)
	tags, err := json.Marshal(trace.Spans[0].Tags)
	require.NoError(t, err)
	require.JSONEq(t, `[
		{"key": "count", "type": "int64", "value": 3},
		{"key": "ratio", "type": "string", "value": "NaN"},
		{"key": "digest", "type": "binary", "value": "AQ=="},
		{"key": "empty", "type": "string", "value": ""},
		{"key": "list", "type": "string", "value": "[\"+Inf\",{\"key\":0.5}]"},
		{"key": "otel.status_code", "type": "string", "value": "ERROR"},
		{"key": "error", "type": "bool", "value": true}
	]`, string(tags))
}
