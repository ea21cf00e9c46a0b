package usage

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/platform/model"
)

// maxCountedTraces bounds the IDs of countedTraces. The spans of further ones never count as quota.EndedSpans.
const maxCountedTraces = 64

// repeatedRun is a number of quota.RepeatedSpans of one trace ID.
type repeatedRun struct {
	id model.TraceID
	// firstRequest is the Meter.requestNumber from which id has been followed.
	firstRequest uint64
	spanCount    int
}

type countedTrace struct {
	// The spanCount of repeatedRun is the amount that the next end of the trace subtracts.
	repeatedRun
	lastRequest uint64
	// excess is the number of spans beyond quota.MaxOneTraceRate, as of chargedAt.
	excess    float64
	chargedAt time.Time
	// hasEnded is true after the first end. lateSpanCount counts the spans since then.
	hasEnded      bool
	lateSpanCount int
}

// hasResumed reports whether t has more spans after its end than retries explain. Such a trace does not end again.
func (t *countedTrace) hasResumed() bool { return t.lateSpanCount > maxUsualTraceSpans }

// countedTraces follows the trace IDs for which one service has been charged quota.RepeatedSpans. A trace has ended
// once it is idle, or once another ID is first charged if it had no span in the second half of that ID's requests.
// Concurrent IDs thus add up, but successive ones do not. An ID that has resumed is charged its excess again.
type countedTraces struct {
	traces []countedTrace
	// endedSpanCount is the balance of ended minus resumed spans that takeCorrections has not returned.
	endedSpanCount int
}

func (c *countedTraces) addRun(run repeatedRun, requestNumber uint64) {
	index := slices.IndexFunc(c.traces, func(trace countedTrace) bool { return trace.id == run.id })
	if index < 0 {
		c.endPrecedingTraces((run.firstRequest + requestNumber) / 2)
		if len(c.traces) == maxCountedTraces {
			return
		}
		index, c.traces = len(c.traces), append(c.traces, countedTrace{repeatedRun: repeatedRun{id: run.id}})
	}
	trace, now := &c.traces[index], time.Now()
	trace.excess = max(trace.excess-quota.MaxOneTraceRate*now.Sub(trace.chargedAt).Seconds(), 0)
	if trace.hasEnded {
		trace.lateSpanCount += run.spanCount
	}
	if resumedCount := int(trace.excess) - trace.spanCount; resumedCount > 0 && trace.hasResumed() {
		c.endedSpanCount -= resumedCount
		trace.spanCount += resumedCount
	}
	trace.spanCount += run.spanCount
	trace.excess += float64(run.spanCount)
	trace.lastRequest, trace.chargedAt = requestNumber, now
}

// endPrecedingTraces ends the traces without a span after lastRequest. If traces is full, it deletes the oldest.
func (c *countedTraces) endPrecedingTraces(lastRequest uint64) {
	oldestIndex := -1
	for index := range c.traces {
		if trace := &c.traces[index]; trace.lastRequest <= lastRequest {
			c.endTrace(trace)
			if oldestIndex < 0 || trace.lastRequest < c.traces[oldestIndex].lastRequest {
				oldestIndex = index
			}
		}
	}
	if len(c.traces) == maxCountedTraces && oldestIndex >= 0 {
		c.traces = slices.Delete(c.traces, oldestIndex, oldestIndex+1)
	}
}

// endIdleTraces ends the traces without a span in the last maxUsualTraceTime, whose successors can go to other nodes.
func (c *countedTraces) endIdleTraces(now time.Time) {
	for index := range c.traces {
		if now.Sub(c.traces[index].chargedAt) > maxUsualTraceTime {
			c.endTrace(&c.traces[index])
		}
	}
}

func (c *countedTraces) endTrace(trace *countedTrace) {
	if !trace.hasResumed() {
		c.endedSpanCount += trace.spanCount
		trace.spanCount, trace.hasEnded = 0, true
	}
}

// takeCorrections returns half of the remaining amount, because the metadata leader can miss or repeat a report.
func (c *countedTraces) takeCorrections() (endedSpans, resumedSpans float64) {
	spanCount := c.endedSpanCount - c.endedSpanCount/2
	c.endedSpanCount -= spanCount
	return float64(max(spanCount, 0)), float64(max(-spanCount, 0))
}
