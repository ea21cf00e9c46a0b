package verify

import (
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// pendingTrace collects the deliveries of a trace until the schedule has emitted all its spans.
type pendingTrace struct {
	flow       int32
	remaining  loadgen.SpanSet
	deliveries []delivery
}

type countKey struct {
	bucketMs int64
	shape    shapeKey
}

type expectedCount struct {
	count   Range
	example loadgen.TraceNumber
}

// outcomeTable has the outcomes of the traces that are, or could be, members of this shard's records.
type outcomeTable map[loadgen.TraceNumber]*outcome

// maxReplayCount limits the concurrent replays, because each one regenerates the whole schedule.
const maxReplayCount = 4

// replay computes what a correct server makes of a subset of the run's traces. Its memory is bounded by the traces in
// flight, the distinct shapes per bucket and the stored traces.
type replay struct {
	*verifier
	pending    map[loadgen.TraceNumber]*pendingTrace
	unused     []*pendingTrace
	windows    []window
	durations  []time.Duration
	counts     map[countKey]*expectedCount
	totals     Totals
	periods    map[Range]Range           // the trace count, by the first and last bucket of a trace ID's windows
	errorSpans map[int32]loadgen.SpanSet // by flow
	// hasSpool is true if an agent may have spooled, and serviceSpans has the spans of each service of a flow.
	hasSpool     bool
	serviceSpans map[int32][]loadgen.SpanSet
	// expandedCount is the used part of expansionBudget, and subsets has the traces that exceed it.
	expandedCount int
	subsets       []ExpectedSubsets
	outcomes      outcomeTable // shared by all replays, each of which writes only the outcomes of its traces
}

// replayWorkload writes the expected counts to v.ledger and returns the outcomes that checkRecords needs.
func (v *verifier) replayWorkload() outcomeTable {
	outcomes := v.newOutcomeTable()
	replays := make([]replay, min(runtime.GOMAXPROCS(0), maxReplayCount))
	var workers sync.WaitGroup
	for index := range replays {
		replays[index] = replay{
			verifier: v, outcomes: outcomes, errorSpans: map[int32]loadgen.SpanSet{}, periods: map[Range]Range{},
			pending: map[loadgen.TraceNumber]*pendingTrace{}, counts: map[countKey]*expectedCount{},
			hasSpool:     v.history.HasSpool() || v.config.WaitForSpools != nil,
			serviceSpans: map[int32][]loadgen.SpanSet{},
		}
		workers.Go(func() { replays[index].replayTraces(loadgen.TraceNumber(index), loadgen.TraceNumber(len(replays))) })
	}
	workers.Wait()
	for _, r := range replays {
		v.ledger.Totals.addTotals(r.totals)
		v.ledger.ExpectedSubsets = append(v.ledger.ExpectedSubsets, r.subsets...)
		for period, count := range r.periods {
			v.ledger.ExpectedPeriods = append(v.ledger.ExpectedPeriods,
				ExpectedPeriod{FirstMs: period.Min, LastMs: period.Max, MinCount: count.Min, MaxCount: count.Max})
		}
	}
	if v.traffic != nil {
		v.ledger.Traffic.Expected = slices.Collect(maps.Values(v.traffic.series))
	}
	sum := &replays[0]
	for _, r := range replays[1:] {
		for key, expected := range r.counts {
			sum.addCount(key, expected.example, expected.count)
		}
	}
	v.cacheShapes(sum.counts)
	for key, expected := range sum.counts {
		flowShape := v.getShape(expected.example, key.shape)
		flow := ExpectedFlow{
			BucketMs: key.bucketMs, Shape: flowShape.hash,
			MinCount: expected.count.Min, MaxCount: expected.count.Max, ExampleID: v.getTraceID(expected.example),
		}
		if v.ledger.Expected = append(v.ledger.Expected, flow); flowShape.hasExternalParent {
			v.ledger.ExpectedParents = append(v.ledger.ExpectedParents, flow)
		}
	}
	return outcomes
}

// cacheShapes computes the shapes of counts on all cores.
func (v *verifier) cacheShapes(counts map[countKey]*expectedCount) {
	keys := slices.Collect(maps.Keys(counts))
	var workers sync.WaitGroup
	for part := range slices.Chunk(keys, 1+len(keys)/runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for _, key := range part {
				v.getShape(counts[key].example, key.shape)
			}
		})
	}
	workers.Wait()
}

// replayTraces processes the traces whose number modulo divisor is remainder.
func (r *replay) replayTraces(remainder, divisor loadgen.TraceNumber) {
	requestCount := r.history.GetRequestCount()
	var attempts []loadgen.Delivery
	for request := range r.workload.IterateRequests() {
		if request.Sequence == requestCount {
			break
		}
		attempts = r.history.AppendDeliveries(attempts[:0], request.Sequence)
		for _, fragment := range request.Fragments {
			if fragment.Trace%divisor == remainder {
				r.addFragment(fragment, attempts)
			}
		}
	}
	for trace, pending := range r.pending { // Only a run that was ended early has these.
		r.finishTrace(trace, pending)
	}
}

// newOutcomeTable returns an empty outcome for every stored trace and every trace in a representative's link group.
func (v *verifier) newOutcomeTable() outcomeTable {
	outcomes := outcomeTable{}
	records := slices.Clone(v.keptRecords)
	for _, bucket := range v.buckets {
		records = slices.AppendSeq(records, maps.Values(bucket.records))
	}
	for _, record := range records {
		representative, _ := v.workload.FindTrace(record.traceID)
		group := v.workload.GetLinkGroup(representative)
		for trace := group.First; trace <= group.Source; trace++ {
			outcomes[trace] = nil
		}
		for _, member := range record.members {
			outcomes[member.trace] = nil
		}
	}
	for _, r := range v.recoveries {
		outcomes[r.trace] = nil
	}
	for trace := range outcomes {
		outcomes[trace] = &outcome{}
	}
	return outcomes
}

func (r *replay) addFragment(fragment loadgen.Fragment, attempts []loadgen.Delivery) {
	pending := r.pending[fragment.Trace]
	if pending == nil {
		if last := len(r.unused) - 1; last >= 0 {
			pending, r.unused = r.unused[last], r.unused[:last]
		} else {
			pending = &pendingTrace{}
		}
		*pending = pendingTrace{fragment.Flow, r.workload.GetFlowSpans(fragment.Flow), pending.deliveries[:0]}
		r.pending[fragment.Trace] = pending
	}
	loops := r.workload.GetLoops(fragment.Flow)
	for _, attempt := range attempts {
		arrival := Range{attempt.EarliestMs, attempt.LatestMs}
		if !attempt.IsAcknowledged {
			arrival = arrival.addRange(Range{-clockToleranceMs, clockToleranceMs + r.config.MaxSaveDelay.Milliseconds()})
		}
		added := delivery{fragment.GetSpans(), arrival, attempt.IsAcknowledged, 0, attempt.IsSpooled, loops, 0}
		if r.hasSpool && !attempt.IsAcknowledged {
			pending.deliveries = r.appendSpooledDeliveries(pending.deliveries, fragment, added)
		} else {
			pending.deliveries = append(pending.deliveries, added)
		}
	}
	if pending.remaining &^= fragment.GetSpans(); pending.remaining == 0 {
		r.finishTrace(fragment.Trace, pending)
	}
}

// getErrorSpans returns the spans whose status code is ERROR in trace.
func (r *replay) getErrorSpans(trace loadgen.TraceNumber, flow int32) loadgen.SpanSet {
	errorSpans, isCached := r.errorSpans[flow]
	if !isCached {
		for _, span := range regenerateSpans(r.workload, trace) {
			if span.Status().Code() == ptrace.StatusCodeError {
				errorSpans |= span.set
			}
		}
		r.errorSpans[flow] = errorSpans
	}
	return errorSpans
}

func (r *replay) finishTrace(trace loadgen.TraceNumber, pending *pendingTrace) {
	result := r.timing.computeOutcome(pending.deliveries, r.windows)
	// Finding the errors regenerates the trace, so it is done only if they can count.
	if result.lateSpans.Max > 0 {
		for index := range pending.deliveries {
			current := &pending.deliveries[index]
			current.errorSpans = current.spans & r.getErrorSpans(trace, pending.flow)
		}
		result = r.timing.computeOutcome(pending.deliveries, result.windows)
	}
	r.windows = result.windows
	r.countWindows(trace, pending.flow, &result)
	if r.traffic != nil {
		r.countTraffic(trace, pending, &result)
	}
	if len(r.keepRules) > 0 {
		r.matchTrace(trace, pending.deliveries, &result)
	}
	if r.config.HasArchive {
		r.sampleTrace(trace, pending.deliveries, &result)
	}
	if windows := result.windows; len(windows) > 0 {
		period := Range{
			r.timing.getBucketStart(windows[0].opening.Min), r.timing.getBucketStart(windows[len(windows)-1].opening.Max),
		}
		r.periods[period] = r.periods[period].addRange(result.windowCount)
	}
	totals := &r.totals
	totals.ExpectedTraces = totals.ExpectedTraces.addRange(result.windowCount)
	totals.ExpectedLateSpans = totals.ExpectedLateSpans.addRange(result.lateSpans)
	totals.ExpectedLateErrors = totals.ExpectedLateErrors.addRange(result.lateErrors)
	if result.certainCount == 0 && len(result.windows) > 0 {
		totals.AmbiguousTraces++
	}
	if saved := r.outcomes[trace]; saved != nil {
		*saved = result
		saved.windows = slices.Clone(result.windows)
	}
	delete(r.pending, trace)
	r.unused = append(r.unused, pending)
}

// countWindows adds one trace ID's contribution to the lower and upper bounds of the occurrence counts.
func (r *replay) countWindows(trace loadgen.TraceNumber, flow int32, result *outcome) {
	getKey := func(w window) countKey {
		bucketMs := r.timing.getBucketStart(w.opening.Min)
		return countKey{bucketMs, r.getShapeKey(trace, flow, w.spans, bucketMs)}
	}
	if result.certainCount == len(result.windows) {
		for _, certain := range result.windows {
			r.addCount(getKey(certain), trace, Range{1, r.timing.getMaxWindowCount(certain.opening)})
		}
		return
	}
	for _, certain := range result.windows[:result.certainCount] {
		r.addCount(getKey(certain), trace, Range{1, 0})
	}
	windows, isExpanded := r.expandWithinBudget(result.windows)
	if !isExpanded {
		r.addSubsets(trace, result.windows)
		return
	}
	openings := map[countKey]Range{}
	for _, possible := range windows {
		key, opening := getKey(possible), possible.opening
		if earlier, exists := openings[key]; exists {
			opening.Min = earlier.Min
		}
		openings[key] = opening
	}
	previousCount := len(r.counts)
	for key, opening := range openings {
		r.addCount(key, trace, Range{0, r.timing.getMaxWindowCount(opening)})
	}
	r.chargeExpansion(len(windows), len(r.counts)-previousCount)
}

func (r *replay) addCount(key countKey, trace loadgen.TraceNumber, added Range) {
	expected := r.counts[key]
	if expected == nil {
		expected = &expectedCount{}
		r.counts[key] = expected
	}
	if expected.count.Min == 0 {
		expected.example = trace
	}
	expected.count = expected.count.addRange(added)
}
