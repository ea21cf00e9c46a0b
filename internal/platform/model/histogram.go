package model

import (
	"math/bits"
	"slices"
	"time"
)

// Histogram is a sparse histogram of durations, in ascending order of bin index. There are two bins
// for each power of two of microseconds.
type Histogram []HistogramBin

// HistogramBin counts the durations in [Index.GetLowerBound(), (Index+1).GetLowerBound()).
type HistogramBin struct {
	_     struct{} `cbor:",toarray"`
	Index BinIndex
	Count uint64
}

// BinIndex identifies a histogram bin. It is below 128.
type BinIndex uint8

// GetBinIndex returns the bin of duration. Negative durations count as zero.
func GetBinIndex(duration time.Duration) BinIndex {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-2, 0)
	return BinIndex(2*shift) + BinIndex(microseconds>>shift)
}

// GetLowerBound returns the shortest duration in the bin, or the longest time.Duration in whole
// microseconds if the bin is beyond that.
func (index BinIndex) GetLowerBound() time.Duration {
	const maxMicroseconds = uint64((1<<63 - 1) / time.Microsecond)
	shift := max(int(index)/2-1, 0)
	return time.Duration(min(uint64(int(index)-2*shift)<<shift, maxMicroseconds)) * time.Microsecond
}

// Add adds count to the bin at index.
func (h *Histogram) Add(index BinIndex, count uint64) {
	position := 0
	for position < len(*h) && (*h)[position].Index < index {
		position++
	}
	if position == len(*h) || (*h)[position].Index != index {
		*h = slices.Insert(*h, position, HistogramBin{Index: index})
	}
	(*h)[position].Count += count
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	for _, bin := range other {
		h.Add(bin.Index, bin.Count)
	}
}
