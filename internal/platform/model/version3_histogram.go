package model

import (
	"cmp"
	"slices"
	"time"
)

// Format version 3 has two histogram bins for each power of two of microseconds.

func getCoarseLowerBound(index BinIndex) time.Duration {
	const maxMicroseconds = uint64((1<<63 - 1) / time.Microsecond)
	shift := max(int(index)/2-1, 0)
	return time.Duration(min(uint64(int(index)-2*shift)<<shift, maxMicroseconds)) * time.Microsecond
}

// EncodeCoarseBin returns the code for a duration of which only the coarse bin is known.
func EncodeCoarseBin(index BinIndex) DurationCode { return DurationCode(index + 1) }

// hasOverlappingBins reports whether h has both coarse and fine bins, as it can in the bucket of an upgrade.
func (h Histogram) hasOverlappingBins() bool {
	return h[0].Index < firstFineBin && h[len(h)-1].Index >= firstFineBin
}

// getOverlappingRankBounds ranks the lower and the upper bounds of the bins separately.
func (h Histogram) getOverlappingRankBounds(rank uint64) (from, to time.Duration) {
	findBound := func(selectBound func(from, to time.Duration) time.Duration) time.Duration {
		sorted := Histogram(slices.SortedFunc(slices.Values(h), func(left, right HistogramBin) int {
			return cmp.Compare(selectBound(left.Index.GetBounds()), selectBound(right.Index.GetBounds()))
		}))
		return selectBound(sorted.findRank(rank).GetBounds())
	}
	return findBound(func(from, _ time.Duration) time.Duration { return from }),
		findBound(func(_, to time.Duration) time.Duration { return to })
}
