package verify

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"
)

// referenceTraffic has the durations of each series, and the failed calls of each edge.
type referenceTraffic struct {
	durations    map[TrafficLabels][]time.Duration
	failedCounts map[TrafficLabels]int
}

func (r *referenceTraffic) addSpan(labels TrafficLabels, span resolvedSpan) {
	r.durations[labels] = append(r.durations[labels], max(time.Duration(span.EndTimestamp()-span.StartTimestamp()), 0))
}

func (r *referenceTraffic) addTrace(trace *referenceTrace) {
	for _, span := range trace.lateSpans {
		labels := getOperationLabels(span)
		labels.IsLate = true
		r.addSpan(labels, span)
	}
	children := newForest(trace.spans).children
	for _, span := range trace.spans {
		r.addSpan(getOperationLabels(span), span)
		for _, child := range children[span.SpanID()] {
			if (span.Kind() == ptrace.SpanKindClient || span.Kind() == ptrace.SpanKindProducer) &&
				(child.Kind() == ptrace.SpanKindServer || child.Kind() == ptrace.SpanKindConsumer) {
				edge := TrafficLabels{Service: getServiceName(child), Name: getServiceName(span), IsEdge: true}
				r.addSpan(edge, child)
				if span.Status().Code() == ptrace.StatusCodeError || child.Status().Code() == ptrace.StatusCodeError {
					r.failedCounts[edge]++
				}
			}
		}
	}
}

func (r *referenceTraffic) writeSeries(output io.Writer, labels TrafficLabels) {
	text := fmt.Sprintf("service=%q,span_name=%q,span_kind=%q,status_code=%q,late=\"%t\"",
		labels.Service, labels.Name, labels.Kind, labels.Status, labels.IsLate)
	counter, histogram := "traces_spanmetrics_calls_total", "traces_spanmetrics_latency"
	bounds := []float64{.002, .004, .008, .016, .032, .064, .128, .256, .512, 1.024, 2.048, 4.096, 8.192, 16.384}
	if labels.IsEdge {
		text = fmt.Sprintf("client=%q,server=%q", labels.Name, labels.Service)
		counter, histogram = "traces_service_graph_request_total", "traces_service_graph_request_server_seconds"
		bounds = []float64{.1, .2, .4, .8, 1.6, 3.2, 6.4, 12.8}
		fmt.Fprintf(output, "traces_service_graph_request_failed_total{%s} %d\n", text, r.failedCounts[labels])
	}
	var count int
	var sum time.Duration
	for _, bound := range append(bounds, math.Inf(1)) {
		count, sum = 0, 0
		for _, duration := range r.durations[labels] {
			if float64(duration)/1e9 <= bound {
				count, sum = count+1, sum+duration
			}
		}
		fmt.Fprintf(output, "%s_bucket{%s,le=\"%g\"} %d\n", histogram, text, bound, count)
	}
	fmt.Fprintf(output, "%s_sum{%s} %g\n%[1]s_count{%[2]s} %[4]d\n%s{%[2]s} %[4]d\n",
		histogram, text, sum.Seconds(), count, counter)
}

func (s *referenceServer) serveTraffic(writer http.ResponseWriter, _ *http.Request) {
	traffic := &referenceTraffic{map[TrafficLabels][]time.Duration{}, map[TrafficLabels]int{}}
	s.mutex.Lock()
	for _, trace := range s.traces {
		if s.isClosed(trace) {
			traffic.addTrace(trace)
		}
	}
	s.mutex.Unlock()
	if s.editTraffic != nil && len(traffic.durations) > 0 {
		s.editTraffic(traffic)
	}
	for labels := range traffic.durations {
		traffic.writeSeries(writer, labels)
	}
}

// newSeriesDefect returns a defect that applies edit to the durations of one operation or edge.
func newSeriesDefect(isEdge bool, edit func(*referenceTraffic, TrafficLabels, []time.Duration) []time.Duration) defect {
	return defect{editTraffic: func(traffic *referenceTraffic) {
		var first TrafficLabels
		for labels := range traffic.durations {
			if labels.IsEdge == isEdge && !labels.IsLate && (first.Name == "" || labels.String() < first.String()) {
				first = labels
			}
		}
		traffic.durations[first] = edit(traffic, first, traffic.durations[first])
	}}
}

func moveToOverflow(traffic *referenceTraffic, labels TrafficLabels, durations []time.Duration) []time.Duration {
	labels.Name = overflowName
	traffic.durations[labels] = durations
	return nil
}

func TestDetectsTrafficDefects(t *testing.T) {
	type durations = []time.Duration
	removeOne := func(_ *referenceTraffic, _ TrafficLabels, counted durations) durations { return counted[1:] }
	requireDefectsViolate(t, RuleTraffic, map[string]defect{
		"span lost": newSeriesDefect(false, removeOne),
		"call lost": newSeriesDefect(true, removeOne),
		"span counted twice": newSeriesDefect(false, func(_ *referenceTraffic, _ TrafficLabels, counted durations) durations {
			return append(counted, counted[0])
		}),
		"wrong bin": newSeriesDefect(false, func(_ *referenceTraffic, _ TrafficLabels, counted durations) durations {
			return append(counted[1:], 2*counted[0]+2*time.Millisecond)
		}),
		"call marked failed": newSeriesDefect(true, func(r *referenceTraffic, l TrafficLabels, counted durations) durations {
			r.failedCounts[l]++
			return counted
		}),
		"span twice in overflow": newSeriesDefect(false, func(r *referenceTraffic, l TrafficLabels, d durations) durations {
			return moveToOverflow(r, l, append(d, d[0]))
		}),
	})
}

func TestAcceptsOverflowWithExactTotals(t *testing.T) {
	t.Parallel()
	s := newScenario(1)
	s.server.defect, s.load.Duration = newSeriesDefect(false, moveToOverflow), 5*time.Second
	report := s.runAndMerge(t)
	require.NoError(t, report.GetError())
	require.Positive(t, report.OverflowCount)
}
