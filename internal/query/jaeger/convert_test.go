package jaeger

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"maps"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/query/viewer"
)

// convertTrace decodes the output of an Encoder, whose buffer must stay small.
func convertTrace(t *testing.T, data []byte) (trace Trace) {
	part, err := wire.Normalize(data)
	require.NoError(t, err)
	var document []byte
	encoder := Encoder{Rewriter: new(viewer.IDRewriter), Flush: func(output []byte) []byte {
		require.Less(t, len(output), 512<<10)
		document = append(document, output...)
		return output[:0]
	}}
	output := encoder.AppendSpans([]byte(`{"spans":[`), part)
	encoder.Flush(append(encoder.AppendProcesses(append(output, `],"processes":{`...), part), "}}"...))
	require.NoError(t, json.Unmarshal(document, &trace))
	return trace
}

func TestMemoryOfAConversionIsIndependentOfTheFieldCount(t *testing.T) {
	const fieldCount = 300_000
	encodeField := otlptest.EncodeField
	list := otlptest.EncodeAttribute(9, "list", encodeField(5, bytes.Repeat(encodeField(1), fieldCount)))
	fields := bytes.Repeat(slices.Concat(encodeField(9), encodeField(11), encodeField(13)), fieldCount)
	part, err := wire.Normalize(otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, list, fields)))
	require.NoError(t, err)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	encoder := Encoder{Rewriter: new(viewer.IDRewriter), Flush: func(output []byte) []byte { return output[:0] }}
	encoder.AppendSpans(nil, part)
	matcher := Matcher{Query: Query{Tags: map[string]string{"list": "[]"}}}
	require.Empty(t, maps.Collect(matcher.IterateMatches(part)))
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(len(part)))
}

func TestLargeValuesAreEncodedInChunks(t *testing.T) {
	text := strings.Repeat("é\x01\"<😀€", 100_001)
	nested := map[string]any{"z": []any{text, []byte(text), true, 1e21}, text: int64(-1), "": map[string]any{}}
	traces := ptrace.NewTraces()
	span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
	span.Attributes().PutStr(text, text)
	span.Attributes().PutEmptyBytes("bytes").FromRaw([]byte(text))
	require.NoError(t, span.Attributes().PutEmptyMap("map").FromRaw(nested))
	data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	nestedText, err := json.Marshal(nested)
	require.NoError(t, err)
	expected := []Tag{
		{Key: text, Type: "string", Value: text},
		{Key: "bytes", Type: "binary", Value: base64.StdEncoding.EncodeToString([]byte(text))},
		{Key: "map", Type: "string", Value: string(nestedText)},
	}
	require.True(t, slices.Equal(expected, convertTrace(t, data).Spans[0].Tags))

	part, err := wire.Normalize(data)
	require.NoError(t, err)
	for _, tag := range expected {
		value := tag.Value.(string)
		for searched, expectedCount := range map[string]int{value: 1, value + "x": 0, value[:len(value)-1]: 0} {
			query := Query{Tags: map[string]string{tag.Key: searched}}
			require.Len(t, maps.Collect((&Matcher{Query: query}).IterateMatches(part)), expectedCount)
		}
	}
}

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

	trace := convertTrace(t, data)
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
