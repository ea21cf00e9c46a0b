package records

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"flowdedup/internal/platform/model"
)

func TestSuggestedWindowsIncludeTheLateSpans(t *testing.T) {
	settings := model.Settings{Window: 30 * time.Second, Lookback: 5 * time.Minute}
	rapid.Check(t, func(t *rapid.T) {
		var count model.LateCount
		var offsets []time.Duration
		for _, milliseconds := range rapid.SliceOfN(rapid.IntRange(0, 299_999), 1, 300).Draw(t, "lateness") {
			lateness := time.Duration(milliseconds) * time.Millisecond
			count.Lateness.Add(model.GetBinIndex(lateness), 1)
			count.MaxLateness, offsets = max(count.MaxLateness, lateness), append(offsets, settings.Window+lateness)
		}
		slices.Sort(offsets)
		late, last := describeLateCount(&count, settings), offsets[len(offsets)-1]
		require.Greater(t, time.Duration(late.WindowForAll), last)
		require.LessOrEqual(t, time.Duration(late.WindowForAll), last+time.Second)
		require.Greater(t, time.Duration(late.WindowForP99), offsets[len(offsets)-1-len(offsets)/100])
		require.LessOrEqual(t, late.WindowForP99, late.WindowForAll)
		require.False(t, late.IsBeyondLookback)
	})
}
