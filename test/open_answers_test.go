//go:build long

package test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

// These tests show the open bugs of reports, traffic metrics and searches.

// checkEqual is an assertion for knownissues.ExpectFailure.
func checkEqual[T comparable](subject string, actual, expected T) error {
	if actual != expected {
		return fmt.Errorf("%s is %v, expected %v", subject, actual, expected)
	}
	return nil
}

// sendInNextBucket sends spans early in the next bucket, and returns their arrival time.
func sendInNextBucket(t *testing.T, c *simcluster.Cluster, spans ...harness.Span) time.Time {
	bucket := time.Duration(decodePath[api.Config](t, c, "/api/v1/config").Bucket)
	time.Sleep(time.Until(time.Now().Truncate(bucket).Add(bucket + bucket/10)))
	return c.SendSpans(spans...)
}

// findSample returns the value of the first traffic series that contains all of parts, or 0.
func findSample(t *testing.T, c *simcluster.Cluster, parts ...string) float64 {
	_, text := scrapeTraffic(t, c, 0, "")
	for line := range strings.Lines(text) {
		if !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(line, part) }) {
			value, err := strconv.ParseFloat(strings.TrimSpace(line[strings.LastIndexByte(line, ' '):]), 64)
			require.NoError(t, err)
			return value
		}
	}
	return 0
}

func TestChangesListsAnOutageThatHasEnded(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		var arrivals []time.Time
		for index, failureCount := range []int{5, 5, 5, 350, 350, 5, 5, 5} {
			var spans []harness.Span
			for number := range 500 {
				id := harness.NewTraceID(500*index + number)
				spans = append(spans, harness.Span{Trace: id, Name: "pay", IsError: number < failureCount})
			}
			arrivals = append(arrivals, sendInNextBucket(t, c, spans...))
			if index == 4 {
				require.Equal(t, 1, readChangesSince(t, c, c.WaitUntilSealed(arrivals[4])[3]).SurgeCount)
			}
		}
		changes := readChangesSince(t, c, c.WaitUntilSealed(arrivals[7])[3])
		knownissues.ExpectFailure(t, checkEqual("the number of surges", changes.SurgeCount, 1))
	})
}

func TestFirstOutageOfASecondDependencyIsAFailure(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		pay, call, failed := harness.Span{Name: "pay"}, harness.Span{Name: "POST"}, harness.Span{Name: "POST", IsError: true}
		fraud := harness.Span{Name: "check fraud"}
		storeSpans(t, c, slices.Concat(buildChain(1, pay, call, fraud, call), buildChain(2, fraud, failed))...)
		changes := readChangesSince(t, c, storeSpans(t, c, buildChain(3, pay, call, fraud, failed)...))
		require.Len(t, changes.Causes, 1)
		knownissues.ExpectFailure(t, checkEqual("the kind of the cause", changes.Causes[0].Kind, "error"))
	})
}

func TestChangesCountsTheTracesThatItLeavesOut(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const timeoutCount = 157
		pay, authorize := harness.Span{Name: "pay"}, harness.Span{Name: "authorize"}
		storeSpans(t, c, buildChain(0, pay, authorize)...)
		var children, roots []harness.Span
		for number := range timeoutCount {
			pay.IsError = true
			spans := buildChain(1+number, pay, authorize)
			roots, children = append(roots, spans[0]), append(children, spans[1])
		}
		arrival := sendInNextBucket(t, c, children...)
		time.Sleep(3 * time.Second)
		buckets := c.WaitUntilSealed(c.SendSpans(roots...))
		require.False(t, buckets[1].Start.After(arrival))
		_, body := requestPath(t, c, "/api/v1/changes", "from", api.FormatTime(buckets[1].Start))
		require.Contains(t, body, `"other_incomplete_count":1`)
		hasCount := strings.Contains(body, fmt.Sprint(":", timeoutCount))
		knownissues.ExpectFailure(t, checkEqual("the presence of the number of timeouts", hasCount, true))
	})
}

func TestDifferenceIsUnchangedByAnErasure(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		call := harness.Span{Name: "POST", Attributes: map[string]any{"http.response.status_code": 200}}
		storeSpans(t, c, buildChain(1, harness.Span{Name: "pay"}, call)...)
		failed := c.ReadRecords(storeSpans(t, c, buildChain(2, harness.Span{Name: "pay", IsError: true}, call)...))["pay"]
		getChange := func() api.SpanChange {
			difference, err := c.Client.GetDifference(t.Context(), failed.Fingerprint, nil)
			require.NoError(t, err)
			return difference.Spans[len(difference.Spans)-1].Change
		}
		require.Equal(t, api.SpanUnchanged, getChange())
		_, err := c.Client.AddErasure(t.Context(), api.ErasureRequest{TraceIDs: failed.TraceIDs})
		require.NoError(t, err)
		knownissues.ExpectFailure(t, checkEqual("the change of the call", getChange(), api.SpanUnchanged))
	})
}

// Prometheus's increase() needs a sample before the first count.
func TestErrorSeriesOfAnOperationStartsAtZero(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeTraces(t, c, buildPayment(1, false))
		postTraces(t, c, buildPayment(2, true))
		const series = `status_code="STATUS_CODE_ERROR"} `
		text := ""
		for attempt := 0; !strings.Contains(text, series); attempt++ {
			require.Less(t, attempt, 60)
			time.Sleep(time.Second)
			_, text = scrapeTraffic(t, c, 0, "")
		}
		knownissues.ExpectFailure(t, checkEqual("the first sample", findSample(t, c, "calls_total", series), 0))
	})
}

func TestTagValuesUseUpNoTrafficSeries(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		const valueCount = 17_000
		var spans []harness.Span
		for number := range valueCount {
			attributes := map[string]any{"error.type": number}
			spans = append(spans, harness.Span{Trace: harness.NewTraceID(number), Name: "pay", Attributes: attributes})
		}
		storeSpans(t, c, spans...)
		count := findSample(t, c, "calls_total", `span_name="pay"`)
		require.Positive(t, count)
		knownissues.ExpectFailure(t, checkEqual("the count of the only operation", count, valueCount))
	})
}

func TestServiceGraphCountsCallsThatOutlastTheWindow(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		postTraces(t, c, buildPayment(1, false))
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), ID: 9, Parent: 1, Name: "early"})
		time.Sleep(4 * time.Second)
		storeTraces(t, c, buildPayment(2, true))
		require.Positive(t, findSample(t, c, "calls_total", `late="true"`))
		_, text := scrapeTraffic(t, c, 0, "")
		hasFailure := slices.ContainsFunc(strings.Split(text, "\n"), func(line string) bool {
			return strings.HasPrefix(line, "traces_service_graph_request_failed_total") && strings.HasSuffix(line, "} 1")
		})
		knownissues.ExpectFailure(t, checkEqual("the presence of the failed call", hasFailure, true))
	})
}

func TestTrafficSeriesSurviveALongStop(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(1), Name: "pay"})
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "pay"})
		c.StopNodes()
		time.Sleep(2 * time.Hour)
		c.StartNodes()
		c.WaitUntilReady()
		time.Sleep(time.Minute)
		storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(3), Name: "pay"})
		count := findSample(t, c, "calls_total", `span_name="pay"`)
		knownissues.ExpectFailure(t, checkEqual("the count of the only operation", count, 3))
	})
}

func TestDependenciesAreNotScaledFromTheNewestBucket(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		traces := ptrace.NewTraces()
		for number := range 100 {
			buildPayment(number, false).ResourceSpans().MoveAndAppendTo(traces.ResourceSpans())
		}
		storeTraces(t, c, traces)
		storeTraces(t, c, buildPayment(100, false))
		type response struct{ Data []struct{ CallCount int } }
		edges := decodePath[response](t, c, "/api/dependencies", "lookback", "3600000").Data
		require.Len(t, edges, 1)
		knownissues.ExpectFailure(t, checkEqual("the number of calls", edges[0].CallCount, 101))
	})
}

func TestSearchNamesTheTopSpanOfATraceWithAnExternalParent(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		id := harness.NewTraceID(1)
		storeSpans(t, c, harness.Span{Trace: id, ID: 2, Parent: 1, Name: "child"},
			harness.Span{Trace: id, Parent: 9, Name: "top"})
		found := decodePath[api.SearchResult](t, c, "/api/v1/search", "q", "{}").Traces
		require.Len(t, found, 1)
		knownissues.ExpectFailure(t, checkEqual("the root", found[0].RootName, "top"))
	})
}

func TestFilterFindsAnAttributeThatTheRoutesAdd(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		record := c.ReadRecords(storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(1), Name: "pay"}))["pay"]
		filter := fmt.Sprintf(`{ resource.flowdedup.fingerprint = "%s" }`, record.Fingerprint)
		statusCode, body := requestPath(t, c, "/api/v1/search", "q", filter)
		isFoundOrRefused := statusCode == http.StatusBadRequest || strings.Contains(body, record.TraceID.String())
		knownissues.ExpectFailure(t, checkEqual("the presence of the trace or an error", isFoundOrRefused, true))
	})
}

func TestJaegerFindsTheOperationThatItShowsUnderANameRule(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		changeIdentityAndWait(t, c, api.ConfigChange{NameRules: []model.NameRule{{Pattern: `\d+`, Replacement: "N"}}})
		storeSpans(t, c, harness.Span{Trace: harness.NewTraceID(1), Name: "GET /users/12"})
		require.Len(t, searchTraces(t, c, "service", "service", "operation", "GET /users/N"), 1)
		found := searchTraces(t, c, "service", "service", "operation", "GET /users/12")
		knownissues.ExpectFailure(t, checkEqual("the number of traces", len(found), 1))
	})
}
