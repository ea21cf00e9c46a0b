package export

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A trace can join a group until that expires, so its addition may have no time to settle, or may follow one that has
// not settled. The shard therefore removes a bucket only after FlushExpiring.

// maxScannedAdditions bounds the backlog that FlushExpiring searches. It flushes all of a longer one.
const maxScannedAdditions = 1 << 18

// flushRequest makes a worker list the additions before endSequence, and select those of the buckets before
// expiringBefore, even if they have not settled.
type flushRequest struct {
	expiringBefore model.Time
	endSequence    uint64
}

// FlushExpiring returns when the export of shard, which this node leads, has passed the additions of the buckets before
// expiringBefore, or when ctx ends. Those buckets must get no further additions.
func (s *Service) FlushExpiring(ctx context.Context, shard model.Shard, expiringBefore model.Time) error {
	w := s.workers[shard]
	sequences, err := w.listExpiring(ctx, expiringBefore)
	if err != nil || len(sequences) == 0 {
		return err
	}
	w.flush.Store(&flushRequest{expiringBefore: expiringBefore, endSequence: sequences[len(sequences)-1] + 1})
	return w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
		sequences = slices.DeleteFunc(sequences, state.HasExportPassed)
		return len(sequences) == 0
	})
}

// listExpiring returns the ascending sequences of the additions after the cursor that may be in a bucket before
// expiringBefore. It is safe for concurrent use.
func (w *worker) listExpiring(ctx context.Context, expiringBefore model.Time) (sequences []uint64, _ error) {
	state, err := w.readState(ctx)
	if err != nil {
		return nil, err
	}
	if state.NextSequence-state.ExportCursor > maxScannedAdditions {
		return []uint64{state.ExportCursor, state.NextSequence - 1}, nil
	}
	for from := state.ExportCursor; from < state.NextSequence; {
		additions, err := w.config.Client.ListAdditions(ctx, w.id, from)
		if err != nil || len(additions) == 0 {
			return sequences, err
		}
		for _, addition := range additions {
			if from = addition.Sequence + 1; addition.Member.Record.Bucket < expiringBefore {
				sequences = append(sequences, addition.Sequence)
			}
		}
	}
	return sequences, nil
}

// getFlush returns the last flushRequest, or the zero value.
func (w *worker) getFlush() flushRequest {
	if request := w.flush.Load(); request != nil {
		return *request
	}
	return flushRequest{}
}

// resolveUnsettled selects among the unsettled traces of pending those that have settled since, or that expire. It
// selects among all if they keep a flush from listing its additions. An early selection can only cause a duplicate.
func (w *worker) resolveUnsettled(ctx context.Context) error {
	flush, state, now := w.getFlush(), w.config.Metadata.GetState(), w.config.Metadata.GetTime()
	isFlushBlocked := len(w.pending) >= maxPendingTraces && w.nextSequence < flush.endSequence
	isDue := func(trace *pendingTrace) bool {
		return trace.isUnsettled && (isFlushBlocked || trace.Member.Record.Bucket < flush.expiringBefore ||
			isSettled(&trace.Addition, state, now))
	}
	var additions []registry.Addition
	for _, trace := range w.pending {
		if isDue(trace) {
			additions = append(additions, trace.Addition)
		}
	}
	if len(additions) == 0 {
		return nil
	}
	return w.reselectPending(ctx, isDue, additions, 0)
}
