package materialize

import (
	"context"
	"errors"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A kept trace must be stored with its whole group, whose cost is unknown until its links are followed. So the matches
// of keep rules are admitted in batches, each after the groups of the previous one are finished. A round takes the
// matches before the link cursor, and rejects those that remain after matchRoundTimeout. A bucket's last matches thus
// delay its sealing by at most two rounds and one batch.

const (
	matchRoundTimeout = 30 * time.Second
	// matchGrowthFactor is the most by which a batch exceeds the previous one, from which its duration is estimated.
	matchGrowthFactor = 8
)

// runMatches admits or rejects the matches of keep rules, until an error occurs.
func (w *worker) runMatches(ctx context.Context) error {
	for {
		var linkCursor model.Time
		err := w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
			linkCursor = state.LinkCursor
			return state.QueueHeads[registry.WaitingMatches] < linkCursor
		})
		if err != nil {
			return err
		}
		err = w.admitMatches(ctx, linkCursor)
		if errors.Is(err, context.DeadlineExceeded) {
			w.logger.Warn("matches of keep rules count as over the limit because storing is behind", "before", linkCursor)
			err = w.shard.RejectMatches(ctx, linkCursor)
		}
		if err != nil {
			return err
		}
	}
}

// admitMatches runs one round, for the matches with anchors less than before.
func (w *worker) admitMatches(ctx context.Context, before model.Time) error {
	deadline := time.Now().Add(matchRoundTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	hasMatches, err := w.waitForGroups(ctx, before)
	for batchSize := 1; err == nil && hasMatches; {
		start := time.Now()
		batchSize, err = w.shard.AdmitMatches(ctx, before, batchSize)
		if err == nil {
			hasMatches, err = w.waitForGroups(ctx, before)
		}
		// The next batch gets half of the remaining time, because its groups may be larger.
		factor := min(time.Until(deadline).Seconds()/2/max(time.Since(start), 1).Seconds(), matchGrowthFactor)
		batchSize = min(max(int(float64(batchSize)*factor), 1), maxKeptBatchClaims)
	}
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// waitForGroups waits until the kept traces and the link tasks with anchors less than before are finished, or until no
// match with such an anchor waits. It reports whether one does.
func (w *worker) waitForGroups(ctx context.Context, before model.Time) (hasMatches bool, err error) {
	err = w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
		heads := &state.QueueHeads
		hasMatches = heads[registry.WaitingMatches] < before
		return !hasMatches || before <= min(heads[registry.KeptClaims], heads[registry.KeptRepresentatives],
			heads[registry.DirectLinks], heads[registry.IndirectLinks])
	})
	return hasMatches, err
}
