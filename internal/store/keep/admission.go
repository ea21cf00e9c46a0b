// Package keep decides which matches of keep rules a shard stores.
//
// A kept trace must be stored with its whole group, whose cost is unknown until its links are followed. So the matches
// of keep rules are admitted in batches, each after the groups of the previous one are finished. A round takes the
// matches before the link cursor, and rejects those that remain after matchRoundTimeout. A bucket's last matches thus
// delay its sealing by at most two rounds and one batch.
package keep

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	matchRoundTimeout = 30 * time.Second
	// matchGrowthFactor is the most by which a batch exceeds the previous one, from which its duration is estimated.
	matchGrowthFactor = 8
	maxBatchSize      = 4096
)

// RunAdmission admits or rejects the matches of shard, which this node leads, until an error occurs.
func RunAdmission(ctx context.Context, shard *registry.Shard, logger *slog.Logger) error {
	for {
		var linkCursor model.Time
		err := shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
			linkCursor = state.LinkCursor
			return state.QueueHeads[registry.WaitingMatches] < linkCursor
		})
		if err != nil {
			return err
		}
		err = admitMatches(ctx, shard, linkCursor)
		if errors.Is(err, context.DeadlineExceeded) {
			logger.Warn("matches of keep rules count as over the limit because storing is behind", "before", linkCursor)
			err = shard.RejectMatches(ctx, linkCursor)
		}
		if err != nil {
			return err
		}
	}
}

// admitMatches runs one round, for the matches with anchors less than before.
func admitMatches(ctx context.Context, shard *registry.Shard, before model.Time) error {
	deadline := time.Now().Add(matchRoundTimeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	hasMatches, err := waitForGroups(ctx, shard, before)
	for batchSize := 1; err == nil && hasMatches; {
		start := time.Now()
		batchSize, err = shard.AdmitMatches(ctx, before, batchSize)
		if err == nil {
			hasMatches, err = waitForGroups(ctx, shard, before)
		}
		// The next batch gets half of the remaining time, because its groups may be larger.
		factor := min(time.Until(deadline).Seconds()/2/max(time.Since(start), 1).Seconds(), matchGrowthFactor)
		batchSize = min(max(int(float64(batchSize)*factor), 1), maxBatchSize)
	}
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// waitForGroups waits until the kept traces and the link tasks with anchors less than before are finished, or until no
// match with such an anchor waits. It reports whether one does.
func waitForGroups(ctx context.Context, shard *registry.Shard, before model.Time) (hasMatches bool, err error) {
	err = shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
		heads := &state.QueueHeads
		hasMatches = heads[registry.WaitingMatches] < before
		return !hasMatches || before <= min(heads[registry.KeptClaims], heads[registry.KeptRepresentatives],
			heads[registry.DirectLinks], heads[registry.IndirectLinks])
	})
	return hasMatches, err
}
