package registry

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/segment"
)

func TestTraceIndexHasOneSegmentForEachEarlierPeriod(t *testing.T) {
	const bucket, period, bucketsPerPeriod = 10 * time.Minute, 24 * time.Hour, 144
	newSegment := func(newestBucket model.Time, entryCount int) segment.Segment {
		return segment.Segment{ID: newKey(segmentTable).addTime(newestBucket), EntryCount: entryCount, Size: entryCount << 20}
	}
	var segments []segment.Segment
	for index := range 3*bucketsPerPeriod + 5 {
		// The second segment of each bucket has only members of the first bucket's groups.
		segments = append(segments, newSegment(model.Time(0).Add(time.Duration(index)*bucket), 1), newSegment(0, 1))
		for inputs := selectIndexMerge(segments, period); inputs != nil; inputs = selectIndexMerge(segments, period) {
			merged, first := newSegment(0, 0), cap(segments)-cap(inputs)
			for _, input := range inputs {
				merged = newSegment(max(getNewestBucket(merged), getNewestBucket(input)), merged.EntryCount+input.EntryCount)
			}
			segments = slices.Replace(segments, first, first+len(inputs), merged)
		}
	}
	var entryCounts []int
	for _, current := range segments {
		entryCounts = append(entryCounts, current.EntryCount)
	}
	require.Equal(t, []int{2 * bucketsPerPeriod, 2 * bucketsPerPeriod, 2 * bucketsPerPeriod, 8, 1, 1}, entryCounts)
}
