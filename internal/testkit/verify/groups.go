package verify

import (
	"maps"
	"slices"

	"flowdedup/internal/testkit/loadgen"
)

// checkGroup checks the members and the unresolved links of record. A generated group is a star of at most 129
// traces whose centre is the source of all links, so no limit on the size of a group applies.
func (v *verifier) checkGroup(record *observedRecord, outcomes outcomeTable) {
	representative := record.members[0].trace
	group := v.workload.GetLinkGroup(representative)
	hasLinks := slices.ContainsFunc(record.members,
		func(m member) bool { return m.trace == group.Source && m.spans&rootSpan != 0 })
	if record.isTruncated {
		v.addRecordViolation(RuleContent, record, "a group of %d traces is truncated", group.Source-group.First+1)
	}
	for _, member := range record.members[1:] {
		if !hasLinks || member.trace < group.First || member.trace > group.Source {
			v.addRecordViolation(RuleContent, record, "no stored link connects member %s", v.getTraceID(member.trace))
		}
	}
	if hasLinks {
		v.checkLinkedWindows(record, group.Source, outcomes)
	}
	expectedUnresolved, unresolved := map[hexID]bool{}, map[hexID]bool{}
	for trace := group.First; trace <= group.Source; trace++ {
		if trace == representative {
			continue
		}
		memberIndex := findMember(record.members, trace)
		if memberIndex < 0 && hasLinks {
			expectedUnresolved[v.getTraceID(trace)] = true
		}
		if memberIndex < 0 || memberIndex >= record.sealedMemberCount {
			path := slices.Compact([]loadgen.TraceNumber{representative, group.Source, trace})
			v.checkAbsentMember(record, path, memberIndex >= 0, outcomes)
		}
	}
	for _, id := range record.unresolvedLinks {
		unresolved[id] = true
	}
	if !maps.Equal(unresolved, expectedUnresolved) {
		v.addRecordViolation(RuleContent, record, "unresolved_links is %v, expected %v",
			record.unresolvedLinks, slices.Collect(maps.Keys(expectedUnresolved)))
	}
}

// checkLinkedWindows checks that the links of source have joined only windows that they mean.
func (v *verifier) checkLinkedWindows(record *observedRecord, source loadgen.TraceNumber, outcomes outcomeTable) {
	for _, member := range record.members {
		if member.trace == source {
			continue
		}
		windows, isKnown := v.timing.listLinkedWindows(outcomes[source], outcomes[member.trace])
		if isKnown && !member.isAmong(windows) {
			v.addRecordViolation(RuleContent, record, "member %s has span set %b, but the link to it means windows %v",
				v.getTraceID(member.trace), member.spans, windows)
		}
	}
}

// listLinkedWindows returns the windows of target that a link in the root span of source may join under the rules
// of docs/link-groups.md. isKnown is false if target has one window, or if a window of either trace is uncertain.
func (t timing) listLinkedWindows(source, target *outcome) (windows []window, isKnown bool) {
	if len(target.windows) < 2 || target.certainCount < len(target.windows) || source.certainCount < len(source.windows) {
		return nil, false
	}
	isLinked := func(startMs int64, candidate window) bool {
		ownMs := candidate.opening.Min
		// A dropped window is forgotten a lookback after it has closed.
		return ownMs <= startMs+t.lookback && !slices.ContainsFunc(target.windows, func(other window) bool {
			otherMs := other.opening.Min
			return otherMs > ownMs && otherMs <= startMs && otherMs >= startMs-t.getReopenGap()
		})
	}
	return filterWindows(target.windows, func(candidate window) bool {
		return slices.ContainsFunc(source.windows, func(w window) bool {
			return w.spans&rootSpan != 0 && (w.opening.Min < w.opening.Max || isLinked(w.opening.Min, candidate))
		})
	}), true
}

// isAmong reports whether m can be one of windows.
func (m member) isAmong(windows []window) bool {
	return slices.ContainsFunc(windows, func(w window) bool { return w.canHaveSpans(m.spans) && m.canOpenAs(w) })
}

// checkAbsentMember checks the last trace of path, which was not a member of record when its bucket was sealed.
func (v *verifier) checkAbsentMember(
	record *observedRecord, path []loadgen.TraceNumber, hasJoinedLater bool, outcomes outcomeTable,
) {
	isFirstWindow := record.windowStartMs < outcomes[path[0]].firstOpening.Min+v.timing.getReopenGap()
	if !isFirstWindow || !v.isInGuaranteedReach(path, outcomes) {
		return
	}
	var openings []string
	isOpenedBeforeEnd := true
	for _, trace := range path {
		openingMs := outcomes[trace].firstOpening.Max
		openings = append(openings, v.getTraceID(trace).String()+" at "+formatTime(openingMs))
		isOpenedBeforeEnd = isOpenedBeforeEnd && openingMs < record.bucketMs+v.timing.bucket
	}
	source := v.getTraceID(v.workload.GetLinkGroup(path[0]).Source)
	if record.bucketMs < v.retainedFromMs && !isOpenedBeforeEnd {
		return // It may have joined after the last read.
	}
	if !hasJoinedLater {
		v.addRecordViolation(RuleContent, record, "the group lacks the end of path %q (links from %s)", openings, source)
	} else if isOpenedBeforeEnd {
		v.addRecordViolation(RuleContent, record, "the end of path %q (links from %s) joined only after sealing",
			openings, source)
	}
}

// isInGuaranteedReach reports whether, in every possible execution, the first windows of the traces on path are
// linked and are within the reach that docs/link-groups.md guarantees.
func (v *verifier) isInGuaranteedReach(path []loadgen.TraceNumber, outcomes outcomeTable) bool {
	source := outcomes[v.workload.GetLinkGroup(path[0]).Source]
	if source.hasFirstWindow(func(w window) bool { return w.spans&rootSpan == 0 }) {
		return false
	}
	for index, trace := range path {
		current := outcomes[trace]
		if current.windowCount.Min == 0 || current.firstOpening.Max-source.firstOpening.Min > v.timing.lookback {
			return false
		}
		// The link means a later window of its target instead if that one opened at or before the source.
		if current.windowCount.Max > 1 && source.firstOpening.Max-current.firstOpening.Min >= v.timing.getReopenGap() {
			return false
		}
		for _, earlier := range path[:index] {
			if outcomes[earlier].firstOpening.Max-current.firstOpening.Min > v.timing.lookback {
				return false
			}
		}
	}
	return true
}
