package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// A large representative can take minutes to store. It holds GetSealedTo, but only its own bucket lacks a record. So
// the later buckets are sealed before it.

// GetSealedRange returns the time at or before which a bucket must end to be sealed in this shard, and the starts of
// the buckets that are not sealed even then.
func (s *ShardState) GetSealedRange() (end model.Time, exceptions []model.Time) {
	return max(s.GetSealedTo(), s.OthersSealedTo), s.LargeBuckets
}

// addLargeBuckets follows the enqueueing of claims. Only a claim with a mark starts LargeBuckets, because replicas
// before model.FormatVersion5 lack that field.
func (m *machine) addLargeBuckets(claims []Task) {
	isTracked := func(task Task) bool {
		return task.ID.Queue == LargeClaims && (task.GetMark() != NoMark || len(m.State.LargeBuckets) > 0)
	}
	if !slices.ContainsFunc(claims, isTracked) {
		return
	}
	buckets := slices.Clone(m.State.LargeBuckets)
	m.scanTasks(LargeClaims, noAnchor, func(_ Task, members *decoder) bool {
		for _, claim := range members.readMembers() {
			buckets = append(buckets, claim.Record.Bucket)
		}
		return true
	})
	slices.Sort(buckets)
	m.State.LargeBuckets = slices.Compact(buckets)
}

// advanceSealing updates OthersSealedTo and LargeBuckets after a command. The former never decreases, so that no bucket
// is unsealed again when a stored large trace gets link tasks with its old anchor.
func (m *machine) advanceSealing() {
	state := &m.State
	if len(state.LargeBuckets) == 0 {
		return
	}
	others := *state
	others.QueueHeads[LargeClaims] = noAnchor
	others.updateProgress()
	state.OthersSealedTo = max(state.OthersSealedTo, others.GetSealedTo())
	sealedCount, _ := slices.BinarySearch(state.LargeBuckets, m.settings.GetBucket(state.GetSealedTo()).From)
	state.LargeBuckets = state.LargeBuckets[sealedCount:]
}
