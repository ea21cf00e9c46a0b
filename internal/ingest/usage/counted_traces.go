package usage

import (
	"slices"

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
	repeatedRun
	lastRequest uint64
}

// countedTraces follows the trace IDs for which one service has been charged quota.RepeatedSpans. A trace has ended
// once an ID that began after its last span is charged too. Concurrent IDs thus add up, but successive ones do not.
type countedTraces struct {
	traces []countedTrace
	// endedSpanCount is the sum of the ended traces' spans that takeEndedSpans has not returned.
	endedSpanCount int
}

func (c *countedTraces) addRun(run repeatedRun, requestNumber uint64) {
	if index := slices.IndexFunc(c.traces, func(trace countedTrace) bool { return trace.id == run.id }); index >= 0 {
		c.traces[index].spanCount += run.spanCount
		c.traces[index].lastRequest = requestNumber
		return
	}
	c.traces = slices.DeleteFunc(c.traces, func(trace countedTrace) bool {
		hasEnded := trace.lastRequest <= run.firstRequest
		if hasEnded {
			c.endedSpanCount += trace.spanCount
		}
		return hasEnded
	})
	if len(c.traces) < maxCountedTraces {
		c.traces = append(c.traces, countedTrace{run, requestNumber})
	}
}

// takeEndedSpans returns half of the remaining amount, because the metadata leader can miss or repeat a report.
func (c *countedTraces) takeEndedSpans() int {
	spanCount := (c.endedSpanCount + 1) / 2
	c.endedSpanCount -= spanCount
	return spanCount
}
