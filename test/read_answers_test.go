//go:build long

package test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/node/localcluster"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
	"flowdedup/internal/query/jaeger"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// requestPath returns the response of node a to a GET. parameters has alternating names and values.
func requestPath(t *testing.T, c *simcluster.Cluster, path string, parameters ...string) (statusCode int, body string) {
	query := url.Values{}
	for index := 0; index < len(parameters); index += 2 {
		query.Add(parameters[index], parameters[index+1])
	}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://a:4380"+path+"?"+query.Encode(), nil)
	require.NoError(t, err)
	response, err := c.Client.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func decodePath[Response any](t *testing.T, c *simcluster.Cluster, path string, parameters ...string) Response {
	statusCode, body := requestPath(t, c, path, parameters...)
	require.Equal(t, http.StatusOK, statusCode, body)
	var response Response
	require.NoError(t, json.Unmarshal([]byte(body), &response))
	return response
}

func searchTraces(t *testing.T, c *simcluster.Cluster, parameters ...string) []jaeger.Trace {
	return decodePath[jaeger.Response[jaeger.Trace]](t, c, "/api/traces", parameters...).Data
}

// postTraces sends traces in one request, and returns their arrival time.
func postTraces(t *testing.T, c *simcluster.Cluster, traces ptrace.Traces) time.Time {
	body, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
	require.NoError(t, err)
	arrival, err := localcluster.PostTraces(t.Context(), c.Client.HTTPClient.Do, "a:4318", body)
	require.NoError(t, err)
	return arrival
}

// storeTraces sends traces in one request, and returns their bucket once it is sealed.
func storeTraces(t *testing.T, c *simcluster.Cluster, traces ptrace.Traces) api.Bucket {
	buckets := c.WaitUntilSealed(postTraces(t, c, traces))
	return buckets[len(buckets)-1]
}

func storeSpans(t *testing.T, c *simcluster.Cluster, spans ...harness.Span) api.Bucket {
	return storeTraces(t, c, harness.BuildTraces(spans...))
}

// buildChain returns a trace in which each of spans is the child of the one before it.
func buildChain(traceNumber int, spans ...harness.Span) (chain []harness.Span) {
	for index, span := range spans {
		span.Trace, span.ID, span.Parent = harness.NewTraceID(traceNumber), uint64(index+1), uint64(index)
		chain = append(chain, span)
	}
	return chain
}

// buildDeepChain returns a chain that is too large for its shape, and ends with last.
func buildDeepChain(traceNumber int, last harness.Span) []harness.Span {
	spans := make([]harness.Span, 0, 900)
	for index := range cap(spans) {
		spans = append(spans, harness.Span{Service: "batch", Name: fmt.Sprintf("step %030d", index)})
	}
	return buildChain(traceNumber, append(spans, last)...)
}

func countFlows(t *testing.T, c *simcluster.Cluster, bucket api.Bucket, parameters ...string) int {
	statusCode, body := requestPath(t, c, "/api/v1/buckets/"+api.FormatTime(bucket.Start)+"/flows", parameters...)
	require.Equal(t, http.StatusOK, statusCode, body)
	return strings.Count(body, "\n")
}

func expireStoredBuckets(t *testing.T, c *simcluster.Cluster) {
	_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{Retention: new(api.Duration(20 * time.Second))})
	require.NoError(t, err)
	time.Sleep(time.Minute)
}

func TestReadsDoNotTakeExpiredBucketsForEmptyOnes(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		bucket := storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(1)})
		expireStoredBuckets(t, c)
		from, to := api.FormatTime(bucket.Start), api.FormatTime(bucket.End)

		statusCode, _ := requestPath(t, c, "/api/v1/changes", "baseline_from", from, "baseline_to", to)
		assert.Equal(t, http.StatusNotFound, statusCode)
		for _, path := range []string{"/api/v1/changes", "/api/v1/late"} {
			statusCode, _ = requestPath(t, c, path, "from", from, "to", to)
			assert.Equal(t, http.StatusNotFound, statusCode, path)
			covered := decodePath[struct{ From time.Time }](t, c, path, "from", from, "to", "9999-12-31T23:59:59Z")
			assert.True(t, covered.From.After(bucket.End), path)
		}
	})
}

func TestBucketThatIsListedAfterTheRetentionHasGrownStays(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		// getOldestBucket sets the retention, and lists the buckets after delay.
		getOldestBucket := func(retention, delay time.Duration) time.Time {
			_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{Retention: new(api.Duration(retention))})
			require.NoError(t, err)
			time.Sleep(delay)
			buckets, err := c.Client.ListBuckets(t.Context())
			require.NoError(t, err)
			return buckets[0].Start
		}
		// Each retention advances the horizon in another phase of the shards' expiry interval, and grows just after that.
		const bucket = 5 * time.Second
		for _, retention := range []time.Duration{20 * time.Second, 22 * time.Second, 24 * time.Second} {
			getOldestBucket(retention, time.Until(time.Now().Truncate(bucket))+retention+bucket+1500*time.Millisecond)
			require.Equal(t, getOldestBucket(time.Hour, 0), getOldestBucket(time.Hour, 15*time.Second))
		}
	})
}

func TestExpiredTraceIsNotExplainedAsPending(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{Window: time.Second, Bucket: 5 * time.Second, Lookback: time.Hour})
		c.StartNodes()
		c.WaitUntilReady()
		id := harness.NewTraceID(1)
		storeSpans(t, c, harness.Span{Trace: id})
		expireStoredBuckets(t, c)
		explanation, err := c.Client.ExplainTrace(t.Context(), id)
		require.NoError(t, err)
		require.Equal(t, api.TraceUnknown, explanation.Status)
		require.Contains(t, explanation.Summary, "no longer retained")
	})
}

func TestLinkedTraceIsNeverExplainedAsARepeatAndFurtherGroupsAreNoted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{Window: 2 * time.Second, Bucket: time.Hour, Lookback: 10 * time.Second})
		c.StartNodes()
		c.WaitUntilReady()
		target, source := harness.NewTraceID(1), harness.NewTraceID(2)
		spans := []harness.Span{{Trace: target, Name: "publish"}, {Trace: harness.NewTraceID(3), Name: "consume"}}
		for number := 10; number < 40; number++ {
			spans = append(spans,
				harness.Span{Trace: harness.NewTraceID(number), Name: fmt.Sprint(number), Links: []model.TraceID{target}})
		}
		c.SendSpans(spans...)
		time.Sleep(25 * time.Second)
		c.SendSpans(harness.Span{Trace: source, Name: "consume", Links: []model.TraceID{target}})
		var statuses []api.TraceStatus
		for end := time.Now().Add(32 * time.Second); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			explanation, err := c.Client.ExplainTrace(t.Context(), source)
			require.NoError(t, err)
			statuses = append(statuses, explanation.Status)
		}
		// The link waits for no later window of its target, so the first answer can already be the last.
		decided := slices.DeleteFunc(statuses, func(status api.TraceStatus) bool {
			return status == api.TraceOpen || status == api.TracePending
		})
		assert.Equal(t, []api.TraceStatus{api.TraceLinked}, slices.Compact(decided))
		_, body := requestPath(t, c, "/api/v1/traces/"+target.String()+"/explanation")
		assert.Contains(t, body, `"may_have_more_records":true`)
	})
}

func TestStatusShowsNoFiguresThatAreUnknown(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		printStatusWithout := func(index int) string {
			cutOffNode(c, index)
			time.Sleep(10 * time.Second)
			var output strings.Builder
			printer := display.NewPrinter(&output)
			printer.PrintNodes(decodePath[api.Status](t, c, "/api/v1/status").Nodes)
			require.NoError(t, printer.Flush())
			return output.String()
		}
		defer c.World.Heal()
		assert.Regexp(t, `(?m)^b +up .* \d+ +[\d.]+ \w*B +[\d.]+ \w*B\nc +down .* \d+ +- +-$`, printStatusWithout(2))
		assert.Regexp(t, `(?m)^a +up .*( +-){6}$`, printStatusWithout(1))
	})
}

func TestListOfServicesNamesTheNodesThatItLacks(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		require.Equal(t, []any{}, decodePath[map[string]any](t, c, "/api/v1/services")["missing_nodes"])
		cutOffNode(c, 2)
		defer c.World.Heal()
		for _, delay := range []time.Duration{0, 10 * time.Second} {
			time.Sleep(delay)
			require.Equal(t, []any{"c"}, decodePath[map[string]any](t, c, "/api/v1/services")["missing_nodes"])
		}
	})
}

func TestSearchesFindWhatAShapeOmits(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		config, err := c.Client.ChangeConfig(t.Context(),
			api.ConfigChange{NameRules: []model.NameRule{{Service: "cache", Pattern: "^GET$", IsIgnored: true}}})
		require.NoError(t, err)
		time.Sleep(time.Until(config.GetLatestIdentity().From) + time.Second)
		prefix := strings.Repeat("column, ", 200)
		name, value := prefix+"FROM Payments", prefix+"deadlock"
		spans := buildChain(1, harness.Span{Service: "sql", Name: name, Attributes: map[string]any{"error.type": value}})
		spans = append(spans, buildChain(2, harness.Span{Service: "api"}, harness.Span{Service: "cache", Name: "GET"})...)
		bucket := storeSpans(t, c, append(spans, buildDeepChain(3, harness.Span{Service: "archive", Name: "put"})...)...)

		for _, filter := range [][]string{
			{"operation", name}, {"search", "payments deadlock"}, {"tag", "error.type=" + value}, {"service", "cache"},
		} {
			assert.Equal(t, 1, countFlows(t, c, bucket, filter...), filter[0])
		}
		assert.Zero(t, countFlows(t, c, bucket, "operation", prefix))
		assert.Len(t, searchTraces(t, c, "service", "sql", "operation", name), 1)
		assert.Len(t, searchTraces(t, c, "service", "cache"), 1)
		assert.Empty(t, searchTraces(t, c, "service", "cache", "operation", "SET"))
		assert.Equal(t, []string{name}, decodePath[jaeger.Response[string]](t, c, "/api/services/sql/operations").Data)
		assert.Contains(t, decodePath[jaeger.Response[string]](t, c, "/api/services").Data, "archive")
		assert.Equal(t, []jaeger.Dependency{
			{Parent: "api", Child: "cache", CallCount: 1}, {Parent: "batch", Child: "archive", CallCount: 1},
		}, decodePath[jaeger.Response[jaeger.Dependency]](t, c, "/api/dependencies").Data)
	})
}

func TestJaegerSearchFindsEveryTagThatATraceShows(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		traces := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(1), Attributes: map[string]any{
			"deployment.environment": "test", "amount": 1250000.5, "token": []byte("abc"), "order": 1234567890123456789,
		}}, harness.Span{Trace: harness.NewTraceID(2), Name: "other"})
		traces.ResourceSpans().At(0).Resource().Attributes().PutStr("deployment.environment", "prod")
		getSpanAt(traces, 0).Events().AppendEmpty().Attributes().PutStr("error.type", "Timeout")
		bucket := storeTraces(t, c, traces)

		for key, value := range map[string]string{
			"error.type": "Timeout", "deployment.environment": "prod", "amount": "1250000.5", "token": "YWJj",
			"order": "1234567890123456789", api.FingerprintKey: c.ReadRecords(bucket)["other"].Fingerprint.String(),
		} {
			assert.Len(t, searchTraces(t, c, "tags", fmt.Sprintf("{%q:%q}", key, value)), 1, key)
			assert.Len(t, searchTraces(t, c, "tag", key+":"+value), 1, key)
		}
		statusCode, _ := requestPath(t, c, "/api/traces", "traceID", harness.NewTraceID(1).String())
		assert.Equal(t, http.StatusBadRequest, statusCode)
		_, body := requestPath(t, c, "/api/traces/"+harness.NewTraceID(1).String())
		assert.Contains(t, body, `{"key":"order","type":"int64","value":"1234567890123456789"}`)
	})
}

// getSpanAt returns the span at index of a result of harness.BuildTraces.
func getSpanAt(traces ptrace.Traces, index int) ptrace.Span {
	return traces.ResourceSpans().At(index).ScopeSpans().At(0).Spans().At(0)
}

func TestRootWithInvalidTimesHasNoDuration(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const valid = pcommon.Timestamp(1_700_000_000 * time.Second)
		times := map[string][2]pcommon.Timestamp{
			"no times": {}, "no start": {0, valid}, "no end": {valid, 0}, "negative end": {valid, 1<<64 - 1},
			"reversed": {valid, valid - 1}, "instant": {valid, valid},
		}
		traces := ptrace.NewTraces()
		for name, pair := range times {
			trace := harness.BuildTraces(harness.Span{Trace: harness.NewTraceID(traces.SpanCount()), Name: name})
			getSpanAt(trace, 0).SetStartTimestamp(pair[0])
			getSpanAt(trace, 0).SetEndTimestamp(pair[1])
			trace.ResourceSpans().MoveAndAppendTo(traces.ResourceSpans())
		}
		records := c.ReadRecords(storeTraces(t, c, traces))
		for name := range times {
			assert.Equal(t, name == "instant", records[name].RootDuration.P50Seconds != nil, name)
		}
		assert.Empty(t, searchTraces(t, c, "minDuration", "1h"))
	})
}

func TestRepeatedSpanIDsGiveSeparateChains(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		for number, delay := range []pcommon.Timestamp{0, pcommon.Timestamp(time.Second)} {
			chain := buildChain(number, harness.Span{Name: "root"}, harness.Span{Name: "call"}, harness.Span{Service: "other"})
			traces := harness.BuildTraces(append(chain, chain...)...)
			for index := len(chain); index < 2*len(chain); index++ {
				span := getSpanAt(traces, index)
				span.SetStartTimestamp(span.StartTimestamp() + delay)
				span.SetEndTimestamp(span.EndTimestamp() + delay)
				traces.ResourceSpans().At(index).Resource().Attributes().PutStr("collector", "second")
			}
			storeTraces(t, c, traces)
			path := "/api/traces/" + harness.NewTraceID(number).String()
			parentIDs := map[string]bool{}
			for _, span := range decodePath[jaeger.Response[jaeger.Trace]](t, c, path).Data[0].Spans {
				for _, reference := range span.References {
					parentIDs[reference.SpanID] = true
				}
			}
			assert.Len(t, parentIDs, 4, "delay %d", delay)
		}
	})
}

func TestRecordIsChargedToAnIgnoredSpanThatMadeItNew(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		config, err := c.Client.ChangeConfig(t.Context(),
			api.ConfigChange{NameRules: []model.NameRule{{Pattern: "^forward", IsIgnored: true}}})
		require.NoError(t, err)
		time.Sleep(time.Until(config.GetLatestIdentity().From) + 5*time.Second)
		var spans []harness.Span
		for number := range 50 {
			forward, call := harness.Span{Service: "proxy", Name: fmt.Sprint("forward", number)}, harness.Span{}
			spans = append(spans, buildChain(number, call, forward, call, call)...)
		}
		storeSpans(t, c, spans...)
		services := decodePath[api.ServiceList](t, c, "/api/v1/services").Services
		index := slices.IndexFunc(services, func(service api.Service) bool { return service.Name == "proxy" })
		require.Greater(t, services[index].RecordsStored, uint64(40))
	})
}

func TestStatusReachesASlowLeader(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		defer c.Machines[0].SetLink(simhost.Link{})
		for step := range 5 {
			c.Machines[0].SetLink(simhost.Link{Delay: time.Duration(step) * 200 * time.Millisecond})
			time.Sleep(time.Second)
		}
		client := c.NewClient(1)
		for start := time.Now(); time.Since(start) < 25*time.Second; time.Sleep(300 * time.Millisecond) {
			status, err := client.GetStatus(t.Context())
			require.NoError(t, err)
			require.NotEmpty(t, status.Leader, status.Summary)
			require.NotEqual(t, api.HealthUnavailable, status.Health, status.Summary)
			_, err = client.ListBuckets(t.Context())
			require.NoError(t, err)
			_, err = client.GetConfig(t.Context())
			require.NoError(t, err)
		}
	})
}

func TestLateSpansOfAServiceWithALongNameAreFound(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		trace, service := harness.NewTraceID(1), strings.Repeat("s", 300)
		c.SendSpans(harness.Span{Trace: trace})
		time.Sleep(4 * time.Second)
		c.WaitUntilSealed(c.SendSpans(harness.Span{Trace: trace, ID: 2, Parent: 1, Service: service}))
		report, err := c.Client.GetLateReport(t.Context(), url.Values{"service": {service}})
		require.NoError(t, err)
		require.Len(t, report.Services, 1)
	})
}

func TestDecisionLagGrowsWithoutAQuorum(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.StopNode(1)
		c.StopNode(2)
		time.Sleep(time.Minute)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://a:4380/metrics", nil)
		require.NoError(t, err)
		response, err := c.Client.HTTPClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		_, sample, _ := strings.Cut(string(body), "\nflowdedup_cluster_decision_lag_seconds ")
		var seconds float64
		_, err = fmt.Sscan(sample, &seconds)
		require.NoError(t, err)
		require.GreaterOrEqual(t, seconds, 60.0)
	})
}
