// Package otlptest builds OTLP requests for tests, including encodings that no library produces.
package otlptest

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"testing"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/snappy"
	"github.com/klauspost/compress/zlib"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

// EncodeField returns a length-delimited field whose value is the concatenation of parts.
func EncodeField(number protowire.Number, parts ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
}

// EncodeString returns a string or bytes field.
func EncodeString(number protowire.Number, text string) []byte {
	return EncodeField(number, []byte(text))
}

// EncodeVarint returns a varint field.
func EncodeVarint(number protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), value)
}

// EncodeFixed64 returns a fixed64 or double field.
func EncodeFixed64(number protowire.Number, value uint64) []byte {
	return protowire.AppendFixed64(protowire.AppendTag(nil, number, protowire.Fixed64Type), value)
}

// EncodeAttribute returns a KeyValue field whose AnyValue has valueFields.
func EncodeAttribute(number protowire.Number, key string, valueFields ...[]byte) []byte {
	return EncodeField(number, EncodeString(1, key), EncodeField(2, valueFields...))
}

// EncodeNestedValue returns the field of an AnyValue with depth alternating arrays and maps.
func EncodeNestedValue(depth int) []byte {
	value := EncodeString(1, "leaf")
	for level := range depth {
		if level%2 == 0 {
			value = EncodeField(5, EncodeField(1, value))
		} else {
			value = EncodeField(6, EncodeAttribute(1, "key", value))
		}
	}
	return value
}

// NewTraceID returns an ID that is distinct for each number, and zero for zero.
func NewTraceID(number uint64) (id model.TraceID) {
	binary.BigEndian.PutUint64(id[8:], number)
	return id
}

// EncodeSpan returns an element of ScopeSpans.spans with NewTraceID(traceNumber), spanID and further fields.
func EncodeSpan(traceNumber, spanID uint64, fields ...[]byte) []byte {
	traceID := NewTraceID(traceNumber)
	return EncodeField(2, EncodeField(1, traceID[:]), EncodeField(2, binary.BigEndian.AppendUint64(nil, spanID)),
		slices.Concat(fields...))
}

// EncodeResource returns ResourceSpans.resource with a service.name and further fields.
func EncodeResource(service string, fields ...[]byte) []byte {
	return EncodeField(1, EncodeAttribute(1, "service.name", EncodeString(1, service)), slices.Concat(fields...))
}

// EncodeRequest returns a request with spans of the service "shop".
func EncodeRequest(spans ...[]byte) []byte {
	return EncodeField(1, EncodeResource("shop"), EncodeField(2, spans...))
}

// Compress applies the encoding "identity", "gzip", "deflate", "zstd" or "snappy" (framed).
func Compress(t testing.TB, encoding string, data []byte) []byte {
	t.Helper()
	var output bytes.Buffer
	var encoder io.WriteCloser
	var err error
	switch encoding {
	case "gzip":
		encoder = gzip.NewWriter(&output)
	case "deflate":
		encoder = zlib.NewWriter(&output)
	case "zstd":
		encoder, err = zstd.NewWriter(&output)
		require.NoError(t, err)
	case "snappy":
		encoder = snappy.NewBufferedWriter(&output)
	default:
		return data
	}
	_, err = encoder.Write(data)
	require.NoError(t, err)
	require.NoError(t, encoder.Close())
	return output.Bytes()
}

// GenerateRequests returns count request bodies of the load generator's default profile.
func GenerateRequests(t testing.TB, config loadgen.Config, count int) (bodies [][]byte) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	config.Endpoints, config.Rate, config.Seed = []string{"127.0.0.1:0"}, 200_000, 1
	config.Sender = loadgen.SenderFunc(func(_ context.Context, _ int, body []byte) loadgen.Response {
		mutex.Lock()
		defer mutex.Unlock()
		// The first requests of a run can be partial batches.
		if bodies = append(bodies, bytes.Clone(body)); len(bodies) >= count+warmUpRequests {
			cancel()
		}
		return loadgen.Response{Outcome: loadgen.OutcomeAcknowledged}
	})
	generator, err := loadgen.New(config)
	require.NoError(t, err)
	require.NoError(t, generator.Run(ctx))
	return slices.Clone(bodies[warmUpRequests:][:count])
}

const warmUpRequests = 300

// ListSpans returns, by trace ID, the sorted and distinct OTLP/JSON encodings of each span with its resource and
// scope. It uses only pdata, and omits spans with a zero ID.
func ListSpans(t testing.TB, requests ...ptrace.Traces) map[model.TraceID][]string {
	t.Helper()
	spans := map[model.TraceID][]string{}
	for _, request := range requests {
		for _, resource := range request.ResourceSpans().All() {
			for _, scope := range resource.ScopeSpans().All() {
				for _, span := range scope.Spans().All() {
					if id := model.TraceID(span.TraceID()); !span.TraceID().IsEmpty() && !span.SpanID().IsEmpty() {
						spans[id] = append(spans[id], formatSpan(t, resource, scope, span))
					}
				}
			}
		}
	}
	for id, encodings := range spans {
		slices.Sort(encodings)
		spans[id] = slices.Compact(encodings)
	}
	return spans
}

func formatSpan(t testing.TB, resource ptrace.ResourceSpans, scope ptrace.ScopeSpans, span ptrace.Span) string {
	single := ptrace.NewTraces()
	resourceCopy := single.ResourceSpans().AppendEmpty()
	resource.Resource().CopyTo(resourceCopy.Resource())
	resourceCopy.SetSchemaUrl(resource.SchemaUrl())
	scopeCopy := resourceCopy.ScopeSpans().AppendEmpty()
	scope.Scope().CopyTo(scopeCopy.Scope())
	scopeCopy.SetSchemaUrl(scope.SchemaUrl())
	span.CopyTo(scopeCopy.Spans().AppendEmpty())
	encoded, err := new(ptrace.JSONMarshaler).MarshalTraces(single)
	require.NoError(t, err)
	return string([]rune(string(encoded))) // replaces invalid UTF-8 with U+FFFD
}
