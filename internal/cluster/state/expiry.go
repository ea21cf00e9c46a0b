package state

import (
	"slices"
	"time"

	"flowdedup/internal/platform/model"
)

// The metadata leader alone decides which buckets expire, so a stale setting or a wrong clock of another node deletes
// nothing. The age of a bucket is the cluster time since its end without the gaps between two versions. A gap is a step
// of the clock or the downtime of the quorum, and no clock can tell which of the two it was.

const (
	// longTimeGap exceeds the distance between cluster time and the first epoch of a new stream.
	longTimeGap = time.Minute
	// MaxTimeGapCount bounds Expiry.Gaps.
	MaxTimeGapCount = 256
)

// Expiry holds the decisions about the retention of buckets.
type Expiry struct {
	// Horizon is read through State.GetExpiryHorizon.
	Horizon model.Time `cbor:",omitempty"`
	// DeletedBefore is the time before which every shard has removed its buckets. Their marks are kept until then.
	DeletedBefore model.Time `cbor:",omitempty"`
	// Gaps lists, in ascending order, the ranges of cluster time after Horizon that age no bucket.
	Gaps []model.TimeRange `cbor:",omitempty"`
	// RestoredBefore, unless zero, is the last time of the backup from which the cluster was restored. Until the buckets
	// before it have expired or an operator sets the retention, a member's longer option applies instead of the setting.
	RestoredBefore model.Time `cbor:",omitempty"`
}

// GetExpiryHorizon returns the start of the oldest bucket that has not expired, or zero. It never decreases. Shards
// remove the earlier buckets shortly afterwards.
func (s *State) GetExpiryHorizon() model.Time { return s.Expiry.Horizon }

// GetEffectiveRetention returns the age at which a bucket expires. See Expiry.RestoredBefore.
func (s *State) GetEffectiveRetention() time.Duration {
	retention := s.Limits.Retention
	if s.Expiry.RestoredBefore != 0 {
		for _, member := range s.Members {
			if member.Options != nil {
				retention = max(retention, member.Options.Limits.Retention)
			}
		}
	}
	return retention
}

// GetRetentionStart returns the latest time whose age has reached the effective retention in this version.
func (s *State) GetRetentionStart() model.Time {
	return s.Expiry.SubtractAge(s.Time, s.GetEffectiveRetention())
}

// HasLongTimeGapAfter reports whether one gap covers at least longTimeGap from epoch on.
func (s *State) HasLongTimeGapAfter(epoch model.Epoch) bool {
	start := s.Settings.GetEpochStart(epoch)
	return slices.ContainsFunc(s.Expiry.Gaps, func(gap model.TimeRange) bool {
		return gap.To.Sub(max(gap.From, start)) >= longTimeGap
	})
}

// AddGap appends gap. Beyond MaxTimeGapCount, the shortest gap moves to the start of its successor, which makes no
// bucket older.
func (e *Expiry) AddGap(gap model.TimeRange) {
	gaps := append(slices.Clip(e.Gaps), gap)
	if len(gaps) > MaxTimeGapCount {
		shortest := 0
		for index, candidate := range gaps[:len(gaps)-1] {
			if candidate.To-candidate.From < gaps[shortest].To-gaps[shortest].From {
				shortest = index
			}
		}
		gaps[shortest+1].From -= gaps[shortest].To - gaps[shortest].From
		gaps = slices.Delete(gaps, shortest, shortest+1)
	}
	e.Gaps = gaps
}

// SkipGap returns the end of the gap that contains t, or else t.
func (e *Expiry) SkipGap(t model.Time) model.Time {
	for _, gap := range e.Gaps {
		if gap.Contains(t) {
			t = gap.To
		}
	}
	return t
}

// SubtractAge returns the latest time that has reached age at now.
func (e *Expiry) SubtractAge(now model.Time, age time.Duration) model.Time {
	moment := now.Add(-age)
	for _, gap := range slices.Backward(e.Gaps) {
		if moment < gap.To {
			moment -= gap.To - gap.From
		}
	}
	return moment
}
