package trend

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawShare(random *rand.Rand, total uint64, probability float64) Share {
	share := Share{Total: total}
	for range total {
		if random.Float64() < probability {
			share.Count++
		}
	}
	return share
}

func TestSamplesOfOneFailureRateHaveNoSurge(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 20_000 {
		probability := random.Float64() * random.Float64() * random.Float64()
		current := drawShare(random, 1+random.Uint64N(300), probability)
		baseline := drawShare(random, random.Uint64N(300), probability)
		require.False(t, current.HasSurged(baseline), "%v against %v", current, baseline)
	}
}

func TestFailuresThatBecomeFrequentHaveSurged(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 200 {
		require.True(t, drawShare(random, 100, 0.38).HasSurged(drawShare(random, 500, 0.01)))
		require.True(t, drawShare(random, 5000, 0.02).HasSurged(drawShare(random, 5000, 0.001)))
		require.False(t, drawShare(random, 500, 0.01).HasSurged(drawShare(random, 100, 0.38)))
	}
}
