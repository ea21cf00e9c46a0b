// Package keep decides which matches of keep rules a shard stores.
//
// A kept trace must be stored with its whole group, whose cost is unknown until its links are followed. So the matches
// of keep rules are admitted in batches, each after the groups of the previous one are finished. A round takes the
// matches before the link cursor, and rejects those that remain once it has spent matchRoundTimeout on them. The time
// that it waits for other work counts only near the deadline of their bucket. A bucket's last matches thus delay its
// sealing by at most two rounds and one batch. The batches also shrink with the free disk space, and no match is
// admitted while the rules are paused.
package keep

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	matchRoundTimeout = 30 * time.Second
	// maxWaitAfterBucket leaves time for another round, which can have further matches of the same bucket.
	maxWaitAfterBucket = state.MaxWindowPlusLag - matchRoundTimeout
	// matchGrowthFactor is the most by which a batch exceeds the previous one, from which its duration is estimated.
	matchGrowthFactor = 8
	maxBatchSize      = 4096
	// The batches of all shards together get 1/headroomDivisor of the disk space that is left for kept traces.
	headroomDivisor = 4
)

var errPaused = errors.New("the keep rules are paused")

// RunAdmission admits or rejects the matches of shard, which this node leads, until an error occurs.
// getHeadroom returns the disk space in bytes that the node has left for kept traces.
func RunAdmission(
	ctx context.Context, shard *registry.Shard, view state.View, getHeadroom func() int64, logger *slog.Logger,
) error {
	for {
		var oldest, linkCursor model.Time
		err := shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
			oldest, linkCursor = state.QueueHeads[registry.WaitingMatches], state.LinkCursor
			return oldest < linkCursor
		})
		if err != nil {
			return err
		}
		settings := view.GetState().Settings
		bucketEnd := settings.GetBucket(oldest).To
		latestEnd := bucketEnd.Add(maxWaitAfterBucket)
		current := round{shard: shard, view: view, getHeadroom: getHeadroom, before: linkCursor, remaining: matchRoundTimeout}
		err = current.admitMatches(ctx, time.Now().Add(max(latestEnd.Sub(view.GetTime()), matchRoundTimeout)))
		if errors.Is(err, context.DeadlineExceeded) {
			if current.remaining > 0 {
				// The round has waited for other work, and the matches of later buckets can wait longer.
				linkCursor = min(linkCursor, max(bucketEnd, settings.GetBucket(view.GetTime().Add(-maxWaitAfterBucket)).From))
			}
			logger.Warn("matches of keep rules count as over the limit because storing is behind", "before", linkCursor)
		}
		if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errPaused) {
			err = shard.RejectMatches(ctx, linkCursor)
		}
		if err != nil {
			return err
		}
	}
}

// round admits the matches with anchors less than before.
type round struct {
	shard       *registry.Shard
	view        state.View
	getHeadroom func() int64
	before      model.Time
	// remaining is the time that the shard may still spend on those matches.
	remaining time.Duration
	// hasMatches is true if one of them waited at the last call of isSettled.
	hasMatches bool
}

func (r *round) admitMatches(ctx context.Context, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := r.shard.WaitUntil(ctx, r.isSettled)
	for batchSize := 1; err == nil && r.hasMatches; {
		current := r.view.GetState()
		if current.KeepRules != nil && current.KeepRules.IsPaused {
			return errPaused
		}
		available, writtenBefore := r.remaining, r.shard.GetWrittenBytes()
		batchSize, err = r.shard.AdmitMatches(ctx, r.before, batchSize)
		if err == nil {
			err = r.waitForGroups(ctx)
		}
		// The next batch gets half of the remaining time, because its groups may be larger.
		factor := min(r.remaining, time.Until(deadline)).Seconds() / 2 / max(available-r.remaining, 1).Seconds()
		maxBytes := r.getHeadroom() / headroomDivisor / int64(current.Settings.ShardCount)
		factor = min(factor, float64(maxBytes)/float64(max(r.shard.GetWrittenBytes()-writtenBefore, 1)))
		batchSize = min(max(int(float64(batchSize)*min(factor, matchGrowthFactor)), 1), maxBatchSize)
	}
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	return err
}

// waitForGroups waits for isSettled, and subtracts the time outside of isPreempted from r.remaining.
func (r *round) waitForGroups(ctx context.Context) (err error) {
	for isSettled := false; err == nil && !isSettled; {
		start := time.Now()
		limited, cancel := context.WithTimeout(ctx, r.remaining)
		err = r.shard.WaitUntil(limited, func(state *registry.ShardState) bool {
			isSettled = r.isSettled(state)
			return isSettled || r.isPreempted(state)
		})
		cancel()
		r.remaining -= time.Since(start)
		if err == nil && !isSettled {
			err = r.shard.WaitUntil(ctx, func(state *registry.ShardState) bool { return !r.isPreempted(state) })
		}
	}
	return err
}

// isSettled reports whether the groups with anchors less than r.before are finished, or no match of the round waits.
func (r *round) isSettled(state *registry.ShardState) bool {
	heads := &state.QueueHeads
	r.hasMatches = heads[registry.WaitingMatches] < r.before
	return !r.hasMatches ||
		r.before <= min(heads[registry.KeptClaims], heads[registry.KeptRepresentatives], getLinkHead(state))
}

// isPreempted reports whether the admitted traces are stored, and their groups wait for those of later flows.
func (r *round) isPreempted(state *registry.ShardState) bool {
	head := getLinkHead(state)
	return !r.isSettled(state) && r.before <= min(state.QueueHeads[registry.KeptClaims], head) && head < state.LinkCursor
}

// getLinkHead returns the lowest anchor of the link work that precedes the activation of kept traces.
func getLinkHead(state *registry.ShardState) model.Time {
	heads := &state.QueueHeads
	return min(heads[registry.DirectLinks], heads[registry.IndirectLinks], heads[registry.CompleteRepresentatives],
		heads[registry.LargeRepresentatives])
}
