package trend

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
)

// drawHistogram returns count log-normal durations whose logarithms have the standard deviation spread.
func drawHistogram(random *rand.Rand, count int, median time.Duration, spread float64) (histogram model.Histogram) {
	for range count {
		histogram.Add(model.GetBinIndex(time.Duration(float64(median)*math.Exp(spread*random.NormFloat64()))), 1)
	}
	return histogram
}

func TestSamplesOfOneDistributionHaveNoShift(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		count, spread := 1+random.IntN(200), 3*random.Float64()
		comparison := Durations{
			Current:  drawHistogram(random, count, time.Second, spread),
			Baseline: drawHistogram(random, 1+random.IntN(200), time.Second, spread),
		}
		found, isShifted := comparison.FindShift()
		require.False(t, isShifted, "ratio %v with %d samples and a spread of %v", found.Ratio, count, spread)
	}
}

func TestShiftsOfTheMedianAndOfTheTailAreFound(t *testing.T) {
	const median, spread = 40 * time.Millisecond, 0.3
	random := rand.New(rand.NewPCG(3, 4))
	for _, factor := range []float64{0.5, 2} {
		for range 200 {
			comparison := Durations{
				Current:  drawHistogram(random, 200, time.Duration(factor*float64(median)), spread),
				Baseline: drawHistogram(random, 200, median, spread),
			}
			found, isShifted := comparison.FindShift()
			require.True(t, isShifted)
			require.InEpsilon(t, factor, found.Ratio, 0.2)
		}
	}
	comparison := Durations{
		Current: drawHistogram(random, 800, median, spread), Baseline: drawHistogram(random, 1000, median, spread),
	}
	comparison.Current.Merge(drawHistogram(random, 200, 10*median, spread))
	found, _ := comparison.FindShift()
	require.InDelta(t, 90, found.Percentile, 0)
}

func TestThreePercentOfSlowTracesShiftThe99thPercentile(t *testing.T) {
	const median, spread = 40 * time.Millisecond, 0.3
	random := rand.New(rand.NewPCG(9, 10))
	for _, count := range []int{400, 10_000} {
		comparison := Durations{
			Current: drawHistogram(random, count*97/100, median, spread), Baseline: drawHistogram(random, 2000, median, spread),
		}
		comparison.Current.Merge(drawHistogram(random, count*3/100, 20*median, spread))
		found, _ := comparison.FindShift()
		require.InDelta(t, 99, found.Percentile, 0, "%d traces", count)
		require.Greater(t, found.Ratio, 5.0)
	}
}

func TestLargeSamplesOfOneDistributionHaveNoShift(t *testing.T) {
	random, newestRandom := rand.New(rand.NewPCG(11, 12)), rand.New(rand.NewPCG(17, 18))
	for range 500 {
		spread := 3 * random.Float64()
		comparison := Durations{
			Current:  drawHistogram(random, 1+random.IntN(3000), time.Second, spread),
			Baseline: drawHistogram(random, 1+random.IntN(3000), time.Second, spread),
		}
		comparison.Newest = drawHistogram(newestRandom, newestRandom.IntN(1000), time.Second, spread)
		comparison.Current.Merge(comparison.Newest)
		found, isShifted := comparison.FindShift()
		require.False(t, isShifted, "%v with a spread of %v", found, spread)
	}
}

// Two minutes of a route with 12 requests a second are a small part of a range, whose baseline has some outliers.
func TestRecentSlowTracesAreFoundInALongRange(t *testing.T) {
	const median, spread, tracesPerMinute = 15 * time.Millisecond, 0.3, 720
	random := rand.New(rand.NewPCG(13, 14))
	for _, minuteCount := range []int{11, 15, 20} {
		comparison := Durations{
			Current:  drawHistogram(random, minuteCount*tracesPerMinute, median, spread),
			Baseline: drawHistogram(random, 30*tracesPerMinute, median, spread),
		}
		comparison.Baseline.Merge(drawHistogram(random, 400, 6*median, spread))
		comparison.Current.Merge(drawHistogram(random, 2*tracesPerMinute*3/100, 900*time.Millisecond, 0.1))
		found, isShifted := comparison.FindShift()
		require.True(t, isShifted, "%d minutes", minuteCount)
		require.InDelta(t, 99.9, found.Percentile, 0.01)
		require.Greater(t, found.Ratio, 4.0)
		require.Greater(t, found.AddedSeconds, 10.0)
	}
}

func TestRecentSlowTracesAreFoundDespiteAShortBaseline(t *testing.T) {
	const median, spread, tracesPerMinute = 15 * time.Millisecond, 0.3, 720
	random := rand.New(rand.NewPCG(15, 16))
	comparison := Durations{
		Baseline: drawHistogram(random, tracesPerMinute, median, spread),
		Current:  drawHistogram(random, 10*tracesPerMinute, median, spread),
		Newest:   drawHistogram(random, 6*tracesPerMinute, median, spread),
	}
	comparison.Newest.Merge(drawHistogram(random, tracesPerMinute*3/100, 900*time.Millisecond, 0.1))
	comparison.Current.Merge(comparison.Newest)
	found, _ := comparison.FindShift()
	require.Greater(t, found.Ratio, 10.0)
}
