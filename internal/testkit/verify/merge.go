package verify

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
)

// Report is the result of a check over all shards.
type Report struct {
	Totals
	// CountedTraces is the sum of the records' occurrence counts.
	CountedTraces int64 `json:"counted_traces"`
	// CountedLateSpans is the increase of the cluster's spans_late.
	CountedLateSpans int64 `json:"counted_late_spans"`
	// CountedLateErrors is the increase of spans_late_with_error, or -1 if the server lacked it at the start.
	CountedLateErrors int64 `json:"counted_late_errors"`
	// TrafficSeries is the number of operations and edges whose metrics were checked. OverflowCount counts the spans and
	// calls of their overflow series.
	TrafficSeries int   `json:"traffic_series"`
	OverflowCount int64 `json:"traffic_overflow_count"`
	Violations    `json:"violations"`
}

func (r *Report) String() string {
	var violationCount int64
	for _, violations := range r.Violations {
		violationCount += violations.Count
	}
	optional := ""
	if r.KeptTraces > 0 {
		optional = fmt.Sprintf("kept traces: %d\n", r.KeptTraces)
	}
	if r.TrafficSeries > 0 {
		optional += fmt.Sprintf("traffic metrics: %d series, %d spans and calls in overflow\n",
			r.TrafficSeries, r.OverflowCount)
	}
	if r.RecoveredTraces+r.PinnedTraces > 0 {
		optional += fmt.Sprintf("recovered traces: %d\npinned traces: %d\n", r.RecoveredTraces, r.PinnedTraces)
	}
	if r.ArchivedTraces > 0 {
		optional += fmt.Sprintf("archived traces: %d, links to archived traces: %d\n", r.ArchivedTraces, r.ArchivedLinks)
	}
	return fmt.Sprintf("traces: %d counted, %s expected, %d ambiguous\n"+
		"late spans: %d counted, %s expected\n"+
		"records: %d (%d once-only flows), with %d linked traces\n%s"+
		"after a bucket closed: last complete record stored in %.1f s, sealed in %.1f s\n"+
		"violations: %d",
		r.CountedTraces, r.ExpectedTraces, r.AmbiguousTraces, r.CountedLateSpans, r.ExpectedLateSpans,
		r.Records, r.OnceOnlyRecords, r.LinkedTraces, optional,
		float64(r.MaxStoreDelayMs)/1000, float64(r.MaxSealDelayMs)/1000, violationCount)
}

func (r Range) String() string {
	if r.Min == r.Max {
		return strconv.FormatInt(r.Min, 10)
	}
	return fmt.Sprintf("%d to %d", r.Min, r.Max)
}

// MergeLedgers completes the check. It needs exactly one ledger of each shard of a run.
func MergeLedgers(ledgers []*Ledger) (*Report, error) {
	if err := validateLedgers(ledgers); err != nil {
		return nil, err
	}
	var report Report
	var violations violationLog
	lateBefore, lateAfter := ledgers[0].LateSpansBefore, ledgers[0].LateSpansAfter
	errorsBefore, errorsAfter := ledgers[0].LateErrorsBefore, ledgers[0].LateErrorsAfter
	for _, ledger := range ledgers {
		report.addTotals(ledger.Totals)
		violations.mergeViolations(ledger.Violations)
		lateBefore, lateAfter = min(lateBefore, ledger.LateSpansBefore), max(lateAfter, ledger.LateSpansAfter)
		errorsBefore, errorsAfter = min(errorsBefore, ledger.LateErrorsBefore), max(errorsAfter, ledger.LateErrorsAfter)
		for _, stored := range ledger.Stored {
			report.CountedTraces += stored.OccurrenceCount
		}
	}
	report.CountedLateSpans, report.CountedLateErrors = lateAfter-lateBefore, errorsAfter-errorsBefore
	if errorsBefore < 0 {
		report.CountedLateErrors = -1
	}
	checkFingerprints(ledgers, &violations)
	checkExternalParents(ledgers, &violations)
	if !slices.ContainsFunc(ledgers, func(ledger *Ledger) bool { return ledger.HasUnsealedBuckets }) {
		checkFlows(ledgers, &violations)
		checkNovelty(ledgers, &violations)
		report.checkTotals(ledgers, &violations)
		report.checkTraffic(ledgers, &violations)
	}
	report.Violations = violations.Violations
	return &report, nil
}

func validateLedgers(ledgers []*Ledger) error {
	if len(ledgers) == 0 {
		return errors.New("at least one ledger is required")
	}
	isPresent := map[int]bool{}
	for _, ledger := range ledgers {
		switch {
		case ledger.Seed != ledgers[0].Seed:
			return fmt.Errorf("the ledgers have different seeds: %d and %d", ledgers[0].Seed, ledger.Seed)
		case ledger.ShardCount != len(ledgers):
			return fmt.Errorf("the run has %d shards, but there are %d ledgers", ledger.ShardCount, len(ledgers))
		case isPresent[ledger.ShardIndex]:
			return fmt.Errorf("there are two ledgers of shard %d", ledger.ShardIndex)
		}
		isPresent[ledger.ShardIndex] = true
	}
	return nil
}

// checkTotals checks the sums over all flows, which are exact even where a trace's flow or bucket is ambiguous.
func (r *Report) checkTotals(ledgers []*Ledger, violations *violationLog) {
	hasFaults := slices.ContainsFunc(ledgers, func(ledger *Ledger) bool { return ledger.HasFaults })
	isUnbounded := slices.ContainsFunc(ledgers, func(ledger *Ledger) bool { return ledger.HasUnattributedLateSpans })
	checkTraceCount(ledgers, violations)
	checkLateCount := func(name string, count int64, expected Range) {
		if hasFaults {
			expected.Max *= 2 // A request counts twice if a node fails while logging it.
		}
		if count < expected.Min || count > expected.Max && !isUnbounded {
			violations.addViolation(RuleLateSpans, "%s grew by %d, expected %s (late spans that another client sent "+
				"during the run, or just before it, count too)", name, count, expected)
		}
	}
	checkLateCount("spans_late", r.CountedLateSpans, r.ExpectedLateSpans)
	if r.CountedLateErrors != -1 {
		checkLateCount("spans_late_with_error", r.CountedLateErrors, r.ExpectedLateErrors)
	}
}

// checkTraceCount checks the sum of the occurrence counts, from the first bucket on after which none expired unread.
func checkTraceCount(ledgers []*Ledger, violations *violationLog) {
	fromMs, count, expected := getExpiredBeforeMs(ledgers), int64(0), Range{}
	for _, ledger := range ledgers {
		for _, stored := range ledger.Stored {
			if stored.BucketMs >= fromMs {
				count += stored.OccurrenceCount
			}
		}
		for _, period := range ledger.ExpectedPeriods {
			if period.FirstMs >= fromMs {
				expected.Min += period.MinCount
			}
			if period.LastMs >= fromMs {
				expected.Max += period.MaxCount
			}
		}
	}
	if !expected.containsValue(count) {
		violations.addViolation(RuleDurability, "the records count %d traces, but %s were saved", count, expected)
	}
}

func getExpiredBeforeMs(ledgers []*Ledger) (beforeMs int64) {
	for _, ledger := range ledgers {
		beforeMs = max(beforeMs, ledger.ExpiredBeforeMs)
	}
	return beforeMs
}

// checkFingerprints checks that fingerprints and shapes correspond one to one, across buckets.
func checkFingerprints(ledgers []*Ledger, violations *violationLog) {
	byShape, byFingerprint := map[uint64]StoredFlow{}, map[hexID]StoredFlow{}
	for _, ledger := range ledgers {
		for _, stored := range ledger.Stored {
			if other, exists := byShape[stored.Shape]; exists && other.Fingerprint != stored.Fingerprint {
				violations.addViolation(RuleIdentity, "traces %x and %x are one flow but have the fingerprints %x and %x",
					other.TraceID, stored.TraceID, other.Fingerprint, stored.Fingerprint)
			}
			if other, exists := byFingerprint[stored.Fingerprint]; exists && other.Shape != stored.Shape {
				violations.addViolation(RuleIdentity, "traces %x and %x are different flows but share the fingerprint %x",
					other.TraceID, stored.TraceID, stored.Fingerprint)
			}
			byShape[stored.Shape], byFingerprint[stored.Fingerprint] = stored, stored
		}
	}
}

type flowKey struct {
	bucketMs int64
	shape    uint64
}

// checkExternalParents checks that a fragment's record has external_parent only if one of its repeats has one.
func checkExternalParents(ledgers []*Ledger, violations *violationLog) {
	hasParent := map[flowKey]bool{}
	for _, ledger := range ledgers {
		for _, expected := range ledger.ExpectedParents {
			hasParent[flowKey{expected.BucketMs, expected.Shape}] = true
		}
	}
	for _, ledger := range ledgers {
		for _, stored := range ledger.ParentsFromRepeats {
			if !hasParent[flowKey{stored.BucketMs, stored.Shape}] && countSubsets(ledgers, stored, ledger, rootSpan) == 0 {
				violations.addViolation(RuleIdentity, "record %s/%x has external_parent, but none of its traces has one",
					formatTime(stored.BucketMs), stored.Fingerprint)
			}
		}
	}
}

// flowTotal is the sum over all shards for one flowKey.
type flowTotal struct {
	count     Range
	exampleID hexID
	isStored  bool
}

// checkFlows checks that each shape that occurs in a bucket has exactly one record, with the right count.
func checkFlows(ledgers []*Ledger, violations *violationLog) {
	flows := map[flowKey]flowTotal{}
	for _, ledger := range ledgers {
		for _, expected := range ledger.Expected {
			key := flowKey{expected.BucketMs, expected.Shape}
			count := flows[key].count.addRange(Range{expected.MinCount, expected.MaxCount})
			flows[key] = flowTotal{count: count, exampleID: expected.ExampleID}
		}
	}
	for _, ledger := range ledgers {
		for _, stored := range ledger.Stored {
			key := flowKey{stored.BucketMs, stored.Shape}
			flow := flows[key]
			if flow.isStored {
				violations.addViolation(RuleUniqueness, "bucket %s has two representatives of one flow: %s and %x",
					formatTime(key.bucketMs), flow.exampleID, stored.TraceID)
			}
			if stored.OccurrenceCount > flow.count.Max {
				flow.count.Max += countSubsets(ledgers, stored, ledger, 0)
			}
			if stored.OccurrenceCount < 1 || !flow.count.containsValue(stored.OccurrenceCount) {
				violations.addViolation(RuleCounts, "record %s/%x (trace %x) has occurrence_count %d, expected %s",
					formatTime(key.bucketMs), stored.Fingerprint, stored.TraceID, stored.OccurrenceCount, flow.count)
			}
			flows[key] = flowTotal{count: flow.count, exampleID: stored.TraceID, isStored: true}
		}
	}
	expiredBeforeMs := getExpiredBeforeMs(ledgers)
	for key, flow := range flows {
		if flow.count.Min > 0 && !flow.isStored && key.bucketMs >= expiredBeforeMs {
			violations.addViolation(RuleCoverage, "bucket %s has no representative for a flow with %s traces, such as %s",
				formatTime(key.bucketMs), flow.count, flow.exampleID)
		}
	}
}
