package export

import (
	"context"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A membership that outlives the preferred one is a standby. It holds its shard's cursor until the preferred one is
// exported, so that it can take over, under any leader, if that one expires first.
const (
	standbyPollInterval = time.Second
	// A standby is sent too if the awaited cursor has not moved for standbyTimeout, and no request has failed meanwhile.
	// A deferred trace or another standby can hold that cursor until its expiry.
	standbyTimeout = time.Minute
)

// standby is the state of a pending trace that waits for the export of awaited.
type standby struct {
	awaited registry.Member
	// endSequence follows the sequence of awaited, or is zero if the cursor had passed that. It requires isLocated.
	endSequence uint64
	isLocated   bool
	// cursor is the last known cursor of the awaited shard.
	cursor   uint64
	deadline time.Time
}

func (s *standby) restartTimeout() { s.deadline = time.Now().Add(standbyTimeout) }

// resolveStandbys removes the standbys whose traces are exported, and selects again for those whose awaited
// membership has expired. ownExpiredBefore is the ExpiredBefore of the worker's shard.
func (w *worker) resolveStandbys(ctx context.Context, ownExpiredBefore model.Time) error {
	byShard := map[model.Shard][]*pendingTrace{}
	isPending := map[uint64]bool{}
	for _, trace := range w.pending {
		if isPending[trace.Sequence] = true; trace.standby != nil {
			shard := trace.standby.awaited.Record.Fingerprint.GetShard(len(w.workers))
			byShard[shard] = append(byShard[shard], trace)
		}
	}
	if len(byShard) == 0 {
		return nil
	}
	shards := slices.Sorted(maps.Keys(byShard))
	for _, shard := range shards {
		if err := w.locateAwaited(ctx, shard, byShard[shard]); err != nil {
			return err
		}
	}
	// readProgress follows locateAwaited, which cannot distinguish an expired addition from an exported one.
	states, expiredBefore, err := w.readProgress(ctx, shards)
	if err != nil {
		return err
	}
	hasPassed := map[*pendingTrace]bool{}
	for shard, traces := range byShard {
		for _, trace := range traces {
			if end := trace.standby.endSequence; end == 0 || states[shard].HasExportPassed(end-1) ||
				shard == w.id && end <= w.nextSequence && !isPending[end-1] && !w.containsSequence(end-1) {
				hasPassed[trace] = true
			}
		}
	}
	// Shards expire a bucket at different times. Once one has, a remaining membership in that bucket can appear
	// preferred although it was never selected, so its cursor proves no delivery.
	if len(hasPassed) > 0 {
		if _, expiredBefore, err = w.readProgress(ctx, w.listShards()); err != nil {
			return err
		}
	}
	expiredBefore = max(expiredBefore, ownExpiredBefore)
	isResolved := map[*pendingTrace]bool{}
	var unassigned []registry.Addition
	for _, shard := range shards {
		for _, trace := range byShard[shard] {
			switch state := trace.standby; {
			case trace.Member.Record.Bucket < expiredBefore: // removeExpired removes it.
			case state.awaited.Record.Bucket < expiredBefore:
				isResolved[trace], unassigned = true, append(unassigned, trace.Addition)
			case hasPassed[trace]:
				isResolved[trace] = true
			case state.cursor != states[shard].ExportCursor:
				state.cursor = states[shard].ExportCursor
				state.restartTimeout()
			}
		}
	}
	return w.reselectPending(ctx, func(trace *pendingTrace) bool { return isResolved[trace] }, unassigned, expiredBefore)
}

func (s *Service) listShards() (shards []model.Shard) {
	for _, w := range s.workers {
		shards = append(shards, w.id)
	}
	return shards
}

// readProgress returns the state of each of shards, and their highest ExpiredBefore.
func (w *worker) readProgress(
	ctx context.Context, shards []model.Shard,
) (states map[model.Shard]*registry.ShardState, expiredBefore model.Time, _ error) {
	states = map[model.Shard]*registry.ShardState{}
	for _, shard := range shards {
		summary, err := w.config.Client.GetSummary(ctx, shard, model.TimeRange{})
		if err != nil {
			return nil, 0, err
		}
		states[shard], expiredBefore = &summary.ShardState, max(expiredBefore, summary.ExpiredBefore)
	}
	return states, expiredBefore, nil
}

// locateAwaited sets endSequence in the standbys of traces, which all wait for shard.
func (w *worker) locateAwaited(ctx context.Context, shard model.Shard, traces []*pendingTrace) error {
	endSequences := map[registry.Member]uint64{}
	for _, trace := range traces {
		if !trace.standby.isLocated {
			endSequences[trace.standby.awaited] = 0
		}
	}
	if len(endSequences) == 0 {
		return nil
	}
	summary, err := w.config.Client.GetSummary(ctx, shard, model.TimeRange{})
	if err != nil {
		return err
	}
	for from, missingCount := summary.ExportCursor, len(endSequences); missingCount > 0; {
		additions, err := w.config.Client.ListAdditions(ctx, shard, from)
		if err != nil {
			return err
		} else if len(additions) == 0 {
			break
		}
		for _, addition := range additions {
			from = addition.Sequence + 1
			if end, isAwaited := endSequences[addition.Member]; isAwaited && end == 0 {
				endSequences[addition.Member], missingCount = from, missingCount-1
			}
		}
	}
	for _, trace := range traces {
		if state := trace.standby; !state.isLocated {
			state.endSequence, state.isLocated = endSequences[state.awaited], true
		}
	}
	return nil
}
