package control

import (
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

const (
	// minTimeGap is the difference between the times of two consecutive versions from which it ages no bucket.
	minTimeGap = state.ClockStepThreshold / 2
	// retentionDelay is the time for which a leader must have had a retention before it applies it. Meanwhile a mistyped
	// value can be corrected, and starting nodes apply their options.
	retentionDelay = 10 * time.Second
	// minRestoreDowntime is the downtime from which a start counts as a restore, unless the retention is shorter.
	minRestoreDowntime = time.Hour
)

// AdvanceTime sets the time of a cloned state. uptime is the age of the leader's process.
func AdvanceTime(state *state.State, now model.Time, uptime time.Duration) {
	gap := model.TimeRange{From: state.Time, To: now}
	state.Time = max(state.Time, now)
	length := gap.To.Sub(gap.From)
	if length < minTimeGap {
		return
	}
	state.Expiry.AddGap(gap)
	if length-uptime >= min(state.Limits.Retention, minRestoreDowntime) {
		state.Expiry.RestoredBefore = gap.From
	}
}

// expiryObserver is the controller's part of expiry.
type expiryObserver struct {
	// retention has been the effective retention since the monotonic time retentionFrom.
	retention     time.Duration
	retentionFrom time.Duration
}

func (c *Controller) updateExpiry(state *state.State, now time.Duration) {
	expiry, retention := &state.Expiry, state.GetEffectiveRetention()
	if retention != c.expiry.retention {
		c.expiry = expiryObserver{retention: retention, retentionFrom: now}
	}
	horizon := expiry.Horizon
	if now-c.expiry.retentionFrom >= retentionDelay {
		if due := state.Settings.GetBucket(min(state.GetRetentionStart(), state.Cursor)).From; due > state.Settings.Origin {
			horizon = max(horizon, due)
		}
	}
	isExpired := func(gap model.TimeRange) bool { return gap.To <= horizon }
	if slices.ContainsFunc(expiry.Gaps, isExpired) {
		// The result is nil if it is empty, as after decoding.
		expiry.Gaps = append([]model.TimeRange(nil), slices.DeleteFunc(slices.Clone(expiry.Gaps), isExpired)...)
	}
	if expiry.RestoredBefore < horizon {
		expiry.RestoredBefore = 0
	}
	expiry.Horizon = horizon
	deletedBefore := c.observeShard(0).expiredBefore
	for shard := range state.Shards {
		deletedBefore = min(deletedBefore, c.observeShard(model.Shard(shard)).expiredBefore)
	}
	expiry.DeletedBefore = max(expiry.DeletedBefore, deletedBefore)
}
