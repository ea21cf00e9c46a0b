package export

import (
	"context"
	"maps"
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
	// isDelegated has an entry for the sequence of each such addition. It is true if a later bucket retains the trace.
	// That group sends it after the expiry, so an early selection would cause a duplicate. It also has the delegated
	// additions of earlier flushes that the export has not passed, as during a long wait for the backend.
	isDelegated map[uint64]bool
}

// FlushExpiring returns when the export of shard, which this node leads, has passed or delegated the additions of the
// buckets before expiringBefore, or when ctx ends. Those buckets must get no further additions.
func (s *Service) FlushExpiring(ctx context.Context, shard model.Shard, expiringBefore model.Time) error {
	w := s.workers[shard]
	state, err := w.readState(ctx)
	if err != nil {
		return err
	}
	isDelegated, err := w.listExpiring(ctx, &state, expiringBefore)
	if err != nil || len(isDelegated) == 0 {
		return err
	}
	sequences := slices.Sorted(maps.Keys(isDelegated))
	for sequence, wasDelegated := range w.getFlush().isDelegated {
		if _, isListed := isDelegated[sequence]; wasDelegated && !isListed && !state.HasExportPassed(sequence) {
			isDelegated[sequence] = true
		}
	}
	w.flush.Store(&flushRequest{
		expiringBefore: expiringBefore, endSequence: slices.Max(sequences) + 1, isDelegated: isDelegated,
	})
	return w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
		sequences = slices.DeleteFunc(sequences, func(sequence uint64) bool {
			return isDelegated[sequence] || state.HasExportPassed(sequence)
		})
		return len(sequences) == 0
	})
}

// listExpiring returns flushRequest.isDelegated for the additions after the cursor. It is safe for concurrent use.
func (w *worker) listExpiring(
	ctx context.Context, state *registry.ShardState, expiringBefore model.Time,
) (map[uint64]bool, error) {
	if state.NextSequence-state.ExportCursor > maxScannedAdditions {
		return map[uint64]bool{state.ExportCursor: false, state.NextSequence - 1: false}, nil
	}
	isDelegated := map[uint64]bool{}
	for from := state.ExportCursor; from < state.NextSequence; {
		additions, err := w.config.Client.ListAdditions(ctx, w.id, from)
		if err != nil || len(additions) == 0 {
			return isDelegated, err
		}
		from = additions[len(additions)-1].Sequence + 1
		additions = slices.DeleteFunc(additions, func(addition registry.Addition) bool {
			return addition.Member.Record.Bucket >= expiringBefore || state.HasExportPassed(addition.Sequence)
		})
		ids := make([]model.TraceID, len(additions))
		for index, addition := range additions {
			ids[index] = addition.Member.Trace.ID
		}
		retained, err := w.findPreferred(ctx, ids, expiringBefore)
		if err != nil {
			return nil, err
		}
		for _, addition := range additions {
			_, isDelegated[addition.Sequence] = retained[addition.Member.Trace]
		}
	}
	return isDelegated, nil
}

// getFlush returns the last flushRequest, or one without additions.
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
	isFlushBlocked := w.getRoom() <= 0 && min(w.nextSequence, w.unlisted.getFirst()) < flush.endSequence
	isDue := func(trace *pendingTrace) bool {
		return trace.isUnsettled && (isFlushBlocked || !flush.isDelegated[trace.Sequence] &&
			(trace.Member.Record.Bucket < flush.expiringBefore || isSettled(&trace.Addition, state, now)))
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
