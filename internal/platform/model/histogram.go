package model

import (
	"math"
	"slices"
	"sort"
	"time"
)

// Histogram is a sparse histogram of durations, in ascending order of bin index.
type Histogram []HistogramBin

// HistogramBin counts the durations within Index.GetBounds().
type HistogramBin struct {
	_     struct{} `cbor:",toarray"`
	Index BinIndex
	Count uint64
}

// BinIndex identifies a histogram bin. From firstFineBin on, there is one bin below a microsecond and then
// binsPerDecade for each power of ten. Their bounds are round numbers that are 4% to 10% apart. The indexes
// below firstFineBin are the coarse bins of format version 3, which overlap the others.
type BinIndex uint16

const (
	firstFineBin  = 128
	binsPerDecade = 35
	// MaxBinCount exceeds every BinIndex.
	MaxBinCount = firstFineBin + 1 + 16*binsPerDecade
)

// GetBinIndex returns the fine bin of duration. Negative durations count as zero.
func GetBinIndex(duration time.Duration) BinIndex { return EncodeDuration(duration).GetBinIndex() }

// getDecadeBin returns the index within a decade of the bin whose durations start with the two digits of leading.
func getDecadeBin(leading uint32) uint32 {
	return min(leading-10, leading/2, 15+leading/5)
}

// getFineLowerBound is the inverse of GetBinIndex for the first duration of a bin.
func getFineLowerBound(index BinIndex) time.Duration {
	if index == firstFineBin {
		return 0
	}
	decade, step := int(index-firstFineBin-1)/binsPerDecade, int64(index-firstFineBin-1)%binsPerDecade
	return scaleDuration(max(step+10, 2*step, 5*(step-15)), decade+2)
}

// GetBounds returns the range [from, to) of the bin. Bounds beyond the longest time.Duration saturate.
func (index BinIndex) GetBounds() (from, to time.Duration) {
	if index < firstFineBin {
		return getCoarseLowerBound(index), getCoarseLowerBound(index + 1)
	}
	return getFineLowerBound(index), getFineLowerBound(index + 1)
}

// Add adds count to the bin at index.
func (h *Histogram) Add(index BinIndex, count uint64) {
	bins := *h
	position := sort.Search(len(bins), func(position int) bool { return bins[position].Index >= index })
	if position == len(bins) || bins[position].Index != index {
		*h = slices.Insert(bins, position, HistogramBin{Index: index})
	}
	(*h)[position].Count += count
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	if len(*h) == 0 {
		*h = append(*h, other...)
		return
	}
	position := 0
	for _, bin := range other {
		for position < len(*h) && (*h)[position].Index < bin.Index {
			position++
		}
		if position == len(*h) || (*h)[position].Index != bin.Index {
			*h = slices.Insert(*h, position, HistogramBin{Index: bin.Index})
		}
		(*h)[position].Count += bin.Count
	}
}

// GetCount returns the sum of the bins' counts.
func (h Histogram) GetCount() (count uint64) {
	for _, bin := range h {
		count += bin.Count
	}
	return count
}

// GetQuantileBounds returns the bounds of the bin that contains quantile, or zeros for an empty histogram.
func (h Histogram) GetQuantileBounds(quantile float64) (from, to time.Duration) {
	count := h.GetCount()
	if count == 0 {
		return 0, 0
	}
	return h.GetRankBounds(min(max(uint64(math.Ceil(quantile*float64(count))), 1), count))
}

// GetRankBounds returns a range [from, to) that contains the duration at rank, which counts from 1 in ascending
// order and is at most GetCount.
func (h Histogram) GetRankBounds(rank uint64) (from, to time.Duration) {
	if h.hasOverlappingBins() {
		return h.getOverlappingRankBounds(rank)
	}
	return h.findRank(rank).GetBounds()
}

func (h Histogram) findRank(rank uint64) BinIndex {
	for ; rank > h[0].Count; h = h[1:] {
		rank -= h[0].Count
	}
	return h[0].Index
}
