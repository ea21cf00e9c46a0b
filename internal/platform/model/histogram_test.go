package model_test

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/model"
)

// listDurations returns ascending durations, among them each number of two significant digits and its predecessor.
func listDurations() []time.Duration {
	durations := []time.Duration{math.MaxInt64 - 1}
	for duration := time.Duration(0); duration < math.MaxInt64/2; duration += duration/997 + 1 {
		durations = append(durations, duration)
	}
	for unit := int64(1); unit <= 1e16; unit *= 10 {
		for leading := int64(10); leading <= 100; leading++ {
			durations = append(durations, time.Duration(leading*unit-1), time.Duration(leading*unit))
		}
	}
	return slices.Sorted(slices.Values(durations))
}

func TestDurationCodesKeepFiveDigits(t *testing.T) {
	previous := model.NoDuration + 1
	for _, duration := range listDurations() {
		code, digits := model.EncodeDuration(duration), strconv.FormatInt(int64(duration), 10)
		kept := min(len(digits), model.DurationDigits)
		expected := digits[:kept] + strings.Repeat("0", len(digits)-kept)
		require.Equal(t, expected, strconv.FormatInt(int64(code.GetDuration()), 10))
		require.GreaterOrEqual(t, code, previous)
		require.Less(t, code, model.DurationCode(1<<model.DurationCodeBits))
		previous = code
	}
}

func TestSpanDurationsCompareExactlyWithBoundsOfFiveDigits(t *testing.T) {
	for _, duration := range listDurations() {
		decoded := model.EncodeSpanDuration(duration).GetNanoseconds()
		bound := model.EncodeDuration(duration).GetDuration()
		require.Equal(t, duration <= bound, decoded <= uint64(bound), duration)
		require.InDelta(t, float64(duration), float64(decoded), float64(duration)*5.001e-5)
	}
	require.Zero(t, model.EncodeSpanDuration(-1).GetNanoseconds())
}

func TestHistogramBinsContainTheirDurationsWithinTenPercent(t *testing.T) {
	for _, duration := range listDurations() {
		index := model.GetBinIndex(duration)
		from, to := index.GetBounds()
		require.LessOrEqual(t, from, duration)
		require.Greater(t, to, duration)
		require.LessOrEqual(t, to-from, max(from/10, time.Microsecond))
		require.Less(t, index, model.BinIndex(model.MaxBinCount))
	}
}

// findCoarseBin returns the bin of duration in format version 3.
func findCoarseBin(duration time.Duration) model.BinIndex {
	for index := model.BinIndex(0); ; index++ {
		if _, to := index.GetBounds(); duration < to {
			return index
		}
	}
}

func TestCoarseBinsKeepTheirBounds(t *testing.T) {
	require.EqualValues(t, 39, findCoarseBin(time.Second))
	from, to := model.EncodeCoarseBin(39).GetBinIndex().GetBounds()
	require.Equal(t, []time.Duration{786432 * time.Microsecond, 1048576 * time.Microsecond}, []time.Duration{from, to})
}

func TestRankBoundsHoldWithCoarseAndFineBins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var histogram model.Histogram
		var durations []time.Duration
		for _, microseconds := range rapid.SliceOfN(rapid.IntRange(0, 3000), 1, 50).Draw(t, "durations") {
			duration, getBin := time.Duration(microseconds)*time.Microsecond, model.GetBinIndex
			if rapid.Bool().Draw(t, "isCoarse") {
				getBin = findCoarseBin
			}
			histogram.Merge(model.Histogram{{Index: getBin(duration), Count: 1}})
			durations = append(durations, duration)
		}
		for index, duration := range slices.Sorted(slices.Values(durations)) {
			from, to := histogram.GetRankBounds(uint64(index + 1))
			require.LessOrEqual(t, from, duration)
			require.Greater(t, to, duration)
		}
	})
}
