package export

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// worker.pending is a cache of the unfinished additions. While the backend refuses traces, the worker keeps only the
// sequences of those that do not fit, so that it can list the newest additions and any others.
const (
	// While the deferred traces leave no room, evictedRetryCount evicted ones are retried every evictedRetryInterval.
	evictedRetryCount    = 64
	evictedRetryInterval = evictedRetryCount * deferredPause
	maxOrderTime         = time.Second
)

// backlog has the unfinished additions before term.nextSequence that are not pending.
type backlog struct {
	// unlisted are to be sent. evicted have failed alone, and wait for room among the deferred traces.
	unlisted, evicted sequenceSet
	// The next retry of evicted traces is due at evictedRetryAt, and starts at evictedPosition.
	evictedPosition uint64
	evictedRetryAt  time.Time
	// oldest is the first addition of both sets, as of oldestExpiredBefore, or nil if they are empty.
	oldest              *registry.Addition
	oldestExpiredBefore model.Time
}

func (b *backlog) containsSequence(sequence uint64) bool {
	return b.unlisted.containsSequence(sequence) || b.evicted.containsSequence(sequence)
}

// batchOrder is the order in which a batch takes the unfinished traces.
type batchOrder struct {
	// end is zero for the oldest trace first. Otherwise the batch runs backwards from the sequence before end.
	end uint64
}

// selectOrder returns the order of the next batch. While a trace is deferred, any run of traces may be refused, so
// batches start in turn at the newest trace, the oldest, the newest and a random one. An order lasts until a
// batch fails, or for maxOrderTime.
func (w *worker) selectOrder() batchOrder {
	if !time.Now().Before(w.orderDeadline) {
		w.orderIndex, w.orderDeadline = w.orderIndex+1, time.Now().Add(maxOrderTime)
	}
	if w.countDeferred() == 0 || w.orderIndex%4 == 0 {
		return batchOrder{}
	}
	if w.orderIndex%2 == 1 {
		return batchOrder{end: math.MaxUint64}
	}
	candidates := slices.Clone(w.unlisted).addRanges(listSequences(w.listQueued()))
	if len(candidates) == 0 {
		return batchOrder{}
	}
	// Batches continue below the same random trace until one fails.
	if w.randomEnd <= candidates[0].From {
		w.randomEnd = candidates.getSequence(rand.N(candidates.countSequences())) + 1
	}
	return batchOrder{end: w.randomEnd}
}

// sortTraces returns those of traces, which ascend, that a batch in order o takes.
func (o batchOrder) sortTraces(traces []*pendingTrace) []*pendingTrace {
	if o.end > 0 {
		traces = slices.DeleteFunc(traces, func(trace *pendingTrace) bool { return trace.Sequence >= o.end })
		slices.Reverse(traces)
	}
	return traces
}

// listBatch returns the queued traces in order. A backward batch ends at an unlisted addition if it can, because the
// traces beyond that belong to another run.
func (w *worker) listBatch(order batchOrder) []*pendingTrace {
	traces := order.sortTraces(w.listQueued())
	if unlisted := w.unlisted.selectRange(0, order.end); len(unlisted) > 0 {
		isBeyond := func(trace *pendingTrace) bool { return trace.Sequence < unlisted[len(unlisted)-1].To }
		if count := slices.IndexFunc(traces, isBeyond); count > 0 {
			return traces[:count]
		}
	}
	return traces
}

// countFresh returns the number of queued traces that are newer than the last batch from the newest trace, if order is
// that of the next such batch, or else zero.
func (w *worker) countFresh(order batchOrder) (count int) {
	if order.end != math.MaxUint64 {
		return 0
	}
	for _, trace := range w.listQueued() {
		if trace.Sequence >= w.freshSequence {
			count++
		}
	}
	w.freshSequence = w.nextSequence
	return count
}

// endOrder makes the next batch take another order.
func (w *worker) endOrder(order batchOrder) {
	if w.orderDeadline = (time.Time{}); order.end == w.randomEnd {
		w.randomEnd = 0
	}
}

func listSequences(traces []*pendingTrace) []registry.SequenceRange {
	ranges := make([]registry.SequenceRange, len(traces))
	for index, trace := range traces {
		ranges[index] = registry.SequenceRange{From: trace.Sequence, To: trace.Sequence + 1}
	}
	return ranges
}

// evictTraces moves traces from pending to set.
func (w *worker) evictTraces(traces []*pendingTrace, set *sequenceSet) {
	evicted := sequenceSet(nil).addRanges(listSequences(traces))
	w.pending = slices.DeleteFunc(w.pending, func(trace *pendingTrace) bool {
		return evicted.containsSequence(trace.Sequence)
	})
	*set = set.addRanges(evicted).limitRanges()
}

// evictDeferred bounds the deferred traces, and returns evicted ones to unlisted if there is room or a retry is due.
func (w *worker) evictDeferred() {
	deferredCount := w.countDeferred()
	if deferredCount > w.pendingLimit {
		deferred := slices.DeleteFunc(slices.Clone(w.pending), func(t *pendingTrace) bool { return t.deferral == nil })
		slices.SortFunc(deferred, func(a, b *pendingTrace) int {
			return cmp.Or(cmp.Compare(a.getRank(), b.getRank()), b.deferral.retryAt.Compare(a.deferral.retryAt))
		})
		// An evicted trace can wait for long, so one that an outage may have deferred is sent again instead.
		deferred = deferred[:deferredCount-w.pendingLimit]
		count := sort.Search(len(deferred), func(index int) bool { return deferred[index].getRank() >= unconfirmedRank })
		w.evictTraces(deferred[:count], &w.evicted)
		w.evictTraces(deferred[count:], &w.unlisted)
	}
	count := uint64(evictedRetryCount)
	switch {
	case len(w.evicted) == 0:
		w.evictedRetryAt = time.Now().Add(evictedRetryInterval)
		return
	case len(w.unlisted) == 0 && len(w.pending) < w.pendingLimit/2:
		count = uint64(w.pendingLimit / 2)
	case time.Now().Before(w.evictedRetryAt):
		return
	}
	if w.evictedPosition >= w.evicted[len(w.evicted)-1].To {
		w.evictedPosition = 0
	}
	retried := w.evicted.selectRange(w.evictedPosition, math.MaxUint64)
	end := retried.getSequence(min(count, retried.countSequences())-1) + 1
	w.unlisted = w.unlisted.addRanges(retried.selectRange(0, end)).limitRanges()
	w.evicted = w.evicted.removeRange(w.evictedPosition, end)
	w.evictedPosition, w.evictedRetryAt = end, time.Now().Add(evictedRetryInterval)
}

const unconfirmedRank = requiredRounds + 2

// getRank orders the deferred traces by what their eviction loses: nothing, the rounds that lead to a skip, the first
// round, or the record of their passed parts.
func (t *pendingTrace) getRank() int {
	switch {
	case t.nextPart > 0:
		return unconfirmedRank + 1
	case t.deferral.isRejected:
		return 1 + min(t.deferral.rejectedRounds, requiredRounds)
	case t.deferral.failedRounds == 0:
		return unconfirmedRank
	}
	return 0
}

// evictQueued makes room for the newest additions, if the backend refuses traces and pending is nearly full.
func (w *worker) evictQueued(current *registry.ShardState) {
	if w.countDeferred() == 0 || w.getRoom() >= w.getPageSize() {
		return
	}
	queued := slices.DeleteFunc(w.listQueued(), func(trace *pendingTrace) bool {
		return trace.nextPart > 0 || trace.standby != nil
	})
	w.evictTraces(queued[:min(len(queued), w.pendingLimit/2)], &w.unlisted)
	if end := current.NextSequence - min(current.NextSequence, uint64(w.getPageSize())); end > w.nextSequence {
		w.unlisted = w.unlisted.addRanges([]registry.SequenceRange{{From: w.nextSequence, To: end}})
		w.nextSequence = end
	}
}

// getPageSize returns the number of sequences that one batch lists from the backlog.
func (w *worker) getPageSize() int { return w.pendingLimit / 8 }

func (w *worker) canListBacklog() bool { return len(w.unlisted) > 0 && w.getRoom() > 0 }

// listBacklog moves the first page of unlisted in order to pending, unless a page of queued traces precedes it.
func (w *worker) listBacklog(ctx context.Context, current *registry.ShardState, order batchOrder) error {
	candidates := w.unlisted.selectRange(0, cmp.Or(order.end, math.MaxUint64))
	if len(candidates) == 0 || !w.canListBacklog() {
		return nil
	}
	from, pageSize := candidates[0].From, uint64(w.getPageSize())
	end := from + pageSize
	if order.end > 0 {
		end = candidates[len(candidates)-1].To
		from = max(from, end-min(end, pageSize))
	}
	if queued := order.sortTraces(w.listQueued()); len(queued) >= w.getPageSize() {
		if last := queued[pageSize-1].Sequence; order.end == 0 && last < from || order.end > 0 && last >= end {
			return nil
		}
	}
	for end = min(end, w.nextSequence); from < end; {
		additions, err := w.config.Client.ListAdditions(ctx, w.id, from)
		if err != nil {
			return err
		}
		pageEnd := end
		if len(additions) > 0 {
			pageEnd = min(end, additions[len(additions)-1].Sequence+1)
		}
		w.addListed(current, additions, w.unlisted.selectRange(from, pageEnd))
		w.unlisted, from = w.unlisted.removeRange(from, pageEnd), pageEnd
	}
	return nil
}

// addListed makes the unfinished additions of sequences pending, and counts those that additions lacks as expired.
// resolveUnsettled selects among them.
func (w *worker) addListed(current *registry.ShardState, additions []registry.Addition, sequences sequenceSet) {
	pending := sequenceSet(nil).addRanges(listSequences(w.pending))
	for _, listed := range sequences {
		for _, addition := range additions {
			if sequence := addition.Sequence; listed.From <= sequence && sequence < listed.To {
				w.countExpired(current, listed.From, sequence)
				if listed.From = sequence + 1; !current.HasExportPassed(sequence) && !pending.containsSequence(sequence) {
					w.pending = append(w.pending, &pendingTrace{Addition: addition, isUnsettled: true})
				}
			}
		}
		w.countExpired(current, listed.From, listed.To)
	}
	w.sortPending()
}

// findOldest sets oldest, and removes the additions of the backlog that have expired before it.
func (w *worker) findOldest(ctx context.Context, current *registry.ShardState) error {
	for len(w.unlisted)+len(w.evicted) > 0 {
		from := min(w.unlisted.getFirst(), w.evicted.getFirst())
		if w.oldest != nil && w.oldest.Sequence == from && w.oldestExpiredBefore == current.ExpiredBefore {
			return nil
		}
		additions, err := w.config.Client.ListAdditions(ctx, w.id, from)
		if err != nil {
			return err
		}
		end := w.nextSequence
		if len(additions) > 0 {
			end, w.oldest, w.oldestExpiredBefore = additions[0].Sequence, new(additions[0]), current.ExpiredBefore
		}
		for _, expired := range w.unlisted.selectRange(0, end).addRanges(w.evicted.selectRange(0, end)) {
			w.countExpired(current, expired.From, expired.To)
		}
		w.unlisted, w.evicted = w.unlisted.removeRange(0, end), w.evicted.removeRange(0, end)
	}
	w.oldest = nil
	return nil
}

// countExpired counts the unfinished additions in [from, end), which have expired while they were not pending.
func (w *worker) countExpired(current *registry.ShardState, from, end uint64) {
	isDelegated := w.getFlush().isDelegated
	var skips state.ExportSkips
	for sequence := from; sequence < end; sequence++ {
		if !isDelegated[sequence] && !current.HasExportPassed(sequence) {
			skips.ExpiredMemberships++
		}
	}
	w.recordSkips(skips)
}
