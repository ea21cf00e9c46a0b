package verify

import (
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/testkit/loadgen"
)

// A trace with n attempts of unknown outcome has up to 2^n span sets, each of which can add to another flow's count. A
// replay lists them within a budget. Beyond that, the trace can add to each record that has the labels of such a set.
const (
	// maxExpansion bounds the windows of one trace. Those of a trace with over maxFreeExpansion use up the replay's
	// expansionBudget, and each of its shapes counts as shapeCost windows.
	maxExpansion     = 1 << 18
	maxFreeExpansion = 1 << 10
	expansionBudget  = 1 << 26
	shapeCost        = 256
)

// expandWithinBudget returns a window without optional spans for each span set of windows, unless they are too many.
func (r *replay) expandWithinBudget(windows []window) (expanded []window, isExpanded bool) {
	if r.config.isExpansionDisabled {
		return nil, false
	}
	maxCount := min(max(expansionBudget-r.expandedCount, maxFreeExpansion), maxExpansion)
	if expanded, isExpanded = expandWindows(windows, maxCount); !isExpanded {
		r.expandedCount += maxCount
	}
	return expanded, isExpanded
}

// chargeExpansion takes the windows of one trace, and the shapes that it has added to counts, from the budget.
func (r *replay) chargeExpansion(windowCount, shapeCount int) {
	if windowCount > maxFreeExpansion {
		r.expandedCount += windowCount + shapeCost*shapeCount
	}
}

func expandWindows(windows []window, maxCount int) (expanded []window, isExpanded bool) {
	for len(windows) > 0 {
		// Windows with equal openings have equal optional spans.
		first := windows[0]
		var sets []loadgen.SpanSet
		for ; len(windows) > 0 && windows[0].opening == first.opening; windows = windows[1:] {
			sets = append(sets, windows[0].spans)
		}
		for _, added := range first.optional {
			for _, spans := range sets {
				sets = append(sets, spans|added)
			}
			slices.Sort(sets)
			if sets = slices.Compact(sets); len(expanded)+len(sets) > maxCount {
				return nil, false
			}
		}
		for _, spans := range sets {
			expanded = append(expanded, window{opening: first.opening, spans: spans})
		}
	}
	return expanded, true
}

// ExpectedSubsets has the possible windows of one trace ID.
type ExpectedSubsets struct {
	Windows []ExpectedWindow
	// SpanLabels has the label hashes of the spans in each set of one element.
	SpanLabels map[loadgen.SpanSet][]uint64
	// Labels has all of them in ascending order.
	Labels      []uint64
	ReopenGapMs int64
}

// ExpectedWindow has the windows with one opening, which differ only in Spans.
type ExpectedWindow struct {
	_        struct{} `cbor:",toarray"`
	BucketMs int64
	Opening  Range
	Spans    []loadgen.SpanSet
	Optional []loadgen.SpanSet
}

func (r *replay) addSubsets(trace loadgen.TraceNumber, windows []window) {
	subsets := ExpectedSubsets{SpanLabels: map[loadgen.SpanSet][]uint64{}, ReopenGapMs: r.timing.getReopenGap()}
	for _, span := range regenerateSpans(r.workload, trace) {
		label := xxh3.HashString(formatLabel(span, r.config.TagKeys))
		if !slices.Contains(subsets.SpanLabels[span.set], label) {
			subsets.SpanLabels[span.set] = append(subsets.SpanLabels[span.set], label)
			subsets.Labels = append(subsets.Labels, label)
		}
	}
	slices.Sort(subsets.Labels)
	for index, w := range windows {
		if index == 0 || w.opening != windows[index-1].opening {
			subsets.Windows = append(subsets.Windows,
				ExpectedWindow{BucketMs: r.timing.getBucketStart(w.opening.Min), Opening: w.opening, Optional: w.optional})
		}
		last := &subsets.Windows[len(subsets.Windows)-1]
		last.Spans = append(last.Spans, w.spans)
	}
	r.subsets = append(r.subsets, subsets)
}

// countSubsets returns the most that the ExpectedSubsets of ledgers can add, without the spans in excluded, to stored,
// which is a record of owner.
func countSubsets(ledgers []*Ledger, stored StoredFlow, owner *Ledger, excluded loadgen.SpanSet) (count int64) {
	for _, ledger := range ledgers {
		for _, subsets := range ledger.ExpectedSubsets {
			count += subsets.countWindows(stored.BucketMs, owner.StoredLabels[stored.Shape], excluded)
		}
	}
	return count
}

// containsLabels reports whether sorted has each of labels.
func containsLabels(sorted, labels []uint64) bool {
	return !slices.ContainsFunc(labels, func(label uint64) bool {
		_, isFound := slices.BinarySearch(sorted, label)
		return !isFound
	})
}

// countWindows returns the number of windows in a bucket that can have each of labels, which ascend, and no other.
func (s *ExpectedSubsets) countWindows(bucketMs int64, labels []uint64, excluded loadgen.SpanSet) int64 {
	if !containsLabels(s.Labels, labels) {
		return 0
	}
	var allowed loadgen.SpanSet
	sources := map[uint64]loadgen.SpanSet{}
	for set, spanLabels := range s.SpanLabels {
		if set&excluded == 0 && containsLabels(labels, spanLabels) {
			allowed |= set
			for _, label := range spanLabels {
				sources[label] |= set
			}
		}
	}
	openings := Range{math.MaxInt64, math.MinInt64}
	for _, expected := range s.Windows {
		isMatch := func(required loadgen.SpanSet) bool {
			spans := window{spans: required, optional: expected.Optional}.getSpansWithin(allowed)
			isMissing := func(label uint64) bool { return sources[label]&spans == 0 }
			return spans&^allowed == 0 && !slices.ContainsFunc(labels, isMissing)
		}
		if expected.BucketMs == bucketMs && slices.ContainsFunc(expected.Spans, isMatch) {
			openings = Range{min(openings.Min, expected.Opening.Min), max(openings.Max, expected.Opening.Max)}
		}
	}
	if openings.Min > openings.Max {
		return 0
	}
	return 1 + (openings.Max-openings.Min)/s.ReopenGapMs
}
