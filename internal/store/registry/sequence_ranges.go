package registry

import (
	"cmp"
	"slices"
)

// SequenceRange has the sequences of additions from From to before To.
type SequenceRange struct {
	_        struct{} `cbor:",toarray"`
	From, To uint64
}

// SequenceRanges is in ascending order, without overlaps.
type SequenceRanges []SequenceRange

// CountSequences returns the number of sequences of r that are at least from and below to.
func (r SequenceRanges) CountSequences(from, to uint64) (count uint64) {
	for _, sequences := range r {
		if start, end := max(from, sequences.From), min(to, sequences.To); start < end {
			count += end - start
		}
	}
	return count
}

// mergeRanges returns the maxCount longest ranges of the union of r and other within bounds, in a new array.
func (r SequenceRanges) mergeRanges(other SequenceRanges, bounds SequenceRange, maxCount int) (merged SequenceRanges) {
	compareStarts := func(left, right SequenceRange) int { return cmp.Compare(left.From, right.From) }
	for _, next := range slices.SortedFunc(slices.Values(slices.Concat(r, other)), compareStarts) {
		next.From, next.To = max(next.From, bounds.From), min(next.To, bounds.To)
		switch last := len(merged) - 1; {
		case next.From >= next.To:
		case last >= 0 && next.From <= merged[last].To:
			merged[last].To = max(merged[last].To, next.To)
		default:
			merged = append(merged, next)
		}
	}
	slices.SortStableFunc(merged, func(left, right SequenceRange) int {
		return cmp.Compare(right.To-right.From, left.To-left.From)
	})
	return slices.SortedFunc(slices.Values(merged[:min(len(merged), maxCount)]), compareStarts)
}
