package verify

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newRecordDefect returns a defect that applies edit to every record.
func newRecordDefect(edit func(record *referenceRecord, isSealed bool)) defect {
	return defect{editRecords: func(records []referenceRecord, isSealed bool) []referenceRecord {
		for index := range records {
			edit(&records[index], isSealed)
		}
		return records
	}}
}

// newSpanListDefect returns a defect that replaces the spans of every representative with the result of edit.
func newSpanListDefect(edit func(trace *referenceTrace, isSealed bool) []resolvedSpan) defect {
	return newRecordDefect(func(record *referenceRecord, isSealed bool) {
		edited := *record.members[0]
		edited.spans = edit(&edited, isSealed)
		record.members[0] = &edited
	})
}

func removeLastSpan(trace *referenceTrace) []resolvedSpan {
	return trace.spans[:max(1, len(trace.spans)-1)]
}

func requireDefectsViolate(t *testing.T, rule Rule, defects map[string]defect) {
	t.Parallel()
	for name, injected := range defects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(1)
			s.server.defect, s.load.RetryTimeout, s.load.Duration = injected, time.Second, 5*time.Second
			s.checks.Deadline, s.checks.SealTimeout = 15*time.Second, 25*time.Second
			report := s.runAndMerge(t)
			require.Contains(t, report.Violations, rule)
			require.ErrorContains(t, report.GetError(), string(rule))
		})
	}
}

func TestDetectsP1Defects(t *testing.T) {
	requireDefectsViolate(t, RuleDurability, map[string]defect{
		"acknowledged request lost": {lostFraction: 0.05},
		"refused request saved":     {savedRefusalFraction: 0.1},
	})
}

func TestDetectsP2Defects(t *testing.T) {
	requireDefectsViolate(t, RuleCoverage, map[string]defect{
		"rare flow skipped": {editRecords: func(records []referenceRecord, _ bool) []referenceRecord {
			return slices.DeleteFunc(records, func(record referenceRecord) bool { return record.OccurrenceCount == 1 })
		}},
		"stored after the deadline": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.StoredAt = record.StoredAt.Add(time.Minute)
		}),
		"sealed after the deadline": {sealDelay: 16 * time.Second},
		"never sealed":              {sealDelay: time.Hour},
	})
}

func TestDetectsP3Defects(t *testing.T) {
	requireDefectsViolate(t, RuleUniqueness, map[string]defect{
		"two representatives": {editRecords: func(records []referenceRecord, _ bool) []referenceRecord {
			return append(records, records[0])
		}},
		"record disappears": {editRecords: func(records []referenceRecord, isSealed bool) []referenceRecord {
			if isSealed {
				return records[1:]
			}
			return records
		}},
		"representative replaced": newRecordDefect(func(record *referenceRecord, isSealed bool) {
			if isSealed && len(record.repeats) > 0 {
				record.members = record.repeats[:1]
				record.TraceID, record.WindowStart = record.members[0].id, record.members[0].opening
			}
		}),
		"readable before it is whole": newSpanListDefect(func(trace *referenceTrace, isSealed bool) []resolvedSpan {
			if isSealed {
				return trace.spans
			}
			return removeLastSpan(trace)
		}),
		"group shrinks": newRecordDefect(func(record *referenceRecord, isSealed bool) {
			if isSealed {
				record.members = record.members[:1]
			}
		}),
	})
}

func TestDetectsP4Defects(t *testing.T) {
	requireDefectsViolate(t, RuleContent, map[string]defect{
		"span missing": newSpanListDefect(func(trace *referenceTrace, _ bool) []resolvedSpan {
			return removeLastSpan(trace)
		}),
		"exact copy stored": newSpanListDefect(func(trace *referenceTrace, _ bool) []resolvedSpan {
			return slices.Concat(trace.spans, trace.spans[:1])
		}),
		"attribute changed": {editSpan: func(span resolvedSpan) { span.Attributes().PutStr("user.id", "other") }},
		"end time changed":  {editSpan: func(span resolvedSpan) { span.SetEndTimestamp(span.EndTimestamp() + 1) }},
		"resource changed":  {editSpan: func(span resolvedSpan) { span.resource.Resource().Attributes().Clear() }},
		"scope changed":     {editSpan: func(span resolvedSpan) { span.scope.Scope().SetVersion("") }},
		"incoming links ignored": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.members = record.members[:min(len(record.members), 1+len(record.members[0].links))]
		}),
		"outgoing links ignored": newRecordDefect(func(record *referenceRecord, _ bool) {
			if len(record.members[0].links) > 0 {
				record.members = record.members[:1]
			}
		}),
		"links followed only after sealing": newRecordDefect(func(record *referenceRecord, _ bool) {
			if getClusterTime().Sub(record.Bucket) < 2*testBucket {
				record.members = record.members[:1]
			}
		}),
		"unlinked member": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.members = append(record.members, record.repeats[:min(1, len(record.repeats))]...)
		}),
		"small group truncated": newRecordDefect(func(record *referenceRecord, _ bool) { record.IsTruncated = true }),
		"unresolved link invented": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.UnresolvedLinks = []hexID{{1}}
		}),
	})
}

func TestDetectsP5Defects(t *testing.T) {
	requireDefectsViolate(t, RuleLateSpans, map[string]defect{
		"undercount by one":   {lateCountError: -1},
		"overcount by one":    {lateCountError: 1},
		"wrong error count":   {lateErrorCountError: 1},
		"window closes late":  {windowError: 200 * time.Millisecond},
		"window closes early": {windowError: -time.Second},
		"late span merged": newSpanListDefect(func(trace *referenceTrace, _ bool) []resolvedSpan {
			return slices.Concat(trace.spans, trace.lateSpans)
		}),
	})
}

func TestDetectsCountDefects(t *testing.T) {
	requireDefectsViolate(t, RuleCounts, map[string]defect{
		"duration of 0": newRecordDefect(func(record *referenceRecord, _ bool) { record.RootDuration.P50Seconds = new(0.0) }),
		"orphan without a duration": newRecordDefect(func(record *referenceRecord, _ bool) {
			if !record.IsComplete {
				record.RootDuration.Bins = nil
			}
		}),
		"one trace counted for another flow": {editRecords: func(records []referenceRecord, _ bool) []referenceRecord {
			records[0].OccurrenceCount--
			records[len(records)-1].OccurrenceCount++
			return records
		}},
	})
}

func TestDetectsIdentityDefects(t *testing.T) {
	requireDefectsViolate(t, RuleIdentity, map[string]defect{
		"incomplete shape marked complete": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.IsComplete = true
		}),
		"external parent not marked": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.HasExternalParent = false
		}),
		"fragment marked with an external parent": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.HasExternalParent = !record.IsComplete
		}),
		"fingerprint depends on the bucket": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.Fingerprint[0] += byte(record.Bucket.Second())
		}),
	})
}

func TestDetectsIgnoredIdentitySettings(t *testing.T) {
	for name, edit := range map[string]func(*apiIdentity){
		"no sibling limit":        func(identity *apiIdentity) { identity.MaxSiblingCount = 0 },
		"limit before its bucket": func(identity *apiIdentity) { identity.MaxSiblingCount = 2 },
		"no thresholds":           func(identity *apiIdentity) { identity.DurationThresholds = nil },
		"threshold 5% high": func(identity *apiIdentity) {
			if len(identity.DurationThresholds) > 0 {
				identity.DurationThresholds = []duration{{21 * time.Millisecond}, identity.DurationThresholds[1]}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(1)
			s.scheduleIdentityChange()
			s.server.editIdentity = edit
			require.Contains(t, s.runAndMerge(t).Violations, RuleCounts)
		})
	}
}

func TestDetectsTimeDefects(t *testing.T) {
	requireDefectsViolate(t, RuleTime, map[string]defect{
		"window_start off by 1 ms": newRecordDefect(func(record *referenceRecord, _ bool) {
			record.WindowStart = record.WindowStart.Add(time.Millisecond)
		}),
	})
}

func TestDetectsLostRequestsAmongUnknownOutcomes(t *testing.T) {
	t.Parallel()
	s := newScenario(1)
	s.server.unknownFraction, s.server.lostFraction = 0.02, 0.02
	require.Contains(t, s.runAndMerge(t).Violations, RuleCounts)
}

func TestDetectsMergedWindows(t *testing.T) {
	t.Parallel()
	s := newUnknownOutcomeScenario(0)
	s.server.mergesWindows = true
	require.Contains(t, s.runAndMerge(t).Violations, RuleContent)
}
