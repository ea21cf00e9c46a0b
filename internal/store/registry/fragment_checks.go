package registry

import (
	"slices"

	"flowdedup/internal/platform/model"
)

// Whether a record is a fragment is known only once all flows of its bucket are stored. Until then it has the mark
// Partial and a task with the action CheckFragment, which keeps the bucket from being sealed.

// NewFragmentChecks returns the tasks that check members at the ends of their buckets. It reorders members.
func NewFragmentChecks(members []Member, settings model.Settings) (tasks []Task) {
	for bucket, group := range groupByBucket(members, func(member Member) model.Time { return member.Record.Bucket }) {
		id := TaskID{Queue: IncompleteClaims, Anchor: settings.GetBucket(bucket).To - 1}
		tasks = append(tasks, Task{ID: id, Action: CheckFragment, Members: group})
	}
	return tasks
}

// HasStoredClaims reports whether the shard has every record of bucket. It ignores a large claim that waits for one of
// an earlier bucket.
func (s *ShardState) HasStoredClaims(bucket model.TimeRange) bool {
	return s.Progress.CompleteCursor >= bucket.To && s.QueueHeads[IncompleteClaims] >= bucket.To-1 &&
		!bucket.Contains(s.QueueHeads[LargeClaims])
}

// MarkFirstWholeRecords gives the mark Partial to the selected records that would announce their flows with the marks
// from SetMarks, and returns them. It also selects those whose flows wait for the check of an earlier bucket, because
// both records would otherwise be new.
func (w *Writer) MarkFirstWholeRecords(isSelected func(start model.Time) bool) (marked []Member, err error) {
	var newestBucket model.Time
	isPending := map[model.Fingerprint]bool{}
	for _, record := range w.records {
		if newestBucket = max(newestBucket, record.Key.Bucket); isSelected(record.Representative.Start) {
			isPending[record.Key.Fingerprint] = true
		}
	}
	err = w.shard.Read(func(snapshot *Snapshot) {
		if snapshot.addPendingFlows(isPending, newestBucket); len(isPending) == 0 {
			return
		}
		records := slices.DeleteFunc(slices.Clone(w.records), func(record *Record) bool {
			return record.Mark != Whole || !record.IsAnnounced() || !isPending[record.Key.Fingerprint]
		})
		sortByFingerprint(records)
		flows := listEmptyFlows(records)
		snapshot.inheritFirstBuckets(flows, w.shard.view.GetState())
		for _, record := range records {
			if flows[0].Fingerprint != record.Key.Fingerprint {
				flows = flows[1:]
			}
			if flows[0].FirstWhole > record.Key.Bucket {
				record.Mark, marked = Partial, append(marked, Member{Record: record.Key, Trace: record.Representative})
			}
		}
	})
	return marked, err
}

// addPendingFlows adds to isPending the flows that wait for a check in a bucket that ends at or before end.
func (s *Snapshot) addPendingFlows(isPending map[model.Fingerprint]bool, end model.Time) {
	s.scanTasks(IncompleteClaims, end, func(task Task, members *decoder) bool {
		if task.Action == CheckFragment {
			for _, member := range members.readMembers() {
				isPending[member.Record.Fingerprint] = true
			}
		}
		return true
	})
}

// setPartialMarks applies Outcome.PartialRecords.
func (m *machine) setPartialMarks(keys []RecordKey) {
	m.changeRecords(keys, func(_ RecordKey, header *Header) bool {
		if header == nil || header.Mark != Whole || header.IsAnnounced() {
			return false
		}
		header.Mark, header.HasExternalParent = Partial, true
		return true
	})
}

// setWholeMarks applies Outcome.WholeRecords.
func (m *machine) setWholeMarks(keys []RecordKey) {
	m.changeRecords(keys, func(_ RecordKey, header *Header) bool {
		if header == nil || header.Mark != Partial {
			return false
		}
		header.Mark = Whole
		return true
	})
}
