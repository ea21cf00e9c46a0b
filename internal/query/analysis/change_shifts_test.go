package analysis

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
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
		comparison := durationComparison{
			current:  drawHistogram(random, count, time.Second, spread),
			baseline: drawHistogram(random, 1+random.IntN(200), time.Second, spread),
		}
		found, isShifted := comparison.findShift()
		require.False(t, isShifted, "ratio %v with %d samples and a spread of %v", found.ratio, count, spread)
	}
}

func TestShiftsOfTheMedianAndOfTheTailAreFound(t *testing.T) {
	const median, spread = 40 * time.Millisecond, 0.3
	random := rand.New(rand.NewPCG(3, 4))
	for _, factor := range []float64{0.5, 2} {
		for range 200 {
			comparison := durationComparison{
				current:  drawHistogram(random, 200, time.Duration(factor*float64(median)), spread),
				baseline: drawHistogram(random, 200, median, spread),
			}
			found, isShifted := comparison.findShift()
			require.True(t, isShifted)
			require.InEpsilon(t, factor, found.ratio, 0.2)
		}
	}
	comparison := durationComparison{
		current: drawHistogram(random, 800, median, spread), baseline: drawHistogram(random, 1000, median, spread),
	}
	comparison.current.Merge(drawHistogram(random, 200, 10*median, spread))
	found, _ := comparison.findShift()
	require.Equal(t, 90, found.percentile)
}

func TestEachComparedRecordIsReadOnceInBoundedBatches(t *testing.T) {
	const flowCount = 20_000
	collector := &durationCollector{starts: []model.Time{30, 20, 10}, currentCount: 2}
	stored := map[registry.RecordKey]*registry.Record{}
	for bucketIndex, start := range collector.starts {
		for flow := range uint64(flowCount) {
			// Every second flow has too few traces in the baseline.
			count := uint64(12) + flow%2
			record := &registry.Record{Counts: registry.Counts{TraceCount: count}}
			record.Counts.Durations.Add(200, count)
			record.Key.Bucket = start
			binary.BigEndian.PutUint64(record.Key.Fingerprint[:], flow)
			stored[record.Key] = record
			collector.addRecord(model.MixBits(flow), record, bucketIndex)
		}
	}
	readCount, visitedCount := 0, 0
	readCounts := func(keys []registry.RecordKey) (records []*registry.Record, _ error) {
		require.Less(t, len(keys), comparedBatchSize+len(collector.starts))
		for _, key := range keys {
			records, readCount = append(records, stored[key]), readCount+1
		}
		return records, nil
	}
	require.NoError(t, collector.visitComparisons(readCounts, func(comparison *durationComparison) error {
		visitedCount++
		require.Equal(t, []uint64{26, 13}, []uint64{comparison.current.GetCount(), comparison.baseline.GetCount()})
		require.Equal(t, model.Time(30), comparison.shown.Bucket)
		return nil
	}))
	require.Equal(t, []int{flowCount / 2, 3 * flowCount / 2}, []int{visitedCount, readCount})
}
