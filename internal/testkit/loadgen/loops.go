package loadgen

import "math/bits"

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
