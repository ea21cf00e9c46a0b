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

// The keys share one subtable, and two thirds of them have its first or its last slot as their home.
func TestCrowdedTableKeepsEveryUnreleasedPeriod(t *testing.T) {
	runSeeds(t, 8, func(t *testing.T, seed uint64) {
		const gap = 500
		random := rand.New(rand.NewPCG(seed, 0))
		keys := make([]tableKey, 10<<seed)
		for index := range keys {
			keys[index].hash = pickElement(random, uint64(index+1), math.MaxUint64-uint64(index), random.Uint64()|1)
		}
		table, work, expected := activityTable{gap: gap}, new(workspace), map[tableKey][]period{}
		for now := model.Time(1<<32 - 10_000); now < 1<<32+10_000; now += model.Time(random.IntN(3)) {
			key := pickElement(random, keys...)
			if periods := expected[key]; len(periods) == 0 || now-periods[len(periods)-1].last >= gap {
				expected[key] = append(periods, period{first: now})
			}
			current := &expected[key][len(expected[key])-1]
			current.last = now
			table.advanceTime(now)
			clampStart := func(start model.Time) model.Time { return max(start, table.releasedBefore-1) }
			require.Equal(t, clampStart(current.first), clampStart(table.recordArrival(key, now, work)))

			isReleased := func(p period) bool { return p.last < table.releasedBefore }
			expected[key] = slices.DeleteFunc(expected[key], isReleased)
			require.True(t, slices.EqualFunc(expected[key], slices.DeleteFunc(table.listPeriods(key), isReleased),
				func(a, b period) bool { return a.last == b.last && clampStart(a.first) == clampStart(b.first) }))
			table.releaseBefore(now-4*gap, time.Second, work)
		}
	})
}
