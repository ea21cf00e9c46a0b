package export

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"flowdedup/internal/store/registry"
)

// maxBacklogRanges bounds each set of a backlog at 512 KiB.
const maxBacklogRanges = 1 << 15

// sequenceSet has ascending ranges, which are neither empty nor adjacent.
type sequenceSet []registry.SequenceRange

// addRanges returns the union of s and ranges, which need no order. It reuses the memory of s.
func (s sequenceSet) addRanges(ranges []registry.SequenceRange) sequenceSet {
	s = append(s, ranges...)
	slices.SortFunc(s, func(a, b registry.SequenceRange) int { return cmp.Compare(a.From, b.From) })
	return s.joinRanges(func(uint64) bool { return false })
}

// joinRanges joins the ranges that overlap or are adjacent, and those for whose gap isJoined is true.
func (s sequenceSet) joinRanges(isJoined func(gap uint64) bool) sequenceSet {
	joined := s[:0]
	for _, next := range s {
		if last := len(joined) - 1; last >= 0 && (next.From <= joined[last].To || isJoined(next.From-joined[last].To)) {
			joined[last].To = max(joined[last].To, next.To)
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// limitRanges returns the smallest superset of s with at most maxBacklogRanges. It reuses the memory of s.
func (s sequenceSet) limitRanges() sequenceSet {
	excessCount := len(s) - maxBacklogRanges
	if excessCount <= 0 {
		return s
	}
	gaps := make([]uint64, len(s)-1)
	for index := range gaps {
		gaps[index] = s[index+1].From - s[index].To
	}
	slices.Sort(gaps)
	maxGap := gaps[excessCount-1]
	equalCount := excessCount - slices.Index(gaps, maxGap)
	return s.joinRanges(func(gap uint64) bool {
		if gap == maxGap {
			equalCount--
			return equalCount >= 0
		}
		return gap < maxGap
	})
}

// selectRange returns a copy of the part of s in [from, end).
func (s sequenceSet) selectRange(from, end uint64) (selected sequenceSet) {
	for _, next := range s {
		if next.From, next.To = max(next.From, from), min(next.To, end); next.From < next.To {
			selected = append(selected, next)
		}
	}
	return selected
}

// removeRange returns a copy of s without [from, end), which must not be empty unless from is zero.
func (s sequenceSet) removeRange(from, end uint64) sequenceSet {
	return append(s.selectRange(0, from), s.selectRange(end, math.MaxUint64)...)
}

func (s sequenceSet) containsSequence(sequence uint64) bool {
	index := sort.Search(len(s), func(index int) bool { return s[index].To > sequence })
	return index < len(s) && s[index].From <= sequence
}

func (s sequenceSet) countSequences() (count uint64) {
	for _, next := range s {
		count += next.To - next.From
	}
	return count
}

// getSequence returns the sequence that has index others before it, or math.MaxUint64 if there is none.
func (s sequenceSet) getSequence(index uint64) uint64 {
	for _, next := range s {
		if index < next.To-next.From {
			return next.From + index
		}
		index -= next.To - next.From
	}
	return math.MaxUint64
}

func (s sequenceSet) getFirst() uint64 { return s.getSequence(0) }
