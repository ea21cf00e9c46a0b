package assembly

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/fingerprint"
	"flowdedup/internal/model"
	"flowdedup/internal/stream"
	"flowdedup/internal/summary"
)

// indexedRun locates a run in an epoch's slices.
type indexedRun struct {
	hash          uint64
	slice, offset uint32
	arrivalOffset uint16
	subtable      uint8
}

// groupedTrace is a trace of a closing cohort. firstRun and lastRun index workspace.chainedRuns.
type groupedTrace struct {
	id                model.TraceID
	startOffset       uint32
	firstRun, lastRun int32
}

// chainedRun is an element of a trace's list of runs. next is -1 at the end.
type chainedRun struct {
	address runAddress
	next    int32
}

// workspace holds the buffers that one goroutine reuses for any engine, so that they stay in the
// processor's cache.
type workspace struct {
	unsortedRuns, sortedRuns []indexedRun
	// prefetched receives the results of activityTable.prefetch.
	prefetched uint64
	slots      []tableSlot

	traces      []groupedTrace
	chainedRuns []chainedRun
	// traceSlots is an open-addressing table of indexes into traces, plus one.
	traceSlots []int32

	// The content of one trace.
	spans       []summary.Span
	positions   []model.Position
	linkTargets []model.TraceID

	hasher    fingerprint.Hasher
	payload   []byte
	decisions []decision
}

// resize returns a slice of the given length with arbitrary content, in buffer if it fits.
func resize[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}

func (r *indexedRun) getKey() tableKey { return tableKey{hash: r.hash, subtable: r.subtable} }

// sortRuns returns the runs of one epoch ordered by arrival, then by slice, then by offset.
func (w *workspace) sortRuns(sources []stream.Slice, layout summary.Layout, seed uint64) []indexedRun {
	runs := w.unsortedRuns[:0]
	for index, source := range sources {
		for offset := 0; offset < len(source.Runs); {
			run := summary.Run(source.Runs[offset:])
			id := run.GetTraceID()
			key := getTableKey(&id, seed)
			runs = append(runs, indexedRun{})
			added := &runs[len(runs)-1]
			added.hash, added.subtable = key.hash, key.subtable
			added.slice, added.offset, added.arrivalOffset = uint32(index), uint32(offset), uint16(run.GetArrivalOffset())
			offset += run.GetSize(layout)
		}
	}
	w.unsortedRuns = runs
	if len(sources) == 1 {
		return runs
	}
	var offsets [1 << startOffsetBits]int32
	for index := range runs {
		offsets[runs[index].arrivalOffset]++
	}
	convertCountsToOffsets(offsets[:])
	w.sortedRuns = resize(w.sortedRuns, len(runs))
	for index := range runs {
		offset := &offsets[runs[index].arrivalOffset]
		w.sortedRuns[*offset] = runs[index]
		*offset++
	}
	return w.sortedRuns
}

// convertCountsToOffsets replaces each element of counts with the sum of the elements before it.
func convertCountsToOffsets(counts []int32) {
	total := int32(0)
	for index, count := range counts {
		counts[index] = total
		total += count
	}
}

// groupTraces returns the traces of source in the order in which they opened.
func (w *workspace) groupTraces(source *cohort, seed uint64) []groupedTrace {
	maxRunCount := source.size / (storedHeaderSize + len(model.TraceID{}))
	slots := resize(w.traceSlots, 1<<bits.Len(uint(maxRunCount)))
	clear(slots)
	traces, runs := w.traces[:0], w.chainedRuns[:0]
	for address, run := range source.iterateRuns() {
		id, startOffset, runIndex := run.getTraceID(), run.getStartOffset(), int32(len(runs))
		runs = append(runs, chainedRun{address: address, next: -1})
		for hash := xxh3.HashSeed(id[:], seed); ; hash++ {
			slot := &slots[hash&uint64(len(slots)-1)]
			if *slot == 0 {
				traces = append(traces, groupedTrace{})
				added := &traces[len(traces)-1]
				added.id, added.startOffset, added.firstRun, added.lastRun = *id, startOffset, runIndex, runIndex
				*slot = int32(len(traces))
				break
			}
			if trace := &traces[*slot-1]; trace.id == *id && trace.startOffset == startOffset {
				runs[trace.lastRun].next, trace.lastRun = runIndex, runIndex
				break
			}
		}
	}
	w.traces, w.chainedRuns, w.traceSlots = traces, runs, slots
	return traces
}

// loadTrace fills spans, positions and linkTargets with the content of a trace from groupTraces.
// The epochs of the positions are relative to that of source.
func (w *workspace) loadTrace(source *cohort, trace *groupedTrace) {
	w.spans, w.positions, w.linkTargets = w.spans[:0], w.positions[:0], w.linkTargets[:0]
	for index := trace.firstRun; index >= 0; index = w.chainedRuns[index].next {
		run := source.getRun(w.chainedRuns[index].address)
		spanCount, start := run.getSpanCount(), len(w.spans)
		if spanCount == 0 {
			w.linkTargets = append(w.linkTargets, *run.getLinkTarget())
			continue
		}
		// The runs of one request are consecutive.
		if position := run.getRelativePosition(); start == 0 || w.positions[len(w.positions)-1] != position {
			w.positions = append(w.positions, position)
		}
		w.spans = slices.Grow(w.spans, spanCount)[:start+spanCount]
		run.decodeSpans(w.spans[start:])
	}
	if len(w.linkTargets) > 1 {
		slices.SortFunc(w.linkTargets, compareTraceIDs)
		w.linkTargets = slices.Compact(w.linkTargets)
	}
}

// addDecision appends the decision for the loaded trace to decisions.
func (w *workspace) addDecision(id *model.TraceID, start model.Time, shape *fingerprint.Shape) {
	w.decisions = append(w.decisions, decision{})
	added := &w.decisions[len(w.decisions)-1]
	added.trace.ID, added.trace.Start = *id, start
	added.fingerprint, added.isComplete = shape.Fingerprint, shape.IsComplete
	var errorCount, rootCount int
	var longestRootNanos uint64
	for index := range w.spans {
		span := &w.spans[index]
		errorCount += convertToInt(span.HasError)
		rootCount += convertToInt(span.ParentID == 0)
		longestRootNanos = max(longestRootNanos, span.DurationNanos)
	}
	added.hasError, added.hasRoot = errorCount > 0, rootCount > 0
	added.duration = model.GetBinIndex(time.Duration(min(longestRootNanos, math.MaxInt64)))
}

func compareTraceIDs(a, b model.TraceID) int { return bytes.Compare(a[:], b[:]) }
