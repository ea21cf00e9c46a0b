package state_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/model"
)

const day = 24 * time.Hour

func TestBoundedGapsMakeNoBucketOlder(t *testing.T) {
	t.Parallel()
	random, now := rand.New(rand.NewPCG(1, 2)), statetest.StartTime
	var exact, bounded state.Expiry
	for range 4 * state.MaxTimeGapCount {
		gap := model.TimeRange{From: now + model.Time(random.IntN(60_000))}
		gap.To = gap.From + 1 + model.Time(random.IntN(600_000))
		exact.Gaps, now = append(exact.Gaps, gap), gap.To
		bounded.AddGap(gap)
	}
	require.Len(t, bounded.Gaps, state.MaxTimeGapCount)
	for age := time.Duration(0); age < day; age += time.Minute {
		require.LessOrEqual(t, bounded.SubtractAge(now, age), exact.SubtractAge(now, age))
	}
	require.Equal(t, exact.SubtractAge(now, day), bounded.SubtractAge(now, day))
}
