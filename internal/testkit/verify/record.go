package verify

import (
	"fmt"
	"slices"

	"flowdedup/internal/testkit/loadgen"
)

// recordHeader is the fields of a record that never change. Times are Unix milliseconds.
type recordHeader struct {
	bucketMs, windowStartMs, storedAtMs int64
	fingerprint, traceID                hexID
	isComplete                          bool
}

func (h recordHeader) String() string {
	return fmt.Sprintf("record %s/%s (trace %s, window_start %s, stored_at %s, complete %t)", formatTime(h.bucketMs),
		h.fingerprint, h.traceID, formatTime(h.windowStartMs), formatTime(h.storedAtMs), h.isComplete)
}

// verdict has the fields new and subset_of. It is zero until the cluster sets one of them.
type verdict struct {
	isNew    bool
	subsetOf hexID
}

// observedRecord is the state of a record in its latest read.
type observedRecord struct {
	recordHeader
	lastRead        int // the bucket's readCount
	occurrenceCount int64
	isTruncated     bool
	firstSeenMs     int64
	verdict         verdict
	// isAnnounced is true if the record is complete or has an external parent.
	isAnnounced     bool
	unresolvedLinks []hexID
	// hasParentFromRepeat selects the record for Ledger.ParentsFromRepeats.
	hasParentFromRepeat bool
	// members are in the order of their first appearance, the representative first. It is empty if no read had valid
	// content.
	members []member
	// sealedMemberCount is the number of members in the first read after sealing, and 0 before that read.
	sealedMemberCount int
}

func findMember(members []member, trace loadgen.TraceNumber) int {
	return slices.IndexFunc(members, func(m member) bool { return m.trace == trace })
}

func (v *verifier) addRecordViolation(rule Rule, record *observedRecord, format string, arguments ...any) {
	v.violations.addViolation(rule, "%s: %s", record.recordHeader, fmt.Sprintf(format, arguments...))
}

// observeRecord checks the content of one line of a read, and that it continues the earlier reads. It ignores the
// records of other clients unless they replace one of this shard. It is called concurrently.
func (v *verifier) observeRecord(bucket *observedBucket, line *apiRecord) {
	current := &observedRecord{
		recordHeader: recordHeader{
			bucketMs: line.Bucket.UnixMilli(), windowStartMs: line.WindowStart.UnixMilli(),
			storedAtMs: line.StoredAt.UnixMilli(), fingerprint: line.Fingerprint, traceID: line.TraceID,
			isComplete: line.IsComplete,
		},
		lastRead: bucket.readCount, occurrenceCount: line.OccurrenceCount,
		isTruncated: line.IsTruncated, unresolvedLinks: line.UnresolvedLinks,
		firstSeenMs: line.FirstSeen.UnixMilli(), verdict: verdict{line.IsNew, line.SubsetOf},
		isAnnounced: line.IsComplete || line.HasExternalParent,
	}
	_, isOwn := v.workload.FindTrace(line.TraceID)
	if isOwn {
		var err error
		if current.members, err = v.decodeMembers(line); err != nil {
			v.addRecordViolation(RuleContent, current, "%v", err)
		} else {
			// Filling the cache here uses all cores, and checkRecords one. A later change of v.identities would affect
			// only the shape's hash.
			if expected := v.getRepresentativeShape(current); v.hasAllDurations {
				v.checkDurations(current, line, expected)
			}
		}
	}
	if bucket.isSealed {
		current.sealedMemberCount = len(current.members)
	}
	bucket.mutex.Lock()
	defer bucket.mutex.Unlock()
	if !line.IsComplete {
		bucket.lastIncompleteMs = max(bucket.lastIncompleteMs, current.storedAtMs)
		bucket.hasTornShapes = bucket.hasTornShapes || line.MayBePartial
	}
	if previous := bucket.records[line.Fingerprint]; previous != nil {
		v.compareReads(previous, current)
	}
	if isOwn {
		bucket.records[line.Fingerprint] = current
	}
	bucket.hasOtherRecords = bucket.hasOtherRecords || len(current.members) == 0
}

// compareReads checks P3 for two reads of one fingerprint, and carries the history of previous over to current.
func (v *verifier) compareReads(previous, current *observedRecord) {
	switch {
	case previous.lastRead == current.lastRead:
		v.addRecordViolation(RuleUniqueness, previous, "the same read also has %s", current.recordHeader)
		return
	case previous.recordHeader != current.recordHeader:
		v.addRecordViolation(RuleUniqueness, previous, "it was replaced by %s", current.recordHeader)
		return
	case len(current.members) == 0:
		return
	case previous.verdict != current.verdict && (previous.verdict != verdict{} || previous.sealedMemberCount > 0):
		v.addRecordViolation(RuleNovelty, current, "its verdict changed from %+v to %+v", previous.verdict, current.verdict)
	case previous.sealedMemberCount > 0:
		current.sealedMemberCount = previous.sealedMemberCount
		if previous.occurrenceCount != current.occurrenceCount {
			v.addRecordViolation(RuleCounts, current, "occurrence_count changed from %d to %d after sealing",
				previous.occurrenceCount, current.occurrenceCount)
		}
	}
	ordered := make([]member, 0, len(current.members))
	for _, before := range previous.members {
		index := slices.IndexFunc(current.members, before.isSameWindow)
		if index < 0 {
			v.addRecordViolation(RuleUniqueness, current, "member %s disappeared", v.getTraceID(before.trace))
			continue
		}
		after := current.members[index]
		if after.spans != before.spans {
			v.addRecordViolation(RuleUniqueness, current, "the span set of member %s changed from %b to %b",
				v.getTraceID(before.trace), before.spans, after.spans)
		}
		ordered = append(ordered, after)
		current.members = slices.Delete(current.members, index, index+1)
	}
	current.members = append(ordered, current.members...)
}

func (v *verifier) getTraceID(trace loadgen.TraceNumber) hexID { return v.workload.GetTraceID(trace) }
