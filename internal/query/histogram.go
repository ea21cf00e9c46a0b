package query

import (
	"math"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// getQuantileBounds returns the bounds of the bin that contains quantile, or zeros for an empty histogram.
func getQuantileBounds(histogram model.Histogram, quantile float64) (from, to time.Duration) {
	count := histogram.GetCount()
	if count == 0 {
		return 0, 0
	}
	return histogram.GetRankBounds(min(max(uint64(math.Ceil(quantile*float64(count))), 1), count))
}

// getQuantile returns an upper bound of quantile, or zero for an empty histogram.
func getQuantile(histogram model.Histogram, quantile float64) time.Duration {
	_, to := getQuantileBounds(histogram, quantile)
	return to
}

// convertHistogram describes durations that are at most maxDuration.
func convertHistogram(histogram model.Histogram, maxDuration time.Duration) api.Histogram {
	converted := api.Histogram{Bins: make([]api.HistogramBin, len(histogram))}
	for index, bin := range histogram {
		from, to := bin.Index.GetBounds()
		converted.Bins[index] = api.HistogramBin{
			FromSeconds: convertToSeconds(from), ToSeconds: convertToSeconds(to), Count: bin.Count,
		}
	}
	if len(histogram) == 0 {
		return converted
	}
	estimateQuantile := func(quantile float64) (*float64, *api.Bounds) {
		from, to := getQuantileBounds(histogram, quantile)
		from, to = min(from, maxDuration), min(to, maxDuration)
		return new(convertToSeconds(from + (to-from)/2)), &api.Bounds{convertToSeconds(from), convertToSeconds(to)}
	}
	converted.P50Seconds, converted.P50BoundsSeconds = estimateQuantile(0.5)
	converted.P99Seconds, converted.P99BoundsSeconds = estimateQuantile(0.99)
	return converted
}

// convertToSeconds rounds once, unlike Duration.Seconds, so that the result prints with few digits.
func convertToSeconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Second)
}
