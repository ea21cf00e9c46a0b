//go:build long

package test

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/query/api"
	"flowdedup/internal/query/display"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// scrapeTraffic returns the response of the node at index. The client asks for gzip.
func scrapeTraffic(t *testing.T, c *simcluster.Cluster, index int, accept string) (statusCode int, text string) {
	address := "http://" + c.Machines[index].String() + ":4380/metrics/traffic"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	require.NoError(t, err)
	request.Header.Set("Accept", accept)
	response, err := c.Client.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, response.StatusCode == http.StatusOK, response.Uncompressed, "expected gzip")
	return response.StatusCode, string(body)
}

// buildPayment returns a call of 150 ms from the service web to the service pay.
func buildPayment(traceNumber int, hasFailed bool) ptrace.Traces {
	traces := harness.BuildTraces(buildChain(traceNumber, harness.Span{Service: "web", Name: "call"},
		harness.Span{Service: "pay", Name: "say \"hi\\\"\n", IsError: hasFailed})...)
	for _, resource := range traces.ResourceSpans().All() {
		for _, span := range resource.ScopeSpans().At(0).Spans().All() {
			span.SetKind(ptrace.SpanKindServer)
			if span.ParentSpanID().IsEmpty() {
				span.SetKind(ptrace.SpanKindClient)
			}
			span.SetStartTimestamp(1e18)
			span.SetEndTimestamp(1e18 + 150e6)
		}
	}
	return traces
}

func TestTrafficMetricsAreExactOnEveryNode(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		for _, number := range []int{1, 2, 2} {
			postTraces(t, c, buildPayment(number, false))
		}
		postTraces(t, c, buildPayment(3, true))
		time.Sleep(4 * time.Second)
		storeTraces(t, c, buildPayment(1, false))
		const pay = `{service="pay",span_name="say \"hi\\\"\n",span_kind="SPAN_KIND_SERVER",status_code="STATUS_CODE_`
		requireSamples := func(index int) {
			_, text := scrapeTraffic(t, c, index, "")
			require.Subset(t, strings.Split(text, "\n"), []string{
				`traces_spanmetrics_calls_total` + pay + `UNSET"} 2`,
				`traces_spanmetrics_calls_total` + pay + `ERROR"} 1`,
				`traces_spanmetrics_calls_total` + pay + `UNSET",late="true"} 1`,
				`traces_spanmetrics_latency_bucket` + pay + `UNSET",le="0.128"} 0`,
				`traces_spanmetrics_latency_bucket` + pay + `UNSET",le="0.256"} 2`,
				`traces_service_graph_request_total{client="web",server="pay"} 3`,
				`traces_service_graph_request_failed_total{client="web",server="pay"} 1`,
				`traces_service_graph_request_server_seconds_bucket{client="web",server="pay",le="0.2"} 3`,
				`traces_service_graph_request_server_seconds_bucket{client="web",server="pay",le="+Inf"} 3`,
			})
		}
		for index := range 3 {
			c.StopNode(index)
			time.Sleep(10 * time.Second)
			requireSamples((index + 1) % 3)
			c.RestartNode(index)
			c.WaitUntilReady()
		}

		_, text := scrapeTraffic(t, c, 0, "application/openmetrics-text;version=1.0.0,text/plain;version=0.0.4;q=0.5")
		require.True(t, strings.HasSuffix(text, "\n# EOF\n"))
		exemplars := regexp.MustCompile(`le="0\.2(?:56)?"} \d # {traceID="(\w+)"} 0\.15 `).FindAllStringSubmatch(text, -1)
		require.Len(t, exemplars, 4, text)
		for _, exemplar := range exemplars {
			statusCode, body := requestPath(t, c, "/api/v1/traces/"+exemplar[1])
			require.Equal(t, http.StatusOK, statusCode, body)
		}

		c.StopNode(1)
		c.StopNode(2)
		statusCode, _ := scrapeTraffic(t, c, 0, "")
		require.Equal(t, http.StatusServiceUnavailable, statusCode)
	})
}

func TestTrafficIsSummedByServiceAndChangesBecomeSeries(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeTraces(t, c, buildPayment(1, false))
		postTraces(t, c, buildPayment(2, true))
		bucket := storeTraces(t, c, buildPayment(3, true))

		_, text := requestPath(t, c, "/metrics/changes")
		require.Contains(t, text, `flowdedup_changes_flows{list="new"} 1`)
		require.Contains(t, text, `flowdedup_changes_cause_traces{kind="error",service="pay",span_name="say \"hi\\\"\n"} 2`)
		flow := readFlowsByName(c, bucket.Start)["call"]
		require.Equal(t, []uint64{2, 0}, []uint64{flow.ErrorCount, *flow.RootErrorCount})

		traffic := decodePath[api.Traffic](t, c, "/api/v1/traffic", "service", "pay")
		var table strings.Builder
		printer := display.NewPrinter(&table)
		printer.PrintTraffic(&traffic)
		require.NoError(t, printer.Flush())
		for _, row := range []string{
			`3 +2 +150ms +<=256ms +<=256ms +3 +pay`, `0 +0 +- +- +- +3 +web`, `3 +2 +150ms +<=256ms +<=256ms +server +.?say`,
			`3 +2 +150ms +web +pay`,
		} {
			require.Regexp(t, "(?m)^"+row, table.String())
		}
		traffic = decodePath[api.Traffic](t, c, "/api/v1/traffic", "limit", "1")
		require.Equal(t, []int{2, 1, 0}, []int{traffic.ServiceCount, len(traffic.Services), len(traffic.Edges)})

		bucket = storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(4), Name: "failed root", IsError: true})
		require.Equal(t, new(uint64(1)), readFlowsByName(c, bucket.Start)["failed root"].RootErrorCount)
	})
}

func TestTrafficSeriesKeepTheFirst256BytesOfTheirNames(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		long := strings.Repeat("€", 1000)
		traces := harness.BuildTraces(buildChain(1, harness.Span{Service: long, Name: long},
			harness.Span{Service: "cart", Name: "get"})...)
		storeTraces(t, c, traces)
		_, text := scrapeTraffic(t, c, 0, "")
		for _, names := range [][2]string{{long[:255], long[:255]}, {"cart", "get"}} {
			require.Contains(t, text, `calls_total{service="`+names[0]+`",span_name="`+names[1]+`",`)
		}
	})
}
