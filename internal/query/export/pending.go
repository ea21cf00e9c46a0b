package export

import (
	"cmp"
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPendingTraces bounds the deferred traces of worker.pending, and separately its other traces, at about 2 MiB each.
// The worker lists that far ahead, so that it knows which of the additions that expire were selected.
const maxPendingTraces = 8192

// pendingTrace is an addition for which its trace is exported.
type pendingTrace struct {
	registry.Addition
	// The parts before nextPart are delivered or skipped. partCount is zero until the trace has been read to its end.
	nextPart, partCount int
	// lastPartHash is tracePart.hash of the part before nextPart.
	lastPartHash uint64
	// slowPartEnd follows the last part that was in a request which failed after slowFailureThreshold.
	slowPartEnd int
	// lastSkip is the deferral of the last skipped part, or nil if no part has been skipped.
	lastSkip *deferral
	// deferral is nil unless the part at nextPart has failed alone.
	deferral *deferral
	// standby is nil unless another membership of the trace is preferred.
	standby *standby
	// isUnsettled is true if a flush has listed the addition before it has settled. It is not selected yet.
	isUnsettled bool
}

func (t *pendingTrace) isFinished() bool { return t.partCount > 0 && t.nextPart == t.partCount }

// isLikelyToHang reports whether the part at nextPart has failed slowly or alone.
func (t *pendingTrace) isLikelyToHang() bool { return t.deferral != nil || t.nextPart < t.slowPartEnd }

func (w *worker) canListMore(state *registry.ShardState) bool {
	return w.nextSequence < state.NextSequence && w.getRoom() > 0
}

func (w *worker) countDeferred() (count int) {
	for _, trace := range w.pending {
		if trace.deferral != nil {
			count++
		}
	}
	return count
}

// getRoom returns the number of traces that pending can still take, which can be negative.
func (w *worker) getRoom() int { return w.pendingLimit - len(w.pending) + w.countDeferred() }

func (w *worker) sortPending() {
	slices.SortFunc(w.pending, func(a, b *pendingTrace) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

// fillPending appends the selected additions that have settled to pending, and those that a flush needs.
func (w *worker) fillPending(ctx context.Context, state *registry.ShardState) error {
	w.nextSequence, w.unsettled = max(w.nextSequence, state.ExportCursor), nil
	for w.canListMore(state) {
		additions, err := w.config.Client.ListAdditions(ctx, w.id, w.nextSequence)
		if err != nil {
			return err
		}
		first := state.NextSequence
		if len(additions) > 0 {
			first = additions[0].Sequence
			w.pendingSince.CompareAndSwap(0, int64(additions[0].StoredAt))
		}
		// A shard's first export starts with what is retained, so the additions before that are no skips.
		if !w.hasListed && state.ExportCursor == 0 && state.ExportSkips == nil {
			w.nextSequence = first
		}
		w.hasListed = true
		w.passExpired(state, first)
		settledCount, changed := w.countSettled(additions)
		unfinished := slices.DeleteFunc(slices.Clone(additions[:settledCount]), func(addition registry.Addition) bool {
			return state.HasExportPassed(addition.Sequence)
		})
		selected, err := w.selectAdditions(ctx, unfinished, 0)
		if err != nil {
			return err
		}
		w.pending = append(w.pending, selected...)
		flushEnd := w.getFlush().endSequence
		for index, addition := range additions {
			if index >= settledCount && addition.Sequence >= flushEnd {
				w.unsettled, w.unsettledSince = changed, addition.StoredAt
				return nil
			}
			if index >= settledCount && !state.HasExportPassed(addition.Sequence) {
				w.pending = append(w.pending, &pendingTrace{Addition: addition, isUnsettled: true})
			}
			w.passExpired(state, addition.Sequence)
			w.nextSequence++
		}
	}
	return nil
}

// passExpired raises nextSequence to end, over additions that have expired before they were listed.
func (w *worker) passExpired(current *registry.ShardState, end uint64) {
	w.countExpired(current, w.nextSequence, end)
	w.nextSequence = max(w.nextSequence, end)
}

// removeExpired removes the pending traces whose groups have expired. It counts them as passExpired does, except those
// that count as rejected.
func (w *worker) removeExpired(expiredBefore model.Time) {
	isDelegated := w.getFlush().isDelegated
	var skips state.ExportSkips
	w.pending = slices.DeleteFunc(w.pending, func(trace *pendingTrace) bool {
		isExpired := trace.Member.Record.Bucket < expiredBefore
		if isExpired && trace.lastSkip == nil && !isDelegated[trace.Sequence] {
			skips.ExpiredMemberships++
		}
		return isExpired
	})
	w.recordSkips(skips)
}

// removeFinished counts the delivered traces, and updates pendingSince.
func (w *worker) removeFinished() {
	w.pending = slices.DeleteFunc(w.pending, func(trace *pendingTrace) bool {
		if trace.isFinished() && trace.lastSkip == nil {
			w.sentTraces.Inc()
		}
		return trace.isFinished()
	})
	switch {
	case w.oldest != nil && (len(w.pending) == 0 || w.oldest.Sequence < w.pending[0].Sequence):
		w.pendingSince.Store(int64(w.oldest.StoredAt))
	case len(w.pending) > 0:
		w.pendingSince.Store(int64(w.pending[0].StoredAt))
	case w.unsettled != nil:
		w.pendingSince.Store(int64(w.unsettledSince))
	default:
		w.pendingSince.Store(0)
	}
}

// getProgress returns the additions before nextSequence that are neither pending nor in the backlog.
func (w *worker) getProgress() registry.ExportProgress {
	progress := registry.ExportProgress{Cursor: w.nextSequence, Skips: w.skips}
	unfinished := slices.Concat(w.unlisted, w.evicted).addRanges(listSequences(w.pending))
	for _, next := range slices.Backward(unfinished) {
		if next.To < progress.Cursor {
			progress.Ranges = append(progress.Ranges, registry.SequenceRange{From: next.To, To: progress.Cursor})
		}
		progress.Cursor = next.From
	}
	slices.Reverse(progress.Ranges)
	return progress
}

// listQueued returns the unfinished traces that are selected, are not deferred and wait for no other shard.
func (w *worker) listQueued() (traces []*pendingTrace) {
	for _, trace := range w.pending {
		isWaiting := trace.isUnsettled || trace.standby != nil && time.Now().Before(trace.standby.deadline)
		if trace.deferral == nil && !trace.isFinished() && !isWaiting {
			traces = append(traces, trace)
		}
	}
	return traces
}
