package registry

import (
	"slices"
	"sort"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// Mark tells whether a refusal may have torn a representative. It is final once its bucket is sealed.
type Mark uint8

// The values of Mark.
const (
	// NoMark is that of a bucket before state.State.GetStoredMarksStart. State.MayBePartial decides there.
	NoMark Mark = iota
	Whole
	Partial
)

// NoWholeRecord is the FirstWhole of a flow that has only partial records.
const NoWholeRecord = allBuckets

// IsPartial reports whether a record with mark m, whose representative opened at start, may be partial.
func (m Mark) IsPartial(state *state.State, start model.Time) bool {
	return m == Partial || m == NoMark && state.MayBePartial(start)
}

// The flags that are added to a large claim's mark, except to NoMark.
const (
	// fragmentFlag is for a trace that does not announce its flow.
	fragmentFlag Action = 0x40
	// noveltyFlag is for a record that gets a Novelty.
	noveltyFlag Action = 0x20
)

// NewLargeClaim returns the task that stores claim separately. The task keeps mark and isAnnounced, because the flow's
// next record may be stored first.
func NewLargeClaim(claim Member, anchor model.Time, mark Mark, isAnnounced, hasNovelty bool) Task {
	task := Task{ID: TaskID{Queue: LargeClaims, Anchor: anchor}, Action: Action(mark), Members: []Member{claim}}
	if mark != NoMark && !isAnnounced {
		task.Action |= fragmentFlag
	}
	if hasNovelty {
		task.Action |= noveltyFlag
	}
	return task
}

// GetMark returns the mark of a task of LargeClaims.
func (t Task) GetMark() Mark { return Mark(t.Action &^ (fragmentFlag | noveltyFlag)) }

// SetMarks sets the mark of each record that PutRepresentative has added, and lets Commit find those that are pending.
// The frontier of state must have passed the records.
func (w *Writer) SetMarks(state *state.State, getMark func(trace model.TraceKey, encodedShape []byte) Mark) {
	for _, record := range w.records {
		record.Mark = getMark(record.Representative, record.Shape)
		if HasNovelty(state, record.Representative.Start) {
			record.Novelty = KnownFlow
		}
	}
}

// addBucket updates FirstSeen and FirstWhole for a record, which need not be the newest.
func (f *Flow) addBucket(bucket model.Time, isPartial bool) {
	if f.FirstSeen = min(f.FirstSeen, bucket); f.FirstWhole != 0 && !isPartial {
		f.FirstWhole = min(f.FirstWhole, bucket)
	}
}

// addLargeClaims applies addBucket to flows, which are in order of fingerprint, for the records that are claimed but
// wait in LargeClaims. added has the claims that are about to join that queue.
func (s *Snapshot) addLargeClaims(flows []Flow, added []Task, isPartial func(mark Mark, start model.Time) bool) {
	addTask := func(task Task) {
		for _, claim := range task.Members {
			index, isFound := slices.BinarySearchFunc(flows, claim.Record.Fingerprint,
				func(flow Flow, target model.Fingerprint) int { return flow.Fingerprint.Compare(target) })
			if isFound && task.ID.Queue == LargeClaims {
				isFragment := task.Action&fragmentFlag != 0 && !s.hasRow(getParentKey(claim.Record))
				isExcluded := task.Action&noveltyFlag == 0 && isPartial(task.GetMark(), claim.Trace.Start)
				flows[index].addBucket(claim.Record.Bucket, isFragment || isExcluded)
			}
		}
	}
	s.scanTasks(LargeClaims, noAnchor, func(task Task, members *decoder) bool {
		task.Members = members.readMembers()
		addTask(task)
		return true
	})
	for _, task := range added {
		addTask(task)
	}
}

// findFirstWhole returns the FirstWhole of a stored flow whose entries lack it, because its records have NoMark.
func (s *tableSnapshot) findFirstWhole(flow *Flow, state *state.State) model.Time {
	if !flow.IsAnnounced {
		return NoWholeRecord
	}
	getHeader := func(bucket model.Time) *Header {
		return s.GetHeader(RecordKey{Bucket: bucket, Fingerprint: flow.Fingerprint})
	}
	if !state.MayHavePartialTraces(state.Settings.GetBucket(flow.FirstSeen)) {
		// An expired record counts as announced.
		if header := getHeader(flow.FirstSeen); header == nil || header.IsAnnounced() {
			return flow.FirstSeen
		}
	}
	var stored Flow
	prefix := newKey(flowTable).addID(flow.Fingerprint)
	s.scanTable(prefix, prefix.getEnd(), func(_, value *decoder) bool {
		s.recordError(stored.readEntry(value.data))
		return false
	})
	if stored.FirstWhole != 0 {
		return stored.FirstWhole
	}
	var buckets []model.Time
	for _, run := range stored.Runs {
		for bucket := run.From; bucket < run.To; bucket = bucket.Add(state.Settings.Bucket) {
			// A lasting limit of format version 4 has marked every retained bucket.
			if !state.MayAllBePartial(state.Settings.GetBucket(bucket)) {
				buckets = append(buckets, bucket)
			}
		}
	}
	isVersion3 := func(header *Header) bool { return header != nil && header.StoredAt < state.Version4From }
	for len(buckets) > 0 {
		header := getHeader(buckets[0])
		if header != nil && !header.Mark.IsPartial(state, header.Representative.Start) {
			if header.IsAnnounced() {
				return buckets[0]
			}
			// At format version 4, no record after an unmarked fragment is new. An expired earlier one may have been.
			if !state.HasSkippedVersion4() && getHeader(flow.FirstSeen) != nil {
				return NoWholeRecord
			}
		}
		if buckets = buckets[1:]; isVersion3(header) && !header.IsAnnounced() {
			// Format version 3 stores no external parent, so its other records are fragments too.
			buckets = buckets[sort.Search(len(buckets), func(index int) bool { return !isVersion3(getHeader(buckets[index])) }):]
		}
	}
	return NoWholeRecord
}
