package assembly

import (
	"slices"
	"sync"

	"flowdedup/internal/platform/hashsort"
	"flowdedup/internal/platform/model"
)

// claimSet combines decisions into one claim for each fingerprint. It first groups them, so that the claims and their
// histograms are written once, in order.
type claimSet struct {
	// indexes maps a fingerprint to its index in groups.
	indexes   map[model.Fingerprint]int32
	groups    []decisionGroup
	decisions []groupedDecision
}

// decisionGroup is a linked list of the decisions with one fingerprint.
type decisionGroup struct {
	leadingBits uint64
	last        int32
}

type groupedDecision struct {
	*decision
	// previous is an index in claimSet.decisions, or -1.
	previous int32
}

var claimSets = sync.Pool{New: func() any { return &claimSet{indexes: map[model.Fingerprint]int32{}} }}

// addDecisions references decisions until takeClaims.
func (s *claimSet) addDecisions(decisions []decision) {
	for index := range decisions {
		added := &decisions[index]
		groupIndex, isKnown := s.indexes[added.fingerprint]
		if !isKnown {
			groupIndex = int32(len(s.groups))
			s.indexes[added.fingerprint] = groupIndex
			s.groups = append(s.groups, decisionGroup{leadingBits: added.fingerprint.GetLeadingBits(), last: -1})
		}
		group := &s.groups[groupIndex]
		s.decisions = append(s.decisions, groupedDecision{added, group.last})
		group.last = int32(len(s.decisions) - 1)
	}
}

// takeClaims empties s, and returns its claims in ascending order of fingerprint.
func (s *claimSet) takeClaims() []model.Claim {
	hashsort.Sort(s.groups, func(group *decisionGroup) uint64 { return group.leadingBits }, func(a, b decisionGroup) int {
		return s.decisions[a.last].fingerprint.Compare(s.decisions[b.last].fingerprint)
	})
	claims := slices.Grow([]model.Claim(nil), len(s.groups))[:len(s.groups)]
	var durations histogramBuilder
	for index, group := range s.groups {
		claim, last := &claims[index], s.decisions[group.last]
		claim.Fingerprint, claim.IsComplete, claim.Trace = last.fingerprint, last.isComplete, last.trace
		for next := group.last; next >= 0; next = s.decisions[next].previous {
			added := s.decisions[next]
			if added.trace.Start <= claim.Trace.Start && added.trace.Compare(claim.Trace) < 0 {
				claim.Trace = added.trace
			}
			claim.TraceCount++
			claim.ErrorCount += uint64(convertToInt(added.hasError))
			if added.duration != model.NoDuration {
				durations.addDuration(added.duration)
			}
		}
		claim.Durations = durations.takeHistogram()
	}
	clear(s.indexes)
	clear(s.decisions)
	s.groups, s.decisions = s.groups[:0], s.decisions[:0]
	return claims
}

// histogramBuilder builds consecutive histograms in shared allocations.
type histogramBuilder struct {
	counts [model.MaxBinCount]uint64
	// usedBins lists the indexes of the counts that are not zero.
	usedBins []model.BinIndex
	freeBins model.Histogram
}

func (b *histogramBuilder) addDuration(duration model.DurationCode) {
	bin := duration.GetBinIndex()
	if b.counts[bin]++; b.counts[bin] == 1 {
		b.usedBins = append(b.usedBins, bin)
	}
}

// takeHistogram returns the durations that were added since the last call.
func (b *histogramBuilder) takeHistogram() (histogram model.Histogram) {
	binCount := len(b.usedBins)
	if binCount == 0 {
		return nil
	} else if len(b.freeBins) < binCount {
		b.freeBins = make(model.Histogram, model.MaxBinCount)
	}
	histogram, b.freeBins = b.freeBins[:binCount:binCount], b.freeBins[binCount:]
	slices.Sort(b.usedBins)
	for index, bin := range b.usedBins {
		histogram[index], b.counts[bin] = model.HistogramBin{Index: bin, Count: b.counts[bin]}, 0
	}
	b.usedBins = b.usedBins[:0]
	return histogram
}
