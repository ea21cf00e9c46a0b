package assembly

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
	"flowdedup/internal/stream"
)

const (
	// linkGap separates the periods of a link target. A lookup reads at most this much of the
	// partition's incoming links for each link that it finds.
	linkGap = time.Second
	// targetsPerRecord limits the link targets in one record of checkpoint.OutgoingLinks.
	targetsPerRecord = 128
)

// engineConfig is everything except the indexes on which an engine's output depends.
type engineConfig struct {
	settings model.Settings
	// hashSeed is equal on every node of a cluster.
	hashSeed   uint64
	firstEpoch model.Epoch
	// checkpoint is the range of the segments that replace the arrivals before firstEpoch, or zero.
	checkpoint model.TimeRange
	// Without a checkpoint, retainedFrom is at least one window and one lookback after the start of firstEpoch, unless
	// no span arrived before firstEpoch or the checkpoint is lost. Windows that seem to open earlier may consist of late
	// spans.
	retainedFrom model.Time
	// reportedTo is the start of the first interval whose output is needed.
	reportedTo model.Time
	partition  model.Partition
	store      *checkpoint.Store
}

// engine assembles one partition. It is not safe for concurrent use, except that lookups only read.
type engine struct {
	engineConfig
	// nextEpoch is the first epoch that has not been processed.
	nextEpoch model.Epoch
	// unrestored is checkpoint until restoreTables has succeeded, and then zero.
	unrestored model.TimeRange

	// In traces, a period starts with a window. In linkTargets, a period covers incoming links.
	traces, linkTargets activityTable
	linkIndexes         linkIndexes
	windowIndexes       linkIndexes
	// cohorts covers consecutive epochs.
	cohorts []cohort
	// outputs holds the intervals that have content, in ascending order.
	outputs []*intervalOutput
	records recorder
}

// epochInput is one epoch of one partition.
type epochInput struct {
	epoch  model.Epoch
	rules  model.EpochRules
	slices []stream.Slice
	// streams is nil before format version 5, where a repeated block counts in each of its streams.
	streams map[model.StreamID]*state.Stream
	// omitsLatePositions is true before GetLatePositionsFrom.
	omitsLatePositions bool
}

func newEngine(config engineConfig) *engine {
	e := &engine{
		engineConfig: config,
		nextEpoch:    config.firstEpoch,
		unrestored:   config.checkpoint,
		traces:       activityTable{gap: uint32(getTraceGap(config.settings).Milliseconds())},
		linkTargets:  activityTable{gap: uint32(min(linkGap, getTraceGap(config.settings)).Milliseconds())},
	}
	recordedFrom := cmp.Or(config.checkpoint.To, max(config.retainedFrom, config.settings.Origin))
	e.records = recorder{settings: &e.settings, partition: config.partition, store: config.store, sealedTo: recordedFrom}
	return e
}

// getTraceGap returns the time without spans after which a trace ID opens a new window.
func getTraceGap(settings model.Settings) time.Duration { return settings.Window + settings.Lookback }

// getReadTo returns the time before which every arrival has been processed.
func (e *engine) getReadTo() model.Time { return e.settings.GetEpochStart(e.nextEpoch) }

// getClosedTo returns the start time before which every window has closed.
func (e *engine) getClosedTo() model.Time {
	return e.getReadTo().Add(-e.settings.Window).Truncate(e.settings.EpochLength)
}

// processEpoch consumes an epoch at or after nextEpoch. The epochs that it skips must be empty.
func (e *engine) processEpoch(input epochInput, work *workspace) {
	if len(input.slices) > 0 {
		e.advanceToEpoch(input.epoch, work)
		e.classifyRuns(&input, work)
	}
	e.advanceToEpoch(input.epoch+1, work)
}

// classifyRuns passes each run of input, in arrival order, to a cohort, a late count or the incoming links.
func (e *engine) classifyRuns(input *epochInput, work *workspace) {
	layout, epochStart := summary.GetLayout(input.rules), e.settings.GetEpochStart(input.epoch)
	epochEnd := epochStart.Add(e.settings.EpochLength)
	e.traces.advanceTime(epochEnd)
	e.extendCohorts(input.epoch)
	output, inWindowCount, classifiedFrom := &intervalOutput{}, 0, e.getClassifiedFrom()
	runs := work.sortRuns(input.slices, layout, e.hashSeed)
	markRepeatedRuns(input, runs)
	lateRuns := lateRecorder{records: &e.records}
	defer lateRuns.flushRecord()
	work.beginLateTraffic(input, runs)
	for index := range runs {
		e.traces.prefetchBuckets(runs[min(index+prefetch.Distance, len(runs)-1)].getKey())
		entry := &runs[index]
		source := &input.slices[entry.slice]
		run, arrival := summary.Run(source.Runs[entry.offset:]), epochStart+model.Time(entry.arrivalOffset)
		if entry.kind == summary.IncomingLink {
			e.addIncomingLink(run, entry.getKey(), arrival, work)
			continue
		}
		start := e.traces.recordArrival(entry.getKey(), arrival)
		lateness := arrival.Sub(start) - e.settings.Window
		if start < classifiedFrom && (start >= e.records.sealedTo || arrival >= e.reportedTo) {
			// This happens only after the loss of a checkpoint. The span at start may have been late itself.
			lateness = max(lateness, 0)
		}
		switch isLate := lateness >= 0; {
		case !isLate && start >= e.records.sealedTo:
			e.assignCohort(entry, run.GetSpanCount(), start)
			inWindowCount++
		case !isLate || arrival < e.records.sealedTo: // The checkpoint has the run.
		case input.omitsLatePositions:
			e.records.addLateArrival(model.TraceKey{ID: *run.GetTraceID(), Start: start}, arrival)
		default:
			lateRuns.addRun(run, source.Stream, start, arrival)
		}
		if arrival < e.reportedTo || entry.kind != summary.Spans || entry.isRepeated {
			continue
		}
		if arrival >= output.interval.To {
			output.addTraffic(&work.traffic)
			output = e.getOutput(arrival)
		}
		output.spanCount += uint64(entry.spanCount)
		if lateness >= 0 {
			work.countLateRun(output, input, runs, index, min(lateness, e.settings.Lookback))
		}
	}
	output.addTraffic(&work.traffic)
	if inWindowCount > 0 {
		e.retainEpoch(input, runs, inWindowCount, work)
	}
}

// countLateRun adds the spans of runs[index], the result of sortRuns for input, to output and the traffic.
func (w *workspace) countLateRun(
	output *intervalOutput, input *epochInput, runs []indexedRun, index int, lateness time.Duration,
) {
	source, offset := &input.slices[runs[index].slice], int(runs[index].offset)
	w.spans = summary.Section{Runs: source.Runs, Layout: summary.GetLayout(input.rules)}.AppendSpans(w.spans[:0], offset)
	key := indexKey{stream: source.Stream, epoch: input.epoch}
	output.addLateSpans(summary.Run(source.Runs[offset:]).GetTraceID(), w.spans, lateness, key)
	for spanIndex := 0; spanIndex < len(w.spans) && !input.rules.IsVersion5; spanIndex++ {
		w.traffic.AddSpan(traffic.LateOperation, &w.spans[spanIndex], int32(index))
	}
}

// extendCohorts makes epoch that of the last cohort.
func (e *engine) extendCohorts(epoch model.Epoch) {
	next := epoch
	if len(e.cohorts) > 0 {
		next = e.cohorts[len(e.cohorts)-1].epoch + 1
	}
	for ; next <= epoch; next++ {
		e.cohorts = append(e.cohorts, cohort{epoch: next})
	}
}

// assignCohort marks run as inside the window that opened at start.
func (e *engine) assignCohort(run *indexedRun, spanCount int, start model.Time) {
	epochLength := uint32(e.settings.EpochLength.Milliseconds())
	offset := uint32(int64(start) - int64(e.cohorts[0].epoch)*int64(epochLength))
	run.isInWindow, run.cohort, run.startOffset = true, offset/epochLength, uint16(offset%epochLength)
	target := &e.cohorts[run.cohort]
	target.newRunCount++
	target.itemCount += 1 + spanCount
}

// retainEpoch copies input, and adds the inWindowCount of its runs that assignCohort marked to their cohorts.
func (e *engine) retainEpoch(input *epochInput, runs []indexedRun, inWindowCount int, work *workspace) {
	if 2*inWindowCount < len(runs) {
		input = selectInWindowRuns(input, runs)
	}
	retained, sliceOffsets := newRetainedEpoch(input, inWindowCount, work.sliceOffsets[:0])
	e.cohorts[len(e.cohorts)-1].retained, work.sliceOffsets = retained, sliceOffsets
	freeAddresses := retained.addresses
	for index := range runs {
		if entry := &runs[index]; entry.isInWindow {
			address := runAddress{work.sliceOffsets[entry.slice] + entry.offset, uint16(entry.slice), entry.arrivalOffset}
			run := retained.getRun(address)
			run.SetRequest(run.GetOrdinal(), int(entry.startOffset))
			freeAddresses = e.cohorts[entry.cohort].addRun(retained, address, freeAddresses)
		}
	}
}

func (e *engine) addIncomingLink(run summary.Run, key tableKey, arrival model.Time, work *workspace) {
	if arrival < e.records.sealedTo {
		return
	}
	e.linkTargets.advanceTime(arrival)
	e.linkTargets.recordArrival(key, arrival)
	source := run.GetLinkedTraceID()
	work.payload = append(work.payload[:0], source[:]...)
	// The link outlives the table's entry for that window. Only writeNearestStart reads its age.
	start := e.traces.findStart(key, arrival)
	if arrival.Sub(start) < getTraceGap(e.settings) && start >= e.getClassifiedFrom() {
		work.payload = binary.AppendUvarint(work.payload, uint64(arrival-start))
	}
	e.records.getSegment(arrival).AddRecord(checkpoint.IncomingLinks, arrival, run.GetTraceID(), work.payload)
}

// getClassifiedFrom returns the time from which the engine has read enough earlier spans to know if one opens a window.
func (e *engine) getClassifiedFrom() model.Time {
	readFrom := e.settings.GetEpochStart(e.firstEpoch)
	if e.checkpoint.To != 0 || readFrom <= e.settings.Origin {
		return 0
	}
	return readFrom.Add(getTraceGap(e.settings))
}

// getOutput returns the output of the interval that contains time. A missing interval is appended.
func (e *engine) getOutput(time model.Time) *intervalOutput {
	for _, output := range slices.Backward(e.outputs) {
		if output.interval.Contains(time) {
			return output
		}
	}
	e.outputs = append(e.outputs, newIntervalOutput(e.settings.GetInterval(time)))
	return e.outputs[len(e.outputs)-1]
}

// advanceToEpoch sets nextEpoch, and closes the cohorts and the segments whose windows have all ended before it.
func (e *engine) advanceToEpoch(nextEpoch model.Epoch, work *workspace) {
	e.nextEpoch = nextEpoch
	for len(e.cohorts) > 0 && e.settings.GetEpochStart(e.cohorts[0].epoch) < e.getClosedTo() {
		e.closeCohort(&e.cohorts[0], work)
		if retained := e.cohorts[0].retained; retained != nil {
			bufferpool.PutFitted(retained.Runs)
		}
		e.cohorts[0], e.cohorts = cohort{}, e.cohorts[1:]
	}
	e.records.sealSegments(e.getClosedTo())
}

// closeCohort fingerprints the traces of source, stores their windows and outputs their decisions.
func (e *engine) closeCohort(source *cohort, work *workspace) {
	epochStart, intervalEnd := e.settings.GetEpochStart(source.epoch), model.Time(0)
	work.decisions = work.decisions[:0]
	if source.isLarge() {
		// Growing would need a second copy.
		work.spans = make([]summary.Span, 0, source.itemCount)
		defer func() { *work = workspace{series: work.series} }()
	}
	traces := work.groupTraces(source, e.hashSeed)
	work.beginCohortTraffic(&e.settings, source)
	for index := range traces {
		id, start := &traces[index].id, epochStart+model.Time(traces[index].startOffset)
		work.loadTrace(source, &traces[index], start)
		shape := work.hasher.Compute(work.spans, source.parts[0].source.rules.GetTraceRules(start))
		segment, lastArrival := e.records.getSegment(start), work.getLastArrival(&e.settings, source, &traces[index])
		work.payload = binary.AppendUvarint(work.payload[:0], uint64(lastArrival-start))
		work.payload = appendWindow(work.payload, &shape, work.positions, work.linkTargets)
		segment.AddRecord(checkpoint.Windows, start, id, work.payload)
		for targets := range slices.Chunk(work.linkTargets, targetsPerRecord) {
			work.payload = appendIDBytes(work.payload[:0], targets[1:])
			segment.AddRecord(checkpoint.OutgoingLinks, start, &targets[0], work.payload)
		}
		if start < e.reportedTo {
			continue
		}
		if start >= intervalEnd {
			e.outputDecisions(work)
			intervalEnd = e.settings.GetInterval(start).To
		}
		work.addDecision(id, start, &shape)
		if !source.parts[0].source.rules.IsVersion5 {
			work.countTrace()
			work.decisions[len(work.decisions)-1].hasRootError = shape.HasRootError
		}
		if work.matches != 0 {
			e.getOutput(start).addMatch(model.Match{Trace: model.TraceKey{ID: *id, Start: start}, Mask: work.matches})
		}
	}
	e.outputDecisions(work)
}

// outputDecisions moves work.decisions and work.traffic, which are all of one interval, to that interval's output.
func (e *engine) outputDecisions(work *workspace) {
	if len(work.decisions) > 0 {
		output := e.getOutput(work.decisions[0].trace.Start)
		output.addDecisions(work.decisions, e.settings.ShardCount)
		output.addTraffic(&work.traffic)
		work.decisions = work.decisions[:0]
	}
}

// takeOutputs removes and returns the outputs of the intervals before completeTo. The other
// intervals before completeTo are empty or were returned earlier.
func (e *engine) takeOutputs() (outputs []*intervalOutput, completeTo model.Time) {
	completeTo = e.settings.GetInterval(e.getClosedTo()).From
	for _, output := range e.outputs {
		if output.interval.To <= completeTo {
			outputs = append(outputs, output)
		}
	}
	e.outputs = slices.Delete(e.outputs, 0, len(outputs))
	return outputs, completeTo
}

// releaseBefore frees what only lookups of times before the given one would need.
func (e *engine) releaseBefore(before model.Time) {
	e.retainedFrom = max(e.retainedFrom, before)
	gap := getTraceGap(e.settings)
	forgottenBefore := min(e.retainedFrom, e.getReadTo().Add(-gap))
	e.traces.releaseBefore(forgottenBefore, gap)
	e.linkTargets.releaseBefore(forgottenBefore, gap)
	e.linkIndexes.releaseBefore(e.retainedFrom)
	e.windowIndexes.releaseBefore(e.retainedFrom)
}

func (e *engine) getMemorySize() int {
	size := e.traces.getMemorySize() + e.linkTargets.getMemorySize() + e.records.getMemorySize()
	size += e.linkIndexes.getMemorySize() + e.windowIndexes.getMemorySize()
	closingSize := 0
	for index := range e.cohorts {
		size, closingSize = size+e.cohorts[index].getMemorySize(), max(closingSize, e.cohorts[index].getClosingSize())
	}
	return size + closingSize + getOutputSize(e.outputs)
}
