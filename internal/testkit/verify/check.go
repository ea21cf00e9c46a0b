package verify

import (
	"fmt"
	"slices"

	"flowdedup/internal/testkit/loadgen"
)

// checkRecords compares the final state of this shard's records with outcomes and adds them to v.ledger.
func (v *verifier) checkRecords(outcomes outcomeTable) {
	v.checkDeadlines()
	v.ledger.StoredLabels = map[uint64][]uint64{}
	for _, bucket := range v.listBuckets() {
		for _, record := range bucket.records {
			if record.bucketMs != bucket.startMs || v.timing.getBucketStart(record.windowStartMs) != bucket.startMs {
				v.addRecordViolation(RuleTime, record, "it is listed in bucket %s", formatTime(bucket.startMs))
			}
			if len(record.members) > 0 {
				v.checkRecord(record, outcomes)
				v.addNovelty(bucket, record, v.getRepresentativeShape(record))
			}
		}
		v.ledger.HasOtherRecords = v.ledger.HasOtherRecords || bucket.hasOtherRecords
	}
}

func (v *verifier) checkRecord(record *observedRecord, outcomes outcomeTable) {
	representative := record.members[0]
	stored := StoredFlow{
		BucketMs: record.bucketMs, OccurrenceCount: record.occurrenceCount,
		Fingerprint: record.fingerprint, TraceID: record.traceID,
	}
	shape := v.getRepresentativeShape(record)
	stored.Shape = shape.hash
	if shape.isComplete != record.isComplete {
		v.addRecordViolation(RuleIdentity, record, "expected complete to be %t", !record.isComplete)
	}
	for _, current := range record.members {
		v.checkMember(record, current, outcomes)
	}
	v.checkGroup(record, outcomes)
	v.ledger.Stored = append(v.ledger.Stored, stored)
	v.ledger.StoredLabels[shape.hash] = shape.labels.Labels
	if record.hasParentFromRepeat {
		v.ledger.ParentsFromRepeats = append(v.ledger.ParentsFromRepeats, stored)
	}
	totals := &v.ledger.Totals
	totals.Records++
	totals.LinkedTraces += int64(len(record.members) - 1)
	if representative.spans&rootSpan != 0 && v.workload.IsOnceOnly(representative.trace) {
		totals.OnceOnlyRecords++
	}
}

// checkMember checks that stored has exactly the spans of a possible window.
func (v *verifier) checkMember(record *observedRecord, stored member, outcomes outcomeTable) {
	id, expected := v.getTraceID(stored.trace), outcomes[stored.trace]
	candidates := filterWindows(expected.windows, stored.canOpenAs)
	if stored.isAmong(candidates) {
		return
	}
	rule, problem := RuleContent, "lacks spans that arrived in its window"
	switch {
	case len(candidates) == 0 && len(expected.windows) > 0:
		rule, problem = RuleTime, "has no window that opens at window_start"
	case stored.spans&^expected.deliveredSpans != 0:
		rule, problem = RuleDurability, "has spans that were refused or never sent"
	case stored.spans&^uniteSpans(candidates) != 0:
		rule, problem = RuleLateSpans, "has spans that arrived outside its window"
	}
	v.addRecordViolation(rule, record, "member %s %s: it has span set %b, possible windows are %v",
		id, problem, stored.spans, expected.windows[:min(len(expected.windows), maxExampleCount)])
}

func (w window) String() string {
	spans := fmt.Sprintf("%b", w.spans)
	if w.getMaxSpans() != w.spans {
		spans += fmt.Sprintf(" and any of %b", w.optional)
	}
	return fmt.Sprintf("{%s +%d ms: %s}", formatTime(w.opening.Min), w.opening.Max-w.opening.Min, spans)
}

func filterWindows(windows []window, isKept func(window) bool) []window {
	return slices.DeleteFunc(slices.Clone(windows), func(w window) bool { return !isKept(w) })
}

func uniteSpans(windows []window) (spans loadgen.SpanSet) {
	for _, current := range windows {
		spans |= current.getMaxSpans()
	}
	return spans
}
