package verify

import (
	"maps"
	"math"
	"slices"

	"flowdedup/internal/testkit/loadgen"
)

// matchTrace compares the listed windows of trace with those that match each rule. It is called concurrently.
func (v *verifier) matchTrace(trace loadgen.TraceNumber, deliveries []delivery, result *outcome) {
	spans := regenerateSpans(v.workload, trace)
	for _, rule := range v.keepRules {
		var matching loadgen.SpanSet
		for _, span := range spans {
			if rule.isMatch(span) {
				matching |= span.set
			}
		}
		required, count := v.findMatchingWindows(rule, matching, deliveries, result)
		listed := rule.keptStarts[trace]
		isExact := int64(len(required)) == count.Max
		isRequired := func(startMs int64) bool {
			return slices.ContainsFunc(required, func(opening Range) bool { return opening.containsValue(startMs) })
		}
		if int64(len(listed)) > count.Max || len(slices.Compact(slices.Clone(listed))) < len(listed) ||
			isExact && slices.ContainsFunc(listed, func(startMs int64) bool { return !isRequired(startMs) }) {
			v.violations.addViolation(RuleKeep, "rule %s lists trace %s with the window starts %v, expected %v or up to %d",
				rule.request.Name, v.getTraceID(trace), listed, required, count.Max)
		}
		rule.mutex.Lock()
		rule.matchedCount = rule.matchedCount.addRange(count)
		for _, opening := range required {
			if opening.Min/1000 == opening.Max/1000 {
				rule.certainPerSecond[opening.Min/1000]++
			}
			if rule.observed.OverLimit == 0 && rule.isListed && opening.Min >= v.keptFromMs &&
				!slices.ContainsFunc(listed, opening.containsValue) {
				v.violations.addViolation(RuleKeep, "rule %s lacks trace %s, which opened at %s",
					rule.request.Name, v.getTraceID(trace), formatTime(opening.Min))
			}
		}
		rule.mutex.Unlock()
	}
}

// findMatchingWindows returns the openings of the windows that match rule in every execution, and the bounds of their
// number. matching has the spans that satisfy its filter.
func (v *verifier) findMatchingWindows(
	rule *keepRule, matching loadgen.SpanSet, deliveries []delivery, result *outcome,
) (required []Range, count Range) {
	active := Range{rule.observed.EffectiveAt.UnixMilli(), math.MaxInt64}
	if !rule.observed.EndsAt.IsZero() {
		active.Max = rule.observed.EndsAt.UnixMilli() - 1
	}
	isExact := !slices.ContainsFunc(deliveries, func(d delivery) bool { return !d.isAcknowledged })
	var openings []Range
	if isExact {
		for _, certain := range result.windows {
			openings = append(openings, certain.opening)
		}
	} else if result.windowCount.Min > 0 {
		openings = []Range{result.firstOpening}
	}
	for _, opening := range openings {
		if slices.ContainsFunc(deliveries, func(d delivery) bool {
			return d.isAcknowledged && d.spans&matching != 0 && active.containsValue(d.arrival.Min) &&
				Range{opening.Max, opening.Min + v.timing.window - 1}.containsValue(d.arrival.Min)
		}) {
			required = append(required, opening)
		}
	}
	count = Range{int64(len(required)), int64(len(required))}
	if !isExact && slices.ContainsFunc(deliveries, func(d delivery) bool {
		return d.spans&matching != 0 && d.arrival.Max >= active.Min && d.arrival.Min <= active.Max
	}) {
		count.Max = result.windowCount.Max
	}
	return required, count
}

// checkKeptTraces follows the replay.
func (v *verifier) checkKeptTraces(outcomes outcomeTable) {
	for _, rule := range v.keepRules {
		if rule.isListed {
			v.checkRuleCounts(rule)
		} else if rule.observed.EndsAt.IsZero() || rule.observed.EndsAt.UnixMilli() > v.keptFromMs {
			v.violations.addViolation(RuleKeep, "rule %s has disappeared", rule.request.Name)
		}
	}
	for _, record := range v.keptRecords {
		delayMs := record.storedAtMs - record.bucketMs - v.timing.bucket
		switch {
		case record.bucketMs < v.keptFromMs:
		case record.storedAtMs == 0:
			v.addRecordViolation(RuleKeep, record, "it is kept, but not stored after its bucket was sealed")
		case v.config.Deadline > 0 && delayMs > v.config.Deadline.Milliseconds():
			v.addRecordViolation(RuleCoverage, record, "it was kept %d ms after its bucket closed", delayMs)
		case len(record.members) > 0:
			for _, current := range record.members {
				v.checkMember(record, current, outcomes)
			}
			v.checkGroup(record, outcomes)
			v.ledger.Totals.KeptTraces++
		}
	}
}

func (v *verifier) checkRuleCounts(rule *keepRule) {
	observed, name, limit := rule.observed, rule.request.Name, rule.request.MaxPerSecond
	hasOtherSpans := v.config.HasOtherClients || len(v.workload.GetConfig().Flood) > 0
	if observed.Matched != observed.Kept+observed.OverLimit || observed.Matched < rule.matchedCount.Min ||
		observed.Matched > rule.matchedCount.Max && !hasOtherSpans {
		v.violations.addViolation(RuleKeep, "rule %s has the counts %+v, expected %s matches",
			name, observed, rule.matchedCount)
	}
	var listedCount int64
	for second, count := range rule.keptPerSecond {
		listedCount += count
		if count > limit {
			v.violations.addViolation(RuleKeep, "rule %s has kept %d traces that opened at %s, above its limit of %d",
				name, count, formatTime(1000*second), limit)
		}
	}
	isRetained := observed.EffectiveAt.UnixMilli()-v.timing.window >= v.keptFromMs
	if listedCount > observed.Kept || listedCount < observed.Kept && isRetained {
		v.violations.addViolation(RuleKeep, "rule %s has kept %d traces, but lists %d", name, observed.Kept, listedCount)
	}
	// Only several failures at once, or a bucket near its deadline, may make a rule keep less than its limit.
	for _, second := range slices.Sorted(maps.Keys(rule.certainPerSecond)) {
		expected := min(rule.certainPerSecond[second], limit)
		if v.config.Deadline > 0 && 1000*second >= v.keptFromMs && rule.keptPerSecond[second] < expected &&
			!v.hasWaitedNearDeadline(1000*second) {
			v.violations.addViolation(RuleKeep, "rule %s has kept %d traces that opened at %s, expected at least %d",
				name, rule.keptPerSecond[second], formatTime(1000*second), expected)
		}
	}
}

// hasWaitedNearDeadline reports whether a match that opened at startMs can have waited until its own bucket had used
// half of the deadline.
func (v *verifier) hasWaitedNearDeadline(startMs int64) bool {
	bucket := v.buckets[v.timing.getBucketStart(startMs)]
	return bucket != nil && bucket.sealedMs >= bucket.startMs+v.timing.bucket+v.config.Deadline.Milliseconds()/2
}
