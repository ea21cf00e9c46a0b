package loadgen

import (
	"iter"
	"time"
)

// Fragment is consecutive spans of one trace and one service in one request.
type Fragment struct {
	Trace TraceNumber
	// Flow is the index of the trace's template. Traces with equal Flow have equal labels unless they are once-only.
	Flow int32
	visit
}

// GetSpans returns the spans of the fragment or visit.
func (v visit) GetSpans() SpanSet { return (1<<v.spanCount - 1) << v.firstSpan }

// GetFlowSpans returns all spans of a trace whose fragments have the given Flow.
func (w *Workload) GetFlowSpans(flow int32) SpanSet { return 1<<len(w.catalog.flows[flow].spans) - 1 }

// Request is one batch of one host.
type Request struct {
	Sequence  int           // index in the shard's schedule
	Offset    time.Duration // scheduled send time, relative to the start of the run
	Host      int
	SpanCount int
	Fragments []Fragment
}

// tickDuration is the resolution of the schedule.
const tickDuration = time.Millisecond

// hostBatch is the request that a host is filling.
type hostBatch struct {
	fragments   []Fragment
	spanCount   int
	spanLimit   int
	timeoutTick int64
}

// scheduler simulates the batch processors of all hosts of a shard in virtual time.
type scheduler struct {
	workload     *Workload
	tick         int64
	nextTrace    TraceNumber
	nextSequence int
	batches      []hostBatch
	delayed      map[int64][]Fragment // by the tick at which they reach their host's batch
	timeouts     map[int64][]int      // hosts, by the tick at which their batch may time out
	ready        []*Request
}

// IterateRequests yields the shard's requests in the order of their send times. Every call yields the same sequence,
// which is endless if Config.Duration is 0. The caller owns each request.
func (w *Workload) IterateRequests() iter.Seq[*Request] {
	return func(yield func(*Request) bool) {
		s := newScheduler(w)
		for s.hasMoreTraces() || len(s.delayed) > 0 || len(s.timeouts) > 0 {
			s.runTick()
			for _, request := range s.ready {
				if !yield(request) {
					return
				}
			}
			s.ready = s.ready[:0]
		}
	}
}

func newScheduler(workload *Workload) *scheduler {
	s := &scheduler{
		workload:  workload,
		nextTrace: TraceNumber(workload.config.ShardIndex) << traceIndexBits,
		batches:   make([]hostBatch, workload.hostCount),
		delayed:   map[int64][]Fragment{},
		timeouts:  map[int64][]int{},
	}
	// The first batches have different sizes. Otherwise all hosts would send at the same times.
	for host := range s.batches {
		s.batches[host].spanLimit = 1 + host*workload.config.BatchSize/workload.hostCount
	}
	return s
}

func (s *scheduler) hasMoreTraces() bool {
	duration := s.workload.config.Duration
	return duration == 0 || s.workload.getStartOffset(s.nextTrace) < duration
}

func (s *scheduler) getOffset() time.Duration { return time.Duration(s.tick) * tickDuration }

func (s *scheduler) runTick() {
	for s.hasMoreTraces() && s.workload.getStartOffset(s.nextTrace) <= s.getOffset() {
		s.startTrace(s.nextTrace)
		s.nextTrace++
	}
	for _, fragment := range s.delayed[s.tick] {
		s.addFragment(fragment)
	}
	delete(s.delayed, s.tick)
	for _, host := range s.timeouts[s.tick] {
		if batch := &s.batches[host]; batch.spanCount > 0 && batch.timeoutTick == s.tick {
			s.flushBatch(host)
		}
	}
	delete(s.timeouts, s.tick)
	s.tick++
}

func (s *scheduler) startTrace(trace TraceNumber) {
	w := s.workload
	key, flowIndex, linkDelay := w.getTraceKey(trace), w.GetFlow(trace), w.getLinkDelay(trace)
	traceFlow := &w.catalog.flows[flowIndex]
	longDuration := w.getLongDuration(key, traceFlow)
	for _, visit := range traceFlow.visits {
		delay := linkDelay + w.getVisitDelay(key, visit)
		if longDuration > 0 {
			delay += scaleDuration(longDuration, traceFlow.getEndFraction(visit))
		}
		fragment := Fragment{Trace: trace, Flow: flowIndex, visit: visit}
		if dueTick := s.tick + int64(delay/tickDuration); dueTick > s.tick {
			s.delayed[dueTick] = append(s.delayed[dueTick], fragment)
		} else {
			s.addFragment(fragment)
		}
	}
}

// addFragment adds a whole visit to its host's batch, and splits it where a batch becomes full. It never splits
// a loop, so a batch exceeds its limit if it starts with a longer one.
func (s *scheduler) addFragment(fragment Fragment) {
	host := s.workload.selectHost(s.workload.getTraceKey(fragment.Trace), fragment.visit)
	batch, loops := &s.batches[host], s.workload.GetLoops(fragment.Flow)
	for fragment.spanCount > 0 {
		if batch.spanCount == 0 {
			batch.timeoutTick = s.tick + int64(s.workload.config.BatchTimeout/tickDuration)
			s.timeouts[batch.timeoutTick] = append(s.timeouts[batch.timeoutTick], host)
		}
		part := fragment
		part.spanCount = uint8(min(int(fragment.spanCount), batch.spanLimit-batch.spanCount))
		for batch.spanCount+loops.CountSpans(part.GetSpans()) > batch.spanLimit {
			part.spanCount--
		}
		if part.spanCount == 0 && batch.spanCount > 0 {
			s.flushBatch(host)
			continue
		}
		part.spanCount = max(part.spanCount, 1)
		batch.fragments = append(batch.fragments, part)
		batch.spanCount += loops.CountSpans(part.GetSpans())
		fragment.firstSpan += part.spanCount
		fragment.spanCount -= part.spanCount
		if batch.spanCount >= batch.spanLimit {
			s.flushBatch(host)
		}
	}
}

func (s *scheduler) flushBatch(host int) {
	batch := &s.batches[host]
	s.ready = append(s.ready, &Request{
		Sequence: s.nextSequence, Offset: s.getOffset(), Host: host,
		SpanCount: batch.spanCount, Fragments: batch.fragments,
	})
	s.nextSequence++
	*batch = hostBatch{fragments: make([]Fragment, 0, len(batch.fragments)*9/8), spanLimit: s.workload.config.BatchSize}
	if s.workload.config.Profile == ProfileTarget {
		batch.spanLimit = 1 + int(float64(batch.spanLimit)*s.workload.key.deriveFraction(^uint64(s.nextSequence)))
	}
}
