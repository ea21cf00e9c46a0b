package checkpoint

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/model"
)

func TestRangeSetMatchesASetOfTimes(t *testing.T) {
	const end = 30
	rapid.Check(t, func(t *rapid.T) {
		var actual rangeSet
		var isPresent [end + 1]bool
		for range 10 {
			from := rapid.IntRange(0, end-1).Draw(t, "from")
			changed := model.TimeRange{From: model.Time(from), To: model.Time(rapid.IntRange(from+1, end).Draw(t, "to"))}
			isAdded := rapid.Bool().Draw(t, "isAdded")
			if isAdded {
				actual.addRange(changed)
			} else {
				actual.removeRange(changed)
			}
			for time := changed.From; time < changed.To; time++ {
				isPresent[time] = isAdded
			}
			var expected rangeSet
			for time := range model.Time(end) {
				if isPresent[time] && (time == 0 || !isPresent[time-1]) {
					expected = append(expected, model.TimeRange{From: time})
				}
				if isPresent[time] {
					expected[len(expected)-1].To = time + 1
				}
				require.Equal(t, isPresent[time], actual.containsRange(model.TimeRange{From: time, To: time + 1}))
			}
			require.Equal(t, expected, actual)
		}
	})
}
