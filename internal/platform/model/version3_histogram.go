package model

import (
	"cmp"
	"math/bits"
	"slices"
	"time"
)

// Format version 3 has two histogram bins for each power of two of microseconds.

func getCoarseLowerBound(index BinIndex) time.Duration {
	const maxMicroseconds = uint64((1<<63 - 1) / time.Microsecond)
	shift := max(int(index)/2-1, 0)
	return time.Duration(min(uint64(int(index)-2*shift)<<shift, maxMicroseconds)) * time.Microsecond
}

// GetCoarseBinIndex returns the bin of duration in format version 3.
func GetCoarseBinIndex(duration time.Duration) BinIndex {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-2, 0)
	return BinIndex(2*shift) + BinIndex(microseconds>>shift)
}

// EncodeCoarseBin returns the code for a duration of which only the result of GetCoarseBinIndex is known.
func EncodeCoarseBin(index BinIndex) DurationCode { return DurationCode(index + 1) }

// ConvertToCoarse returns h with the count of each bin in the coarse bin of its midpoint.
func (h Histogram) ConvertToCoarse() (coarse Histogram) {
	for _, bin := range h {
		from, to := bin.Index.GetBounds()
		coarse.Add(GetCoarseBinIndex(from+(to-from)/2), bin.Count)
	}
	return coarse
}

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
