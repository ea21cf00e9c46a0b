package assembly

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// The keys share one tag, and two thirds of them have the first or the last bucket as their home.
func TestCrowdedTableKeepsEveryUnreleasedPeriod(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const gap = 500
		random := rand.New(rand.NewPCG(seed, 0))
		keys := make([]tableKey, 10<<seed)
		for index := range keys {
			keys[index].hash = pickElement(random, uint64(index+1), math.MaxUint64-uint64(index), random.Uint64()|1)
		}
		table, expected := activityTable{gap: gap}, map[tableKey][]period{}
		for now := model.Time(1<<32 - 10_000); now < 1<<32+10_000; now += model.Time(random.IntN(3)) {
			key := pickElement(random, keys...)
			if periods := expected[key]; len(periods) == 0 || now-periods[len(periods)-1].last >= gap {
				expected[key] = append(periods, period{first: now})
			}
			current := &expected[key][len(expected[key])-1]
			current.last = now
			table.advanceTime(now)
			clampStart := func(start model.Time) model.Time { return max(start, table.releasedBefore.Add(-maxExactAge)) }
			require.Equal(t, clampStart(current.first), clampStart(table.recordArrival(key, now)))

			isReleased := func(p period) bool { return p.last < table.releasedBefore }
			expected[key] = slices.DeleteFunc(expected[key], isReleased)
			require.True(t, slices.EqualFunc(expected[key], slices.DeleteFunc(table.listPeriods(key), isReleased),
				func(a, b period) bool { return a.last == b.last && clampStart(a.first) == clampStart(b.first) }))
			table.releaseBefore(now-4*gap, time.Second)
		}
	})
}

func TestTableUsesHugePagesAndShrinksAfterTheRelease(t *testing.T) {
	const periodCount, periodsPerMillisecond, gap = 1_000_000, 1000, 10 * time.Second
	table := activityTable{gap: uint32(gap.Milliseconds())}
	getKey := func(number int) tableKey {
		return tableKey{hash: model.MixBits(uint64(number)) | 1, tag: uint8(model.MixBits(^uint64(number)))}
	}
	for number := range periodCount {
		table.advanceTime(model.Time(number / periodsPerMillisecond))
		table.recordArrival(getKey(number), table.now)
	}
	require.Greater(t, len(table.buckets)*64, minHugeIndexSize)
	require.Less(t, table.getMemorySize(), periodCount*28)
	missingCount := 0
	for number := range periodCount {
		missingCount += convertToInt(table.findStart(getKey(number), table.now) != model.Time(number/periodsPerMillisecond))
	}
	require.Zero(t, missingCount)

	table.releaseBefore(table.now, gap)
	table.releaseBefore(table.now, gap)
	require.Less(t, table.getMemorySize(), 100<<10)
	require.Len(t, table.listPeriods(getKey(periodCount-1)), 1)
}
