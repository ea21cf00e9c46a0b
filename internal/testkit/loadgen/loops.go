package loadgen

import (
	"math/bits"
	"time"
)

// Loops lists the span indexes of a flow that stand for several spans. Those are siblings without children, which are
// sent together and differ only in their IDs, times and random values.
type Loops []loop

type loop struct{ spanIndex, repeatCount uint8 }

// CountSpans returns the number of spans that spans stands for.
func (l Loops) CountSpans(spans SpanSet) int {
	count := bits.OnesCount64(uint64(spans))
	for _, current := range l {
		count += int(spans>>current.spanIndex&1) * int(current.repeatCount)
	}
	return count
}

// GetLoops returns the loops of a trace whose fragments have the given Flow.
func (w *Workload) GetLoops(flow int32) Loops { return w.catalog.flows[flow].loops }

// ListSpanIndexes returns the index in a SpanSet of each span that EncodeTrace returns for a trace of flow.
func (w *Workload) ListSpanIndexes(flow int32) []int {
	var indexes []int
	for index, span := range w.catalog.flows[flow].spans {
		for range 1 + int(span.repeatCount) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (f *flow) countSpans() int { return f.loops.CountSpans(1<<len(f.spans) - 1) }

// getIterationTimes returns the times of one span of s, all of which run in sequence from start to end.
func (s *flowSpan) getIterationTimes(iteration int, spanID, start, end uint64) (first, last uint64) {
	if s.repeatCount == 0 {
		return start, end
	}
	step := (end - start) / (1 + uint64(s.repeatCount))
	first = start + uint64(iteration)*step + spanID>>32%(1+step/8)
	return first, first + step/2 + spanID%(1+step/4)
}

// AppendSpanDurations appends the duration of each span that EncodeTrace returns for trace, which is one of flow. A
// span that ends before its start has 0.
func (w *Workload) AppendSpanDurations(durations []time.Duration, trace TraceNumber, flow int32) []time.Duration {
	key, traceFlow := w.getTraceKey(trace), &w.catalog.flows[flow]
	nanoseconds := w.getTraceNanoseconds(key, traceFlow)
	for index := range traceFlow.spans {
		span := &traceFlow.spans[index]
		start, end := span.getOffsets(nanoseconds)
		for iteration := range 1 + int(span.repeatCount) {
			spanID := deriveSpanID(key, index+iteration*maxTraceSpans)
			first, last := span.getIterationTimes(iteration, spanID, start, end)
			durations = append(durations, time.Duration(max(first, last)-first))
		}
	}
	return durations
}
