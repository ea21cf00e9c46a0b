package records

import (
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// ConvertHistogram describes durations that are at most maxDuration.
func ConvertHistogram(histogram model.Histogram, maxDuration time.Duration) api.Histogram {
	converted := api.Histogram{Bins: make([]api.HistogramBin, len(histogram))}
	for index, bin := range histogram {
		from, to := bin.Index.GetBounds()
		converted.Bins[index] = api.HistogramBin{
			FromSeconds: query.ConvertToSeconds(from), ToSeconds: query.ConvertToSeconds(to), Count: bin.Count,
		}
	}
	if len(histogram) == 0 {
		return converted
	}
	estimateQuantile := func(quantile float64) (*float64, *api.Bounds) {
		from, to := histogram.GetQuantileBounds(quantile)
		from, to = min(from, maxDuration), min(to, maxDuration)
		midpoint := query.ConvertToSeconds(from + (to-from)/2)
		return &midpoint, &api.Bounds{query.ConvertToSeconds(from), query.ConvertToSeconds(to)}
	}
	converted.P50Seconds, converted.P50BoundsSeconds = estimateQuantile(0.5)
	converted.P99Seconds, converted.P99BoundsSeconds = estimateQuantile(0.99)
	return converted
}
