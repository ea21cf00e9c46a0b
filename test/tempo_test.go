//go:build long

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/tempo"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func requestProtobuf(t *testing.T, c *simcluster.Cluster, path string) []byte {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://a:4380"+path, nil)
	require.NoError(t, err)
	request.Header.Set("Accept", "application/protobuf")
	response, err := c.Client.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, string(body))
	require.Equal(t, "application/protobuf", response.Header.Get("Content-Type"))
	return body
}

// readTempoTrace decodes the protobuf response of version 2, and requires the other three encodings to equal it.
func readTempoTrace(t *testing.T, c *simcluster.Cluster, id string) (trace *tracepb.TracesData, isPartial bool) {
	trace = new(tracepb.TracesData)
	for body := requestProtobuf(t, c, "/tempo/api/v2/traces/"+id+"?span_pruning=true"); len(body) > 0; {
		number, _, size := protowire.ConsumeField(body)
		require.Positive(t, size)
		if number == 1 {
			part, _ := protowire.ConsumeBytes(body[1:])
			require.NoError(t, proto.UnmarshalOptions{Merge: true}.Unmarshal(part, trace))
		}
		isPartial, body = isPartial || number == 3 && body[1] == 1, body[size:]
	}
	other := new(tracepb.TracesData)
	require.NoError(t, proto.Unmarshal(requestProtobuf(t, c, "/tempo/api/traces/"+id), other))
	require.True(t, proto.Equal(trace, other))
	v1 := decodePath[map[string]json.RawMessage](t, c, "/tempo/api/traces/"+id)
	v2 := decodePath[map[string]json.RawMessage](t, c, "/tempo/api/v2/traces/"+id)
	for _, document := range [][]byte{fmt.Appendf(nil, `{"resourceSpans":%s}`, v1["batches"]), v2["trace"]} {
		require.NoError(t, protojson.Unmarshal(document, other))
		require.True(t, proto.Equal(trace, other))
	}
	require.Equal(t, isPartial, string(v2["status"]) == `"PARTIAL"`)
	return trace, isPartial
}

// countViewableSpans requires what Grafana assumes of trace.
func countViewableSpans(t *testing.T, trace *tracepb.TracesData) int {
	ids := map[string]bool{}
	for _, resource := range trace.ResourceSpans {
		require.NotEmpty(t, resource.GetResource().GetAttributes())
		for _, scope := range resource.ScopeSpans {
			require.NotNil(t, scope.Scope)
			for _, span := range scope.Spans {
				require.NotNil(t, span.Status)
				ids[string(span.SpanId)] = true
			}
		}
	}
	return len(ids)
}

func TestTempoAndJaegerV3ReturnATraceInEachState(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const spanCount = 8000 // The trace has several parts, and its last two spans share an ID.
		postBareTrace := func(number byte) {
			scope, id := new(tracepb.ScopeSpans), model.TraceID{14: 1, 15: number}
			for index := range spanCount {
				spanID := []byte{1, 0, 0, 0, 0, 0, byte(min(index, spanCount-2) >> 8), byte(min(index, spanCount-2))}
				scope.Spans = append(scope.Spans, &tracepb.Span{
					TraceId: id[:], SpanId: spanID, Name: "a span without a status", Kind: tracepb.Span_SpanKind(1 + index%2),
				})
			}
			body, err := proto.Marshal(&tracepb.TracesData{
				ResourceSpans: []*tracepb.ResourceSpans{{ScopeSpans: []*tracepb.ScopeSpans{scope}}},
			})
			require.NoError(t, err)
			_, err = localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, "a:4318", body)
			require.NoError(t, err)
		}
		postBareTrace(1)
		postBareTrace(2)
		time.Sleep(1500 * time.Millisecond)
		trace, isPartial := readTempoTrace(t, c, "101")
		require.True(t, isPartial)
		require.Equal(t, spanCount, countViewableSpans(t, trace))

		time.Sleep(6 * time.Second)
		repeatCount := 0
		for _, id := range []string{"101", "102"} {
			trace, isPartial = readTempoTrace(t, c, id)
			require.False(t, isPartial)
			require.Equal(t, spanCount, countViewableSpans(t, trace))
			result := decodePath[map[string]json.RawMessage](t, c, "/api/v3/traces/"+id)["result"]
			decoded, err := new(ptrace.JSONUnmarshaler).UnmarshalTraces(result)
			require.NoError(t, err)
			require.Equal(t, spanCount, decoded.SpanCount())
			if strings.Contains(string(result), string(api.RecoverableTrace)) {
				repeatCount++
			}
		}
		require.Equal(t, 1, repeatCount)
		statusCode, body := requestPath(t, c, "/tempo/api/v2/traces/103")
		require.Equal(t, http.StatusNotFound, statusCode)
		require.True(t, strings.HasPrefix(body, "trace 00000000000000000000000000000103 is not stored"), body)
	})
}

// storeCheckouts stores three traces, under a name rule.
func storeCheckouts(t *testing.T, c *simcluster.Cluster) api.Bucket {
	config, err := c.Client.ChangeConfig(t.Context(),
		api.ConfigChange{NameRules: []model.NameRule{{Service: "shop", Pattern: `\d+`, Replacement: "{id}"}}})
	require.NoError(t, err)
	time.Sleep(time.Until(config.GetLatestIdentity().From) + time.Second)
	getCharge := func(code any, isError bool) harness.Span {
		return harness.Span{Service: "bank", Name: "charge", IsError: isError, Attributes: map[string]any{"a/code": code}}
	}
	root := harness.Span{Service: "shop", Name: "GET /orders/17", Attributes: map[string]any{"tier": []any{"gold", 2.5}}}
	return storeSpans(t, c, slices.Concat(
		buildChain(1, root, getCharge(200, false), getCharge(503, true), getCharge(200, false)),
		buildChain(2, harness.Span{Service: "shop", Name: "refund"}, getCharge("none", false)),
		buildChain(3, harness.Span{Service: "cron", Name: "sweep", Attributes: map[string]any{"key": []byte("raw")}}))...)
}

func TestTempoSearchAnswersTheQueriesOfGrafanasBuilder(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		bucket := storeCheckouts(t, c)
		start, end := fmt.Sprint(bucket.Start.Unix()), fmt.Sprint(bucket.End.Unix())
		search := func(parameters ...string) []tempo.FoundTrace {
			return decodePath[tempo.SearchResponse](t, c, "/tempo/api/search", parameters...).Traces
		}
		for filter, expectedCount := range map[string]int{
			`{}`: 3, `{resource.service.name="shop" && name="refund"}`: 1, `{status=error && span.a/code>=500}`: 1,
			`{(resource.service.name="cron" || resource.service.name="bank")}`: 3, `{(name!="sweep" && name!="refund")}`: 2,
			`{name=~"sweep|ref"}`: 1, `{duration>900µs && duration<1.5s}`: 3, `{span:kind=consumer}`: 0, `{.tier="gold"}`: 1,
		} {
			assert.Len(t, search("q", filter, "start", start, "end", end, "limit", "20", "spss", "3"), expectedCount, filter)
		}
		assert.Len(t, search("limit", "2"), 2)
		assert.Empty(t, search("start", end))

		_, body := requestPath(t, c, "/tempo/api/search", "q", `{.a/code=200 && status=unset}`, "spss", "1")
		assert.JSONEq(t, `{"metrics":{},"traces":[{"traceID":"`+harness.NewTraceID(1).String()+`",
			"rootServiceName":"shop","rootTraceName":"GET /orders/17","startTimeUnixNano":"START","durationMs":1,
			"serviceStats":{"shop":{"spanCount":1,"errorCount":0},"bank":{"spanCount":3,"errorCount":1}},
			"spanSets":[{"matched":2,"spans":[{"spanID":"0000000000000002","name":"charge","startTimeUnixNano":"START",
			"durationNanos":"1000000","attributes":[{"key":"status","value":{"stringValue":"unset"}},
			{"key":"a/code","value":{"intValue":"200"}}]}]}]}]}`,
			regexp.MustCompile(`"\d{18,19}"`).ReplaceAllString(body, `"START"`))
		_, body = requestPath(t, c, "/tempo/api/search", "q", `{span.a/code=503 || span.a/code="none"}`)
		assert.Contains(t, body, `{"stringValue":"503"}`, "a key has one type in a response")

		for _, test := range [][]string{
			{"search", "q", "{traceDuration>1s}", "traceDuration"}, {"search", "q", `{link.a="b"}`, "link.a"},
			{"search", "q", "{} | select(name)", "pipeline"}, {"search", "q", "{} >> {}", "structural"},
			{"search", "tags", "a=b", "tags"}, {"search", "limit", "1001", "1000"},
			{"search", "end", "1800000000000", "seconds"},
			{"metrics/query_range", "q", "{} | rate()", "metrics"}, {"v2/search/tag/rootName/values", "q", "", "rootName"},
		} {
			statusCode, body := requestPath(t, c, "/tempo/api/"+test[0], test[1], test[2])
			assert.Equal(t, http.StatusBadRequest, statusCode, test)
			assert.Contains(t, body, test[3])
			assert.False(t, json.Valid([]byte(body)), body)
		}
	})
}

func TestViewersListTagsAndNames(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeCheckouts(t, c)
		var newer []harness.Span // They fill the sample of a request without a filter.
		for number := range 600 {
			tags := map[string]any{"error.type": number}
			newer = append(newer, harness.Span{Trace: harness.NewTraceID(10 + number), Name: "poll", Attributes: tags})
		}
		storeSpans(t, c, newer...)
		const shop, bank = `{resource.service.name="shop"}`, `{resource.service.name="bank"}`
		for _, test := range []struct{ path, filter, expected string }{
			{"v2/search/tags", bank, `{"scopes":[{"name":"resource","tags":["service.name"]},{"name":"span","tags":["a/code"]},
				{"name":"event","tags":[]},{"name":"intrinsic","tags":["duration","kind","name","status"]}]}`},
			{"search/tags", `{span.unfinished=`, `{"tagNames":["error.type","service.name"]}`},
			{"search/tag/service.name/values", "", `{"tagValues":["bank","cron","service","shop"]}`},
			{"search/tag/name/values", "", `{"tagValues":["GET /orders/17","charge","poll","refund","sweep"]}`},
			{"search/tag/status/values", "", `{"tagValues":["error","ok","unset"]}`},
			{"v2/search/tag/name/values", bank, `{"tagValues":[{"type":"string","value":"charge"}]}`},
			{"v2/search/tag/span.a/code/values", bank,
				`{"tagValues":[{"type":"int","value":"200"},{"type":"int","value":"503"},{"type":"string","value":"none"}]}`},
			{"v2/search/tag/.tier/values", shop,
				`{"tagValues":[{"type":"float","value":"2.5"},{"type":"string","value":"gold"}]}`},
			{"v2/search/tag/resource.tier/values", shop, `{"tagValues":[]}`},
		} {
			_, body := requestPath(t, c, "/tempo/api/"+test.path, "q", test.filter)
			assert.JSONEq(t, test.expected, body, test.path)
		}
		_, body := requestPath(t, c, "/api/v3/services")
		assert.JSONEq(t, `{"services":["bank","cron","service","shop"]}`, body)
		_, body = requestPath(t, c, "/api/v3/operations", "service", "shop")
		assert.JSONEq(t, `{"operations":[{"name":"GET /orders/{id}","spanKind":""},{"name":"refund","spanKind":""}]}`, body)
		_, body = requestPath(t, c, "/api/v3/traces",
			"query.service_name", "shop", "query.operation_name", "GET /orders/{id}")
		assert.Equal(t, 4, strings.Count(body, `"traceId":"`+harness.NewTraceID(1).String()), body)
		assert.Equal(t, 4, strings.Count(body, `"traceId":`))
		assert.Len(t, searchTraces(t, c, "tag", "key:cmF3"), 1, "bytes are shown as base64")
	})
}
