package loadgen

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// testCapture has a root with an event and nested values, its child in another scope, and a trace of one orphan.
var testCapture = strings.Join(strings.Fields(`{"resourceSpans":[{"schemaUrl":"r","resource":{"attributes":[
	{"key":"service.name","value":{"stringValue":"shop"}}]},"scopeSpans":[{"scope":{"name":"db"},"spans":[
	{"traceId":"01000000000000000000000000000000","spanId":"0200000000000000","parentSpanId":"0100000000000000",
	 "name":"query","startTimeUnixNano":"20","endTimeUnixNano":"30","attributes":[
	 {"key":"order","value":{"stringValue":"id=0123abcd-0123-0123-0123-0123456789ab"}},
	 {"key":"host","value":{"stringValue":"ffffffffffffffffffff"}}]}]},
	{"scope":{"name":"http"},"schemaUrl":"s","spans":[
	{"traceId":"01000000000000000000000000000000","spanId":"0100000000000000","name":"GET","kind":2,"traceState":"a=b",
	 "startTimeUnixNano":"10","endTimeUnixNano":"50","events":[{"name":"sent","timeUnixNano":"11"}],"attributes":[
	 {"key":"order","value":{"stringValue":"0123abcd-0123-0123-0123-0123456789ab"}},
	 {"key":"map","value":{"kvlistValue":{"values":[{"key":"k","value":{"arrayValue":{"values":[{"intValue":1}]}}}]}}}]},
	{"traceId":"02000000000000000000000000000000","spanId":"0300000000000000","parentSpanId":"0900000000000000",
	 "name":"POST","attributes":[{"key":"host","value":{"stringValue":"ffffffffffffffffffff"}}]}]}]}]}`), "")

func newCaptureConfig(t *testing.T) Config {
	path := filepath.Join(t.TempDir(), "capture.jsonl")
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+testCapture+"\r\n\r\n"), 0o600))
	return Config{Rate: 1000, Duration: time.Second, Profile: ProfileCapture, Captures: []string{path}}
}

func encodeRequests(t *testing.T, config Config) (bodies [][]byte) {
	e := encoder{workload: newTestWorkload(t, config)}
	for request := range e.workload.IterateRequests() {
		bodies = append(bodies, bytes.Clone(e.encodeRequest(request)))
	}
	return bodies
}

func decodeRequest(t *testing.T, body []byte) *tracepb.TracesData {
	var traces tracepb.TracesData
	require.NoError(t, proto.Unmarshal(body, &traces))
	return &traces
}

func TestLayoutsEqualTheOutputOfTheirLibraries(t *testing.T) {
	for _, config := range []Config{newCaptureConfig(t), {Rate: 1000, Duration: time.Second, Flows: 200}} {
		config.PairLinkFraction, config.StartTime = 0.5, time.Unix(1, 0)
		encodeWith := func(encoder string) [][]byte {
			config.Encoder = encoder
			return encodeRequests(t, config)
		}
		collectorBodies, javaScriptBodies := encodeWith(EncoderCollector), encodeWith(EncoderJavaScript)
		for index, body := range encodeWith(EncoderGo) {
			require.Equal(t, marshalMessage(decodeRequest(t, body)), body)
			traces, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
			require.NoError(t, err)
			expected, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
			require.NoError(t, err)
			require.Equal(t, expected, collectorBodies[index])
			require.Equal(t, body, marshalMessage(decodeRequest(t, javaScriptBodies[index])))
			require.Contains(t, string(javaScriptBodies[index]), "\x70\x00\x7a\x02\x18\x00\x85\x01\x01\x01\x00\x00")
		}
	}
}

func TestCaptureIsReplayedWithNewIdentifiers(t *testing.T) {
	workload, orders, orphanCount := newTestWorkload(t, newCaptureConfig(t)), map[string]bool{}, 0
	for trace := range TraceNumber(100) {
		spans := decodeSpans(t, workload.EncodeTrace(trace))
		require.Equal(t, "ffffffffffffffffffff", spans[len(spans)-1].Attributes().AsRaw()["host"])
		if len(spans) == 1 {
			require.False(t, spans[0].ParentSpanID().IsEmpty())
			orphanCount++
			continue
		}
		root, child := spans[0], spans[1]
		require.Equal(t, root.SpanID(), child.ParentSpanID())
		order := root.Attributes().AsRaw()["order"].(string)
		require.Regexp(t, `^[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`, order)
		require.Equal(t, "id="+order, child.Attributes().AsRaw()["order"])
		require.Greater(t, root.Events().At(0).Timestamp(), root.StartTimestamp())
		require.Less(t, root.Events().At(0).Timestamp(), root.EndTimestamp())
		orders[order] = true
	}
	require.InDelta(t, 50, orphanCount, 15)
	require.Len(t, orders, 100-orphanCount)
	for _, body := range encodeRequests(t, newCaptureConfig(t)) {
		require.Len(t, decodeRequest(t, body).ResourceSpans, 1)
	}
}

func TestFloodAddsItsShareOfSpans(t *testing.T) {
	config := Config{
		Rate: 1000, Duration: 2 * time.Second, Flows: 10, BatchSize: 16, FloodRatio: 0.5, FloodStart: time.Second,
		Flood: []string{FloodUniqueNames, FloodUniqueServices, FloodLargeResource, FloodHub},
	}
	services, names, hubs, targets := map[string]bool{}, map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, body := range encodeRequests(t, config) {
		for _, resource := range decodeRequest(t, body).ResourceSpans {
			service, span := resource.Resource.Attributes[0].Value.GetStringValue(), resource.ScopeSpans[0].Spans[0]
			if service == FloodService {
				hubs[string(span.TraceId)] = true
			} else if strings.HasPrefix(service, FloodService) {
				require.Greater(t, proto.Size(resource.Resource), largeResourceSize)
				services[service], names[span.Name], targets[string(span.Links[0].TraceId)] = true, true, true
			}
		}
	}
	sharingSpanCount := 0
	for request := range newTestWorkload(t, config).IterateRequests() {
		if request.Offset >= config.FloodStart {
			sharingSpanCount += request.SpanCount
		}
	}
	require.InDelta(t, sharingSpanCount/2, len(services), 2)
	require.Len(t, names, len(services))
	require.Equal(t, hubs, targets)
}
