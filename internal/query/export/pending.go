package export

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPendingTraces bounds worker.pending, at about 1 MiB, apart from one page. The worker lists that far ahead, so that
// it can pass many deferred traces, and knows which of the additions that expire were selected.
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
	return w.nextSequence < state.NextSequence && len(w.pending) < maxPendingTraces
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
	isDelegated := w.getFlush().isDelegated
	var skips state.ExportSkips
	for ; w.nextSequence < end; w.nextSequence++ {
		if !isDelegated[w.nextSequence] && !current.HasExportPassed(w.nextSequence) {
			skips.ExpiredMemberships++
		}
	}
	w.recordSkips(skips)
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
	case len(w.pending) > 0:
		w.pendingSince.Store(int64(w.pending[0].StoredAt))
	case w.unsettled != nil:
		w.pendingSince.Store(int64(w.unsettledSince))
	default:
		w.pendingSince.Store(0)
	}
}

// getProgress returns the additions before nextSequence that are not pending.
func (w *worker) getProgress() registry.ExportProgress {
	progress := registry.ExportProgress{Cursor: w.nextSequence, Skips: w.skips}
	for _, trace := range slices.Backward(w.pending) {
		if from := trace.Sequence + 1; from < progress.Cursor {
			progress.Ranges = append(progress.Ranges, registry.SequenceRange{From: from, To: progress.Cursor})
		}
		progress.Cursor = trace.Sequence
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
