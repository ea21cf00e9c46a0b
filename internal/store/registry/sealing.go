package registry

import (
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// A large representative can take minutes to store. It holds GetSealedTo, but only its own bucket lacks a record. So
// the later buckets are sealed before it. Likewise, a large linked trace holds only the buckets of its groups.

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
	if slices.ContainsFunc(claims, isTracked) {
		m.extendLargeBuckets(nil)
	}
}

// extendLargeBuckets adds starts to LargeBuckets, which has the bucket of every large claim unless it is empty.
func (m *machine) extendLargeBuckets(starts []model.Time) {
	buckets := slices.Concat(m.State.LargeBuckets, starts)
	m.scanTasks(LargeClaims, noAnchor, func(_ Task, members *decoder) bool {
		for _, claim := range members.readMembers() {
			buckets = append(buckets, claim.Record.Bucket)
		}
		return true
	})
	slices.Sort(buckets)
	m.State.LargeBuckets = slices.Compact(buckets)
}

// NewLargeMemberTask returns a task whose members are one large trace, which their groups have admitted and which is
// not stored yet. It is never due, because the link worker finishes it with that trace.
func NewLargeMemberTask(anchor model.Time) Task {
	return Task{ID: TaskID{Queue: DeferredIndirectLinks, Anchor: anchor}, Action: AddLargeMember, Due: noAnchor}
}

// ListLargeMemberTasks returns the tasks with the action AddLargeMember.
func (s *Snapshot) ListLargeMemberTasks() (tasks []Task) {
	s.scanTasks(DeferredIndirectLinks, noAnchor, func(task Task, members *decoder) bool {
		if task.Action == AddLargeMember {
			task.Members = members.readMembers()
			tasks = append(tasks, task)
		}
		return true
	})
	return tasks
}

// addLargeMemberBuckets adds the buckets of the records and of the anchor of task to LargeBuckets, unless they are
// sealed.
func (m *machine) addLargeMemberBuckets(task Task) {
	starts := []model.Time{m.settings.GetBucket(task.ID.Anchor).From}
	for _, member := range task.Members {
		starts = append(starts, member.Record.Bucket)
	}
	sealedTo, _ := m.State.GetSealedRange()
	firstUnsealed := m.settings.GetBucket(sealedTo).From
	m.extendLargeBuckets(slices.DeleteFunc(starts, func(start model.Time) bool { return start < firstUnsealed }))
}

// advanceSealing updates OthersSealedTo and LargeBuckets after a command. The former never decreases, so that no bucket
// is unsealed again when a stored large trace gets link tasks with its old anchor.
func (m *machine) advanceSealing() {
	state := &m.State
	// The anchor of a task with AddLargeMember is in one of LargeBuckets, or before OthersSealedTo.
	if len(state.LargeBuckets) == 0 && state.OthersSealedTo <= state.GetSealedTo() {
		return
	}
	others := *state
	if len(state.LargeBuckets) > 0 {
		others.QueueHeads[LargeClaims] = noAnchor
	}
	others.QueueHeads[DeferredIndirectLinks] = noAnchor
	m.scanTasks(DeferredIndirectLinks, noAnchor, func(task Task, _ *decoder) bool {
		if task.Action != AddLargeMember {
			others.QueueHeads[DeferredIndirectLinks] = task.ID.Anchor
		}
		return task.Action == AddLargeMember
	})
	var waiting []model.Time
	others.UnjudgedFrom, waiting = m.skipLargeFirstRecords()
	others.updateProgress()
	state.OthersSealedTo = max(state.OthersSealedTo, others.GetSealedTo())
	sealedCount, _ := slices.BinarySearch(state.LargeBuckets, m.settings.GetBucket(state.GetSealedTo()).From)
	state.LargeBuckets = state.LargeBuckets[sealedCount:]
	m.sealFinishedLargeBuckets(others.GetSealedTo(), waiting)
}

// skipLargeFirstRecords returns the lowest anchor of a batch with a record outside LargeBuckets, or zero, and the
// buckets of the batches before it. Their verdicts may wait for a large trace.
func (m *machine) skipLargeFirstRecords() (anchor model.Time, waiting []model.Time) {
	m.scanFirstRecords(func(id BatchID, members *decoder) bool {
		for _, member := range members.readMembers() {
			if bucket := member.Record.Bucket; !slices.Contains(m.State.LargeBuckets, bucket) {
				anchor = id.Anchor
			} else if !slices.Contains(waiting, bucket) {
				waiting = append(waiting, bucket)
			}
		}
		return anchor == 0
	})
	return anchor, waiting
}

// sealFinishedLargeBuckets removes those of LargeBuckets that end at or before othersTo, are not in waiting and have no
// task for a large trace. It acts only behind a claim of model.FormatVersion6, because earlier replicas do not.
func (m *machine) sealFinishedLargeBuckets(othersTo model.Time, waiting []model.Time) {
	if len(m.State.LargeBuckets) < 2 {
		return
	}
	hasVersion6Claim := false
	for _, task := range append(m.ListTasks(LargeClaims, noAnchor, math.MaxInt), m.ListLargeMemberTasks()...) {
		hasVersion6Claim = hasVersion6Claim || task.ID.Queue == LargeClaims && task.Action&noveltyFlag != 0
		waiting = append(waiting, m.settings.GetBucket(task.ID.Anchor).From)
		for _, member := range task.Members {
			waiting = append(waiting, m.settings.GetBucket(member.Record.Bucket).From)
		}
	}
	if hasVersion6Claim {
		m.State.LargeBuckets = slices.DeleteFunc(slices.Clone(m.State.LargeBuckets), func(start model.Time) bool {
			return m.settings.GetBucket(start).To <= othersTo && !slices.Contains(waiting, start)
		})
	}
}
