package query

import (
	"math"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
)

// getQuantile returns the upper bound of the bin that contains quantile, or zero for an empty histogram.
func getQuantile(histogram model.Histogram, quantile float64) time.Duration {
	var totalCount uint64
	for _, bin := range histogram {
		totalCount += bin.Count
	}
	rank := uint64(math.Ceil(quantile * float64(totalCount)))
	for _, bin := range histogram {
		if rank <= bin.Count {
			return (bin.Index + 1).GetLowerBound()
		}
		rank -= bin.Count
	}
	return 0
}

func convertHistogram(histogram model.Histogram) api.Histogram {
	converted := api.Histogram{
		P50Seconds: convertToSeconds(getQuantile(histogram, 0.5)),
		P99Seconds: convertToSeconds(getQuantile(histogram, 0.99)),
		Bins:       make([]api.HistogramBin, len(histogram)),
	}
	for index, bin := range histogram {
		converted.Bins[index] = api.HistogramBin{
			FromSeconds: convertToSeconds(bin.Index.GetLowerBound()),
			ToSeconds:   convertToSeconds((bin.Index + 1).GetLowerBound()),
			Count:       bin.Count,
		}
	}
	return converted
}

// convertToSeconds rounds once, unlike Duration.Seconds, so that the result prints with few digits.
func convertToSeconds(duration time.Duration) float64 {
	return float64(duration) / float64(time.Second)
}
