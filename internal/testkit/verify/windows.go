package verify

import (
	"cmp"
	"math"
	"slices"

	"flowdedup/internal/testkit/loadgen"
)

// rootSpan is the span that carries a trace's links.
const rootSpan loadgen.SpanSet = 1

// timing holds the cluster's settings in milliseconds.
type timing struct{ window, lookback, bucket int64 }

func (t timing) getBucketStart(timeMs int64) int64 { return timeMs - timeMs%t.bucket }

// getReopenGap returns the shortest time without arrivals after which a trace ID opens a new window.
func (t timing) getReopenGap() int64 { return t.window + t.lookback }

// Range is an inclusive range of counts or of Unix milliseconds.
type Range struct {
	Min int64 `json:"min"`
	Max int64 `json:"max"`
}

func (r Range) containsValue(value int64) bool { return r.Min <= value && value <= r.Max }

func (r Range) addRange(other Range) Range { return Range{r.Min + other.Min, r.Max + other.Max} }

// delivery is the spans of one trace in one attempt. If it is not acknowledged, it may not have been saved at all.
type delivery struct {
	spans          loadgen.SpanSet
	arrival        Range // a single value if isAcknowledged
	isAcknowledged bool
	// errorSpans is the subset of spans whose status code is ERROR.
	errorSpans loadgen.SpanSet
	// isSpooled is true for a delivery without an arrival time that must be saved nevertheless.
	isSpooled bool
	loops     loadgen.Loops
	// replayRepeatCount is the number of further times that an agent may have replayed the spans.
	replayRepeatCount int64
}

func (d delivery) countSpans(spans loadgen.SpanSet) int64 { return int64(d.loops.CountSpans(spans)) }

// window is the possible sets of in-window spans for some opening times, which are all in one bucket.
type window struct {
	opening Range
	// Each set is the union of spans and any of optional.
	spans    loadgen.SpanSet
	optional []loadgen.SpanSet
}

// getMaxSpans returns the largest possible set.
func (w window) getMaxSpans() loadgen.SpanSet { return w.getSpansWithin(math.MaxUint64) }

// getSpansWithin returns the union of spans and those of optional that are subsets of allowed.
func (w window) getSpansWithin(allowed loadgen.SpanSet) loadgen.SpanSet {
	spans := w.spans
	for _, added := range w.optional {
		if added&^allowed == 0 {
			spans |= added
		}
	}
	return spans
}

func (w window) canHaveSpans(spans loadgen.SpanSet) bool { return w.getSpansWithin(spans) == spans }

// outcome is everything that a correct server can make of the deliveries of one trace ID.
type outcome struct {
	// windows lists every possible window in ascending order of opening time.
	windows []window
	// certainCount is the length of the prefix of windows whose bucket and spans occur in every possible execution.
	certainCount int
	// firstOpening bounds the opening of the first window. It is defined if windowCount.Min is positive.
	firstOpening Range
	windowCount  Range
	lateSpans    Range
	lateErrors   Range
	// deliveredSpans is the spans that were saved or may have been saved.
	deliveredSpans loadgen.SpanSet
}

// computeOutcome applies the window rules of docs/assembly.md to deliveries, which it sorts. The result's windows
// reuse the memory of buffer.
func (t timing) computeOutcome(deliveries []delivery, buffer []window) (result outcome) {
	slices.SortFunc(deliveries, func(a, b delivery) int { return cmp.Compare(a.arrival.Min, b.arrival.Min) })
	if slices.ContainsFunc(deliveries, func(d delivery) bool { return !d.isAcknowledged }) {
		result = t.computeUncertainOutcome(deliveries, buffer[:0])
	} else {
		result = t.computeExactOutcome(deliveries, buffer[:0])
	}
	for _, current := range deliveries {
		result.deliveredSpans |= current.spans
	}
	return result
}

// computeExactOutcome handles sorted deliveries that are all acknowledged.
func (t timing) computeExactOutcome(deliveries []delivery, windows []window) outcome {
	var lateSpans, lateErrors int64
	for index, current := range deliveries {
		arrival := current.arrival.Min
		if index == 0 || arrival-deliveries[index-1].arrival.Min >= t.getReopenGap() {
			windows = append(windows, window{opening: current.arrival})
		}
		if last := &windows[len(windows)-1]; arrival < last.opening.Min+t.window {
			last.spans |= current.spans
		} else {
			lateSpans += current.countSpans(current.spans)
			lateErrors += current.countSpans(current.errorSpans)
		}
	}
	count := int64(len(windows))
	result := outcome{
		windows: windows, certainCount: len(windows),
		windowCount: Range{count, count}, lateSpans: Range{lateSpans, lateSpans}, lateErrors: Range{lateErrors, lateErrors},
	}
	if count > 0 {
		result.firstOpening = windows[0].opening
	}
	return result
}

// computeUncertainOutcome handles sorted deliveries of which at least one is not acknowledged.
func (t timing) computeUncertainOutcome(deliveries []delivery, windows []window) outcome {
	breakpoints := t.listBreakpoints(deliveries)
	for index, opening := range breakpoints[:len(breakpoints)-1] {
		windows = t.appendPossibleWindows(windows, deliveries, Range{opening, breakpoints[index+1] - 1})
	}
	earliest, latest := windows[0].opening.Min, windows[len(windows)-1].opening.Max
	acknowledged := slices.DeleteFunc(slices.Clone(deliveries), func(d delivery) bool { return !d.isAcknowledged })
	// Each delivery that is not acknowledged adds at most one window.
	maxWindowCount := t.computeExactOutcome(acknowledged, nil).windowCount.Max + int64(len(deliveries)-len(acknowledged))
	for _, current := range deliveries {
		maxWindowCount += current.replayRepeatCount
	}
	result := outcome{windows: windows}
	result.windowCount.Max = min(maxWindowCount, t.getMaxWindowCount(Range{earliest, latest}))
	for _, current := range deliveries {
		if current.arrival.Max >= earliest+t.window {
			result.lateSpans.Max += (1 + current.replayRepeatCount) * current.countSpans(current.spans)
			result.lateErrors.Max += (1 + current.replayRepeatCount) * current.countSpans(current.errorSpans)
		}
		if current.isAcknowledged && !t.mayBeInWindow(current, windows) {
			result.lateSpans.Min += current.countSpans(current.spans)
			result.lateErrors.Min += current.countSpans(current.errorSpans)
		}
	}
	if len(acknowledged) > 0 {
		result.windowCount.Min = 1
		result.firstOpening = Range{earliest, acknowledged[0].arrival.Min}
		if !result.hasFirstWindow(func(w window) bool {
			return w.spans != windows[0].spans || w.getMaxSpans() != w.spans ||
				t.getBucketStart(w.opening.Min) != t.getBucketStart(earliest)
		}) {
			result.certainCount = 1
		}
	} else if index := slices.IndexFunc(deliveries, func(d delivery) bool { return d.isSpooled }); index >= 0 {
		result.windowCount.Min, result.firstOpening = 1, Range{earliest, deliveries[index].arrival.Max}
	}
	return result
}

// mayBeInWindow reports whether one of windows can have the acknowledged delivery d.
func (t timing) mayBeInWindow(d delivery, windows []window) bool {
	return slices.ContainsFunc(windows, func(w window) bool {
		return Range{w.opening.Min, w.opening.Max + t.window - 1}.containsValue(d.arrival.Min)
	})
}

// getMaxWindowCount returns the number of windows of one trace ID that can open in openings.
func (t timing) getMaxWindowCount(openings Range) int64 {
	return 1 + (openings.Max-openings.Min)/t.getReopenGap()
}

// hasFirstWindow reports whether a candidate for the first window satisfies predicate.
func (o *outcome) hasFirstWindow(predicate func(window) bool) bool {
	return slices.ContainsFunc(o.windows, func(w window) bool {
		return w.opening.Min <= o.firstOpening.Max && predicate(w)
	})
}

// listBreakpoints returns sorted times between which neither the possible spans nor the bucket change.
func (t timing) listBreakpoints(deliveries []delivery) []int64 {
	var breakpoints []int64
	latest := int64(math.MinInt64)
	for _, current := range deliveries {
		arrival := current.arrival
		breakpoints = append(breakpoints, arrival.Min-t.window+1, arrival.Min, arrival.Max+1, arrival.Min+t.getReopenGap())
		latest = max(latest, arrival.Max)
	}
	for start := t.getBucketStart(deliveries[0].arrival.Min) + t.bucket; start <= latest; start += t.bucket {
		breakpoints = append(breakpoints, start)
	}
	slices.Sort(breakpoints)
	return slices.Compact(breakpoints)
}

// appendPossibleWindows appends a window for each delivery that can open one in openings, which has no breakpoint.
func (t timing) appendPossibleWindows(windows []window, deliveries []delivery, openings Range) []window {
	opening := openings.Min
	var required loadgen.SpanSet
	var openers, optional []loadgen.SpanSet
	for _, current := range deliveries {
		if gap := opening - current.arrival.Min; current.isAcknowledged && gap > 0 && gap < t.getReopenGap() {
			return windows
		}
		if current.arrival.containsValue(opening) {
			openers = append(openers, current.spans)
		}
		switch {
		case current.arrival.Max < opening || current.arrival.Min >= opening+t.window:
		case current.isAcknowledged:
			required |= current.spans
		default:
			optional = append(optional, current.spans)
		}
	}
	for index := range openers {
		openers[index] |= required
	}
	slices.Sort(openers)
	slices.Sort(optional)
	optional = slices.Compact(optional)
	for _, spans := range slices.Compact(openers) {
		windows = append(windows, window{opening: openings, spans: spans, optional: optional})
	}
	return windows
}
