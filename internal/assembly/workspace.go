package assembly

import (
	"math/bits"
	"slices"
	"time"

	"flowdedup/internal/assembly/fingerprint"
	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
	"flowdedup/internal/stream"
)

// slicePrefetchSize is the part of a slice that is read before the processor's own prefetcher starts.
const slicePrefetchSize = 4096

// indexedRun locates a run in an epoch's slices.
type indexedRun struct {
	hash          uint64
	slice, offset uint32
	arrivalOffset uint16
	tag           uint8
	kind          summary.Kind
	spanCount     uint8
	// If isInWindow, the run's window opened at startOffset in the epoch of engine.cohorts[cohort].
	isInWindow  bool
	startOffset uint16
	cohort      uint32
	// isRepeated is set by markRepeatedRuns, and excludes the run from the span counts.
	isRepeated bool
}

// groupedTrace is a trace of a closing cohort. Its runs are workspace.groupedRuns[firstRun:endRun].
type groupedTrace struct {
	id               model.TraceID
	startOffset      uint32
	firstRun, endRun int32
}

// groupedRun is a run in one of the parts of a closing cohort.
type groupedRun struct {
	runAddress
	part int32
}

// workspace holds the buffers that one goroutine reuses for any engine, so that they stay in the
// processor's cache.
type workspace struct {
	unsortedRuns, sortedRuns []indexedRun
	sliceOffsets             []uint32

	traces []groupedTrace
	// runTraces has the index in traces for each run of the closing cohort.
	runTraces   []int32
	groupedRuns []groupedRun
	// traceSlots is an open-addressing table of indexes into traces, plus one.
	traceSlots []int32

	// The content of one trace.
	spans []summary.Span
	// spanRuns has the index in groupedRuns for each of spans.
	spanRuns    []int32
	positions   []model.Position
	linkTargets []model.TraceID
	matches     uint32

	hasher    fingerprint.Hasher
	payload   []byte
	decisions []decision
	// series is the table of the current step.
	series  *traffic.Table
	traffic traffic.Collector
}

// resizeBuffer returns a slice of the given length with arbitrary content, in buffer if it fits.
func resizeBuffer[Element any](buffer []Element, length int) []Element {
	return slices.Grow(buffer[:0], length)[:length]
}

func (r *indexedRun) getKey() tableKey { return tableKey{hash: r.hash, tag: r.tag} }

// sortRuns returns the runs of one epoch ordered by arrival, then by slice, then by offset.
func (w *workspace) sortRuns(sources []stream.Slice, layout summary.Layout, seed uint64) []indexedRun {
	runs := w.unsortedRuns[:0]
	for index, source := range sources {
		prefetch.LoadBytes(source.Runs, min(len(source.Runs), slicePrefetchSize))
		for offset, run := range (summary.Section{Runs: source.Runs, Layout: layout}).IterateRuns() {
			key := getTableKey(run.GetTraceID(), seed)
			runs = append(runs, indexedRun{})
			added := &runs[len(runs)-1]
			added.hash, added.tag = key.hash, key.tag
			added.kind, added.spanCount = run.GetKind(), uint8(run.GetSpanCount())
			added.slice, added.offset, added.arrivalOffset = uint32(index), uint32(offset), uint16(run.GetArrivalOffset())
		}
	}
	w.unsortedRuns = runs
	if len(sources) == 1 {
		return runs
	}
	var offsets [model.MaxEpochLength / time.Millisecond]int32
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

// selectInWindowRuns returns input with only those of runs that are in a window, and updates their offsets. So a flood
// of late spans does not stay in memory for a window.
func selectInWindowRuns(input *epochInput, runs []indexedRun) *epochInput {
	selected := &epochInput{epoch: input.epoch, rules: input.rules, slices: make([]stream.Slice, len(input.slices))}
	for index, source := range input.slices {
		selected.slices[index].Stream = source.Stream
	}
	layout := summary.GetLayout(input.rules)
	for index := range runs {
		if entry := &runs[index]; entry.isInWindow {
			target := &selected.slices[entry.slice].Runs
			section, offset := summary.Section{Runs: input.slices[entry.slice].Runs, Layout: layout}, int(entry.offset)
			entry.offset, *target = uint32(len(*target)), section.AppendUnsharedRun(*target, offset)
		}
	}
	return selected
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
	runCount := 0
	for _, part := range source.parts {
		runCount += len(part.addresses)
	}
	w.traceSlots = resizeBuffer(w.traceSlots, 2<<bits.Len(uint(runCount)))
	clear(w.traceSlots)
	w.traces, w.runTraces = w.traces[:0], w.runTraces[:0]
	for _, part := range source.parts {
		for index, address := range part.addresses {
			part.source.getRun(part.addresses[min(index+2*prefetch.Distance, len(part.addresses)-1)]).Prefetch()
			trace := w.findOrAddTrace(part.source.getRun(address), seed)
			w.traces[trace].endRun++
			w.runTraces = append(w.runTraces, trace)
		}
	}
	// This is a counting sort. endRun holds the number of runs at first.
	firstRun := int32(0)
	for index := range w.traces {
		trace := &w.traces[index]
		trace.firstRun, trace.endRun, firstRun = firstRun, firstRun, firstRun+trace.endRun
	}
	w.groupedRuns = resizeBuffer(w.groupedRuns, runCount)
	runTraces := w.runTraces
	for partIndex, part := range source.parts {
		for index, address := range part.addresses {
			end := &w.traces[runTraces[index]].endRun
			w.groupedRuns[*end] = groupedRun{runAddress: address, part: int32(partIndex)}
			*end++
		}
		runTraces = runTraces[len(part.addresses):]
	}
	return w.traces
}

// findOrAddTrace returns the index in traces of the trace of run.
func (w *workspace) findOrAddTrace(run summary.Run, seed uint64) int32 {
	id, startOffset := run.GetTraceID(), uint32(run.GetArrivalOffset())
	first, second := id.GetWords()
	for hash := model.HashWords(first^seed, second+seed); ; hash++ {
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

// loadTrace sets spans, positions, linkTargets and matches to the content of a trace from groupTraces,
// whose window opened at start. The epochs of the positions are relative to that of source.
func (w *workspace) loadTrace(source *cohort, trace *groupedTrace, start model.Time) {
	w.spans, w.positions, w.linkTargets = w.spans[:0], w.positions[:0], w.linkTargets[:0]
	w.spanRuns, w.matches = w.spanRuns[:0], 0
	for index := int(trace.firstRun); index < int(trace.endRun); index++ {
		// A large cohort does not stay in the cache after groupTraces.
		grouped, ahead := w.groupedRuns[index], w.groupedRuns[min(index+prefetch.Distance, len(w.groupedRuns)-1)]
		source.parts[ahead.part].source.getRun(ahead.runAddress).Prefetch()
		retained := source.parts[grouped.part].source
		run, firstSpan := retained.getRun(grouped.runAddress), len(w.spans)
		if run.GetKind() != summary.Spans {
			w.linkTargets = append(w.linkTargets, run.GetLinkedTraceID())
			continue
		}
		// The runs of one request are consecutive.
		position := model.Position{
			Epoch: retained.epoch - source.epoch, Stream: retained.streams[grouped.slice], Ordinal: run.GetOrdinal(),
		}
		if firstSpan == 0 || w.positions[len(w.positions)-1] != position {
			w.positions = append(w.positions, position)
		}
		w.spans = retained.AppendSpans(w.spans, int(grouped.offset))
		w.matches |= run.GetMatches()
		w.spanRuns = appendRepeated(w.spanRuns, int32(index), run.GetSpanCount())
		if start < retained.previousLabelsTo {
			for index := firstSpan; index < len(w.spans); index++ {
				w.spans[index].UsePreviousRules()
			}
		}
	}
	w.reconcileFormats(source, trace)
	if len(w.linkTargets) > 1 {
		slices.SortFunc(w.linkTargets, model.TraceID.Compare)
		w.linkTargets = slices.Compact(w.linkTargets)
	}
}

// appendRepeated appends value count times, for the spans of one run. A fixed number of stores has no branch to
// mispredict.
func appendRepeated(values []int32, value int32, count int) []int32 {
	const maxCount = 16
	start, block := len(values), [4]int32{value, value, value, value}
	values = slices.Grow(values, maxCount)
	added := (*[maxCount]int32)(values[start : start+maxCount])
	*(*[4]int32)(added[0:]), *(*[4]int32)(added[4:]) = block, block
	*(*[4]int32)(added[8:]), *(*[4]int32)(added[12:]) = block, block
	return values[:start+count]
}

// getLastArrival returns the arrival of the last run of a trace from groupTraces.
func (w *workspace) getLastArrival(settings *model.Settings, source *cohort, trace *groupedTrace) model.Time {
	last := w.groupedRuns[trace.endRun-1]
	return settings.GetEpochStart(source.parts[last.part].source.epoch) + model.Time(last.arrivalOffset)
}

// addDecision appends the decision for the loaded trace to decisions.
func (w *workspace) addDecision(id *model.TraceID, start model.Time, shape *fingerprint.Shape) {
	w.decisions = append(w.decisions, decision{})
	added := &w.decisions[len(w.decisions)-1]
	added.trace.ID, added.trace.Start = *id, start
	added.fingerprint, added.isComplete = shape.Fingerprint, shape.IsComplete
	added.hasExternalParent = shape.HasExternalParent
	added.hasError, added.duration = countErrors(w.spans) > 0, shape.Duration
}
