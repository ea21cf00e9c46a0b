package verify

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// maxSeriesNameSize is the number of bytes of a span name that a series keeps.
const maxSeriesNameSize = 256

// ExpectedSeries bounds the increase of the samples of one operation or edge.
type ExpectedSeries struct {
	_      struct{} `cbor:",toarray"`
	Labels TrafficLabels
	// Min counts what is certain, and Extra what depends on an unknown outcome. Both omit the sums of their bins.
	Min, Extra TrafficCounts
}

// addCall is safe for concurrent use.
func (s *ExpectedSeries) addCall(count Range, duration time.Duration, hasFailed bool) {
	add := func(counts *TrafficCounts, count int64) {
		if count == 0 {
			return
		}
		atomic.AddInt64(&counts[s.Labels.findBin(duration)], count)
		atomic.AddInt64(&counts[microsecondsIndex], count*duration.Microseconds())
		if hasFailed {
			atomic.AddInt64(&counts[failedIndex], count)
		}
	}
	add(&s.Min, count.Min)
	add(&s.Extra, count.Max-count.Min)
}

// plannedSpan has the series in which one span of a flow counts.
type plannedSpan struct {
	// edge is nil unless the span is called. It counts if a window has edgeSpans, the span and its parent.
	operation, edge *ExpectedSeries
	set, edgeSpans  loadgen.SpanSet
	hasFailedEdge   bool
}

// trafficModel has the expected traffic of a run. It is safe for concurrent use.
type trafficModel struct {
	plans  sync.Map // from flow to []plannedSpan
	mutex  sync.Mutex
	series map[TrafficLabels]*ExpectedSeries
}

func (m *trafficModel) getSeries(labels TrafficLabels) *ExpectedSeries {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.series[labels] == nil {
		m.series[labels] = &ExpectedSeries{Labels: labels}
	}
	return m.series[labels]
}

func getServiceName(span resolvedSpan) string {
	if name, exists := span.resource.Resource().Attributes().Get("service.name"); exists {
		return name.AsString()
	}
	return "unknown_service"
}

func getOperationLabels(span resolvedSpan) TrafficLabels {
	return TrafficLabels{
		Service: getServiceName(span), Name: strings.ToValidUTF8(span.Name()[:min(len(span.Name()), maxSeriesNameSize)], ""),
		Kind:   "SPAN_KIND_" + strings.ToUpper(span.Kind().String()),
		Status: "STATUS_CODE_" + strings.ToUpper(span.Status().Code().String()),
	}
}

// planSpans returns an element for each of spans, which are those of one trace.
func (m *trafficModel) planSpans(spans []resolvedSpan) []plannedSpan {
	clients := map[pcommon.SpanID]resolvedSpan{}
	for _, span := range spans {
		if span.Kind() == ptrace.SpanKindClient || span.Kind() == ptrace.SpanKindProducer {
			clients[span.SpanID()] = span
		}
	}
	plan := make([]plannedSpan, len(spans))
	for index, span := range spans {
		plan[index] = plannedSpan{operation: m.getSeries(getOperationLabels(span)), set: span.set}
		client, isCalled := clients[span.ParentSpanID()]
		if isCalled && (span.Kind() == ptrace.SpanKindServer || span.Kind() == ptrace.SpanKindConsumer) {
			plan[index].edge = m.getSeries(
				TrafficLabels{Service: getServiceName(span), Name: getServiceName(client), IsEdge: true})
			plan[index].edgeSpans = span.set | client.set
			plan[index].hasFailedEdge = span.Status().Code() == ptrace.StatusCodeError ||
				client.Status().Code() == ptrace.StatusCodeError
		}
	}
	return plan
}

func (r *replay) getTrafficPlan(trace loadgen.TraceNumber, flow int32) []plannedSpan {
	if r.workload.IsOnceOnly(trace) {
		return r.traffic.planSpans(regenerateSpans(r.workload, trace))
	}
	plan, isCached := r.traffic.plans.Load(flow)
	if !isCached {
		plan = r.traffic.planSpans(regenerateSpans(r.workload, trace))
		r.traffic.plans.Store(flow, plan)
	}
	return plan.([]plannedSpan)
}

// countTraffic adds one trace ID's contribution to the bounds of the traffic.
func (r *replay) countTraffic(trace loadgen.TraceNumber, pending *pendingTrace, result *outcome) {
	plan := r.getTrafficPlan(trace, pending.flow)
	r.durations = r.workload.AppendSpanDurations(r.durations[:0], trace, pending.flow)
	isExact := !slices.ContainsFunc(pending.deliveries, func(d delivery) bool { return !d.isAcknowledged })
	if isExact {
		for _, certain := range result.windows {
			r.countWindowTraffic(plan, certain.spans, Range{1, 1})
		}
	} else {
		// The first window has at least the spans that all its candidates have.
		common := result.deliveredSpans
		for _, possible := range result.windows {
			if possible.opening.Min <= result.firstOpening.Max {
				common &= possible.spans
			}
		}
		r.countWindowTraffic(plan, common, Range{result.windowCount.Min, 0})
		r.countWindowTraffic(plan, uniteSpans(result.windows), Range{0, result.windowCount.Max})
	}
	if result.lateSpans.Max > 0 {
		r.countLateTraffic(plan, pending.deliveries, result.windows, isExact)
	}
}

func (r *replay) countWindowTraffic(plan []plannedSpan, spans loadgen.SpanSet, count Range) {
	for index, span := range plan {
		if spans&span.set != 0 {
			span.operation.addCall(count, r.durations[index], false)
		}
		if span.edge != nil && spans&span.edgeSpans == span.edgeSpans {
			span.edge.addCall(count, r.durations[index], span.hasFailedEdge)
		}
	}
}

func (r *replay) countLateTraffic(plan []plannedSpan, deliveries []delivery, windows []window, isExact bool) {
	for _, current := range deliveries {
		var count Range
		if current.isAcknowledged && !r.timing.mayBeInWindow(current, windows) {
			count = Range{1, 1}
		} else if !isExact && current.arrival.Max >= windows[0].opening.Min+r.timing.window {
			count.Max = 1 + current.replayRepeatCount
		}
		if r.config.HasFaults {
			count.Max *= 2 // A request counts twice if a node fails while logging it.
		}
		for index, span := range plan {
			if count.Max > 0 && current.spans&span.set != 0 {
				labels := span.operation.Labels
				labels.IsLate = true
				r.traffic.getSeries(labels).addCall(count, r.durations[index], false)
			}
		}
	}
}
