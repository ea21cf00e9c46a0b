package test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"google.golang.org/grpc/codes"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
	"flowdedup/test/harness"
)

func listOTLPClients(node *harness.Node) []otlptest.Client {
	return []otlptest.Client{
		{Address: node.OTLPGRPC, ContentType: otlptest.GRPC},
		{Address: node.OTLPHTTP, ContentType: otlptest.Protobuf},
		{Address: node.OTLPHTTP, ContentType: otlptest.JSON},
	}
}

func renderRequest(t *testing.T, request []byte) []byte {
	document, err := otlpjson.AppendJSON(nil, request)
	require.NoError(t, err)
	return document
}

func encodeForClient(t *testing.T, client otlptest.Client, request []byte) []byte {
	if client.ContentType == otlptest.JSON {
		return renderRequest(t, request)
	}
	return request
}

// sendUntilAdmitted returns the first response that is not a refusal.
func sendUntilAdmitted(t *testing.T, client otlptest.Client, encoding string, payload []byte) otlptest.Response {
	var response otlptest.Response
	harness.WaitUntil(t, func(context.Context) error {
		if response = client.Send(t, encoding, payload); response.Code == codes.Unavailable {
			return errors.New(response.Message)
		}
		return nil
	})
	return response
}

// readStoredDocuments returns the OTLP/JSON of all representatives that arrived since first.
func readStoredDocuments(cluster *harness.Cluster, first time.Time) map[model.TraceID]string {
	documents := map[model.TraceID]string{}
	for _, record := range cluster.ReadSealedRecords(first, cluster.Nodes[0].SendSpans()) {
		documents[record.TraceID] = string(record.Traces)
	}
	return documents
}

func TestEveryEncodingAndCompressionIsStored(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first := cluster.Nodes[0].SendSpans()
	expected := map[model.TraceID][]byte{}
	arrivals := map[model.TraceID]time.Time{}
	for _, client := range listOTLPClients(cluster.Nodes[0]) {
		for _, encoding := range []string{"identity", "gzip", "deflate", "zstd", "snappy"} {
			traceNumber := uint64(len(expected) + 1)
			span := otlptest.EncodeSpan(traceNumber, 1, otlptest.EncodeString(5, client.ContentType+" \xff "+encoding),
				otlptest.EncodeAttribute(9, "nested", otlptest.EncodeNestedValue(wire.MaxNesting)))
			request := encodeForClient(t, client, otlptest.EncodeRequest(span, otlptest.EncodeSpan(traceNumber, 0),
				otlptest.EncodeField(2, otlptest.EncodeString(1, "short"))))
			response := sendUntilAdmitted(t, client, encoding, otlptest.Compress(t, encoding, request))
			response.RequireStatus(t, codes.OK, 200, "span_id is zero")
			require.EqualValues(t, 2, response.RejectedSpans)
			id := otlptest.NewTraceID(traceNumber)
			expected[id], arrivals[id] = otlptest.EncodeRequest(span), response.Arrival

			emptyRequest := otlptest.Compress(t, encoding, encodeForClient(t, client, nil))
			sendUntilAdmitted(t, client, encoding, emptyRequest).RequireStatus(t, codes.OK, 200, "")
		}
	}
	records := cluster.ReadSealedRecords(first, cluster.Nodes[0].SendSpans())
	require.Len(t, records, len(expected))
	for _, record := range records {
		require.JSONEq(t, string(renderRequest(t, expected[record.TraceID])), string(record.Traces))
		require.Equal(t, arrivals[record.TraceID].UnixMilli(), record.WindowStart.UnixMilli())
	}
}

func TestInvalidRequestsGetTheirStatusAndAreNotSaved(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	first := cluster.Nodes[0].SendSpans()
	oversized := make([]byte, otlp.MaxRequestSize+1)
	for _, client := range listOTLPClients(cluster.Nodes[0]) {
		requireFailure := func(encoding string, payload []byte, code codes.Code, httpStatus int, message string) {
			t.Helper()
			sendUntilAdmitted(t, client, encoding, payload).RequireStatus(t, code, httpStatus, message)
		}
		valid := encodeForClient(t, client, otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1)))
		requireFailure("identity", valid[:len(valid)-1], codes.InvalidArgument, 400, "unexpected EOF")
		requireFailure("br", valid, codes.Unimplemented, 415, `"br" is not supported`)
		requireFailure("identity", oversized, codes.ResourceExhausted, 413, "64 MiB")
		for _, encoding := range []string{"gzip", "deflate", "zstd", "snappy"} {
			requireFailure(encoding, valid, codes.InvalidArgument, 400, "cannot decompress "+encoding)
			requireFailure(encoding, otlptest.Compress(t, encoding, oversized), codes.ResourceExhausted, 413, "64 MiB")
		}
		tooDeep := otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1),
			otlptest.EncodeSpan(1, 2, otlptest.EncodeAttribute(9, "a", otlptest.EncodeNestedValue(wire.MaxNesting+1))))
		if client.ContentType == otlptest.JSON {
			tooDeep = []byte(`{"resourceSpans":[{"resource":{"attributes":[{"value":` +
				strings.Repeat(`{"arrayValue":{"values":[`, 100_000) + strings.Repeat("]}}", 100_000) + "}]}}]}")
		}
		requireFailure("identity", tooDeep, codes.InvalidArgument, 400, "depth limit of 64")
	}
	textClient := otlptest.Client{Address: cluster.Nodes[0].OTLPHTTP, ContentType: "text/plain"}
	sendUntilAdmitted(t, textClient, "identity", nil).RequireStatus(t, codes.Unimplemented, 415, "text/plain")
	require.Empty(t, readStoredDocuments(cluster, first))
}

func TestRequestOfExactlyTheSizeLimitIsStored(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{IsCPUIntensive: true})
	encode := func(valueSize int) []byte {
		value := otlptest.EncodeString(1, strings.Repeat("x", valueSize))
		return otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1, otlptest.EncodeAttribute(9, "large", value)))
	}
	const sampleSize = 4 << 20 // its length prefixes are as long as those of the limit
	request := encode(otlp.MaxRequestSize - (len(encode(sampleSize)) - sampleSize))
	require.Len(t, request, otlp.MaxRequestSize)
	first := cluster.Nodes[0].SendSpans()
	for _, client := range listOTLPClients(cluster.Nodes[0])[:2] {
		sendUntilAdmitted(t, client, "identity", request).RequireStatus(t, codes.OK, 200, "")
	}
	stored := cluster.DecodeTraces([]byte(readStoredDocuments(cluster, first)[otlptest.NewTraceID(1)]))
	require.Equal(t, 1, stored.SpanCount())
	value, _ := stored.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().Get("large")
	require.True(t, bytes.Equal(request, encode(strings.Count(value.Str(), "x"))))
}

func TestNodeWithoutFollowerRefusesWithARetryHint(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	for _, client := range listOTLPClients(cluster.Nodes[0]) {
		request := encodeForClient(t, client, otlptest.EncodeRequest(otlptest.EncodeSpan(1, 1)))
		harness.WaitUntil(t, func(context.Context) error {
			response := client.Send(t, "identity", request)
			if response.Code != codes.Unavailable {
				response.RequireStatus(t, codes.DeadlineExceeded, 504, "may or may not be saved")
				return errors.New(response.Message)
			}
			response.RequireStatus(t, codes.Unavailable, 503, "")
			return nil
		})
	}
}

func TestGoSDKExporters(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	first := cluster.Nodes[0].SendSpans()
	grpcEndpoint := otlptracegrpc.WithEndpointURL("http://" + cluster.Nodes[0].OTLPGRPC)
	httpEndpoint := otlptracehttp.WithEndpointURL("http://" + cluster.Nodes[0].OTLPHTTP + "/v1/traces")
	names := map[model.TraceID]string{}
	for name, client := range map[string]otlptrace.Client{
		"gRPC":           otlptracegrpc.NewClient(grpcEndpoint),
		"gRPC with gzip": otlptracegrpc.NewClient(grpcEndpoint, otlptracegrpc.WithCompressor("gzip")),
		"HTTP":           otlptracehttp.NewClient(httpEndpoint),
		"HTTP with gzip": otlptracehttp.NewClient(httpEndpoint, otlptracehttp.WithCompression(otlptracehttp.GzipCompression)),
	} {
		exporter, err := otlptrace.New(t.Context(), client)
		require.NoError(t, err)
		provider := sdktrace.NewTracerProvider(sdktrace.WithBatcher(exporter))
		ctx, root := provider.Tracer("test").Start(t.Context(), name)
		_, child := provider.Tracer("test").Start(ctx, "child")
		child.End()
		root.End()
		require.NoError(t, provider.ForceFlush(ctx), name)
		require.NoError(t, provider.Shutdown(ctx), name)
		names[model.TraceID(root.SpanContext().TraceID())] = name
	}
	documents := readStoredDocuments(cluster, first)
	require.Len(t, documents, len(names))
	for id, name := range names {
		require.Contains(t, documents[id], `"name":"`+name+`"`)
		require.Equal(t, 2, cluster.DecodeTraces([]byte(documents[id])).SpanCount(), name)
	}
}

func TestUnusualProtobufEncodingsAreOneFlow(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	name, finalID := otlptest.EncodeString(5, "request"), otlptest.NewTraceID(5)
	spans := [][]byte{
		otlptest.EncodeSpan(1, 1, name),
		otlptest.EncodeSpan(2, 1, name, otlptest.EncodeField(4, make([]byte, 8))), // a zero parent, out of order
		otlptest.EncodeSpan(3, 1, otlptest.EncodeString(5, "overridden"), name),
		otlptest.EncodeSpan(4, 1, otlptest.EncodeString(999, "unknown"), name),
		otlptest.EncodeSpan(1, 2, name, otlptest.EncodeField(1, finalID[:])),
	}
	response := sendUntilAdmitted(t, listOTLPClients(cluster.Nodes[0])[0], "identity", otlptest.EncodeRequest(spans...))
	response.RequireStatus(t, codes.OK, 200, "")
	records := cluster.ReadSealedRecords(response.Arrival, response.Arrival)
	require.Len(t, records, 1)
	require.True(t, records[0].IsComplete)
	require.EqualValues(t, len(spans), records[0].OccurrenceCount)
}
