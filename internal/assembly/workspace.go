package assembly

import (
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

const (
	cacheLineSize = 64
	// prefetchBatchSize is the number of runs whose cache misses overlap.
	prefetchBatchSize = 64
)

// indexedRun locates a run in an epoch's slices.
type indexedRun struct {
	hash          uint64
	slice, offset uint32
	arrivalOffset uint16
	subtable      uint8
}

// groupedTrace is a trace of a closing cohort. Its runs are workspace.groupedRuns[firstRun:endRun].
type groupedTrace struct {
	id               model.TraceID
	startOffset      uint32
	firstRun, endRun int32
}

// assignedRun is a run of a closing cohort with the index of its trace.
type assignedRun struct {
	address runAddress
	trace   int32
}

// workspace holds the buffers that one goroutine reuses for any engine, so that they stay in the
// processor's cache.
type workspace struct {
	unsortedRuns, sortedRuns []indexedRun
	// prefetched receives the results of the prefetch functions, so that the compiler keeps their loads.
	prefetched uint64
	slots      []tableSlot

	traces       []groupedTrace
	assignedRuns []assignedRun
	groupedRuns  []runAddress
	// prefetchedRunCount is the length of the part of groupedRuns that has been prefetched.
	prefetchedRunCount int32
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

// resizeBuffer returns a slice of the given length with arbitrary content, in buffer if it fits.
func resizeBuffer[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}

// prefetchBytes reads each cache line of data. Parsing alone waits for one line after the other,
// because each run's address depends on the run before it.
func prefetchBytes(data []byte) (sum uint64) {
	for offset := 0; offset < len(data); offset += cacheLineSize {
		sum += uint64(data[offset])
	}
	return sum
}

// prefetchRun reads the first two cache lines of the run at the start of data.
func prefetchRun(data []byte) uint64 {
	return uint64(data[0]) + uint64(data[min(cacheLineSize, len(data)-1)])
}

func (r *indexedRun) getKey() tableKey { return tableKey{hash: r.hash, subtable: r.subtable} }

// sortRuns returns the runs of one epoch ordered by arrival, then by slice, then by offset.
func (w *workspace) sortRuns(sources []stream.Slice, layout summary.Layout, seed uint64) []indexedRun {
	runs := w.unsortedRuns[:0]
	for index, source := range sources {
		w.prefetched += prefetchBytes(source.Runs)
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
	w.sortedRuns = resizeBuffer(w.sortedRuns, len(runs))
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
	w.traceSlots = resizeBuffer(w.traceSlots, 1<<bits.Len(uint(source.runCount+source.runCount/4)))
	clear(w.traceSlots)
	w.traces, w.assignedRuns = w.traces[:0], w.assignedRuns[:0]
	for index, chunk := range source.chunks {
		w.prefetched += prefetchBytes(chunk)
		for offset, run := range iterateStoredRuns(chunk) {
			trace := w.findOrAddTrace(run, seed)
			w.traces[trace].endRun++
			address := runAddress{chunk: uint32(index), offset: uint32(offset)}
			w.assignedRuns = append(w.assignedRuns, assignedRun{address: address, trace: trace})
		}
	}
	// This is a counting sort. endRun holds the number of runs at first.
	firstRun := int32(0)
	for index := range w.traces {
		trace := &w.traces[index]
		trace.firstRun, trace.endRun, firstRun = firstRun, firstRun, firstRun+trace.endRun
	}
	w.groupedRuns, w.prefetchedRunCount = resizeBuffer(w.groupedRuns, source.runCount), 0
	for _, run := range w.assignedRuns {
		end := &w.traces[run.trace].endRun
		w.groupedRuns[*end] = run.address
		*end++
	}
	return w.traces
}

// findOrAddTrace returns the index in traces of the trace of run.
func (w *workspace) findOrAddTrace(run storedRun, seed uint64) int32 {
	id, startOffset := run.getTraceID(), run.getStartOffset()
	for hash := xxh3.HashSeed(id[:], seed); ; hash++ {
		slot := &w.traceSlots[hash&uint64(len(w.traceSlots)-1)]
		if *slot == 0 {
			w.traces = append(w.traces, groupedTrace{})
			*slot = int32(len(w.traces))
			w.traces[*slot-1].id, w.traces[*slot-1].startOffset = *id, startOffset
			return *slot - 1
		}
		if trace := &w.traces[*slot-1]; trace.id == *id && trace.startOffset == startOffset {
			return *slot - 1
		}
	}
}

// prefetchGroupedRuns prefetches the next batch of groupedRuns.
func (w *workspace) prefetchGroupedRuns(source *cohort) (sum uint64) {
	remaining := w.groupedRuns[w.prefetchedRunCount:]
	w.prefetchedRunCount += prefetchBatchSize
	for _, address := range remaining[:min(len(remaining), prefetchBatchSize)] {
		sum += prefetchRun(source.getRun(address))
	}
	return sum
}

// loadTrace fills spans, positions and linkTargets with the content of a trace from groupTraces.
// The epochs of the positions are relative to that of source.
func (w *workspace) loadTrace(source *cohort, trace *groupedTrace) {
	w.spans, w.positions, w.linkTargets = w.spans[:0], w.positions[:0], w.linkTargets[:0]
	for w.prefetchedRunCount < trace.endRun {
		w.prefetched += w.prefetchGroupedRuns(source)
	}
	for _, address := range w.groupedRuns[trace.firstRun:trace.endRun] {
		run := source.getRun(address)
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
		slices.SortFunc(w.linkTargets, model.TraceID.Compare)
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
