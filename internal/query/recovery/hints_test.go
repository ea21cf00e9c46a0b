package recovery

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/model"
)

func TestNarrowedSearchesFindTheNearestWindowInAnyOrder(t *testing.T) {
	settings := &model.Settings{Window: 2 * time.Millisecond, Lookback: 5 * time.Millisecond}
	rapid.Check(t, func(t *rapid.T) {
		starts := []model.Time{100}
		for _, pause := range rapid.SliceOfN(rapid.IntRange(7, 20), 0, 6).Draw(t, "pauses") {
			starts = append(starts, starts[len(starts)-1]+model.Time(pause))
		}
		hint := model.Time(rapid.IntRange(80, 240).Draw(t, "hint"))
		expected, leastDistance := model.Time(0), model.Time(math.MaxInt64)
		for _, start := range starts {
			for moment := start; moment <= start+2; moment++ {
				if distance := max(moment-hint, hint-moment); distance < leastDistance {
					expected, leastDistance = start, distance
				}
			}
		}
		nearest := nearestWindow{settings: settings, hint: hint}
		for _, start := range rapid.Permutation(starts).Draw(t, "order") {
			if nearest.narrowRange(model.TimeRange{To: 1000}).Contains(start) {
				nearest.addWindow(start)
			}
		}
		require.Equal(t, expected, nearest.start)
		if remainder := nearest.narrowRange(model.TimeRange{To: 1000}); leastDistance == 0 {
			require.GreaterOrEqual(t, remainder.From, remainder.To, "a hint within a window needs no further search")
		}
	})
}
