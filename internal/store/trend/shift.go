// Package trend decides whether a flow's durations or failures differ between a range and its baseline. A request
// tests up to millions of flows, so a difference must be both large and certain. The package is pure.
package trend

import (
	"math"
	"time"

	"flowdedup/internal/platform/model"
)

// A value has changed if its estimates differ by minRatio, and its confidence intervals of confidenceDeviations
// standard deviations by minCertainRatio. A percentile must also change by minShift.
const (
	minRatio             = 1.5
	confidenceDeviations = 3
	minCertainRatio      = 1.2
	minShift             = time.Millisecond
)

// MinRecordTraceCount is the number of traces below which a record's durations are ignored. It spares most records of
// a large bucket, which could not show a shift.
const MinRecordTraceCount = 3

// Durations has the durations of one flow in both ranges. Newest is the part of Current in the flow's newest bucket.
type Durations struct{ Current, Baseline, Newest model.Histogram }

// Shift is the change of a percentile. Ratio is its estimate in the range over that in the baseline.
type Shift struct {
	Percentile, Ratio float64
	// AddedSeconds estimates the time that the traces of the range have taken beyond the baseline's mean.
	AddedSeconds float64
}

// CanShowShift reports whether sampleCount durations in each range can be enough for a Shift.
func CanShowShift(sampleCount uint64) bool {
	low, high := getRankInterval(sampleCount, 0.5)
	return low >= 1 && high <= int64(sampleCount)
}

// FindShift returns the lowest percentile that has risen or, without one, the lowest that has fallen.
func (d Durations) FindShift() (found Shift, isShifted bool) {
	currentCount, baselineCount := d.Current.GetCount(), d.Baseline.GetCount()
	if !CanShowShift(min(currentCount, baselineCount)) {
		return Shift{}, false
	}
	for _, percentile := range [...]float64{50, 90, 99, 99.9} {
		current := estimateQuantile(d.Current, currentCount, percentile/100)
		baseline := estimateQuantile(d.Baseline, baselineCount, percentile/100)
		isSlower := current.exceeds(baseline) || percentile >= 99 && current.isFarAbove(baseline) &&
			d.hasTailSurged(time.Duration(float64(current.value)/minRatio), currentCount, baselineCount)
		if isSlower || !isShifted && baseline.exceeds(current) {
			found, isShifted = Shift{Percentile: percentile, Ratio: float64(current.value) / float64(baseline.value)}, true
		}
		if isSlower {
			break
		}
	}
	if isShifted {
		found.AddedSeconds = sumSeconds(d.Current) - sumSeconds(d.Baseline)*float64(currentCount)/float64(baselineCount)
	}
	return found, isShifted
}

// hasTailSurged reports whether the share of the traces from threshold on has surged: in the range, or in its newest
// bucket against all earlier ones. Slow traces that have begun only recently are too few to bound a percentile of the
// range, but their number is certain.
func (d Durations) hasTailSurged(threshold time.Duration, currentCount, baselineCount uint64) bool {
	current := Share{Count: countTail(d.Current, threshold), Total: currentCount}
	baseline := Share{Count: countTail(d.Baseline, threshold), Total: baselineCount}
	newest := Share{Count: countTail(d.Newest, threshold), Total: d.Newest.GetCount()}
	earlier := Share{
		Count: baseline.Count + current.Count - newest.Count, Total: baseline.Total + current.Total - newest.Total,
	}
	return current.HasSurged(baseline) || newest.HasSurged(earlier)
}

// countTail sums the bins that end after threshold.
func countTail(histogram model.Histogram, threshold time.Duration) (count uint64) {
	for _, bin := range histogram {
		if _, to := bin.Index.GetBounds(); to > threshold {
			count += bin.Count
		}
	}
	return count
}

func sumSeconds(histogram model.Histogram) (seconds float64) {
	for _, bin := range histogram {
		from, to := bin.Index.GetBounds()
		seconds += float64(bin.Count) * (from + (to-from)/2).Seconds()
	}
	return seconds
}

// getRankInterval returns the ranks among sampleCount samples that bound a quantile of the population. It assumes no
// distribution: the number of samples below a quantile is binomial. With too few samples, a rank is outside of them.
func getRankInterval(sampleCount uint64, quantile float64) (low, high int64) {
	count := float64(sampleCount)
	margin := confidenceDeviations * math.Sqrt(count*quantile*(1-quantile))
	return int64(math.Floor(count*quantile - margin)), int64(math.Ceil(count*quantile+margin)) + 1
}

// quantileEstimate has the confidence interval [low, high] for a quantile of the population.
type quantileEstimate struct{ low, value, high time.Duration }

// estimateQuantile leaves the interval open on a side for which histogram has too few samples. So a short range can
// show a slower tail, if its baseline is long.
func estimateQuantile(histogram model.Histogram, sampleCount uint64, quantile float64) quantileEstimate {
	from, to := histogram.GetQuantileBounds(quantile)
	estimate := quantileEstimate{value: from + (to-from)/2, high: math.MaxInt64}
	lowRank, highRank := getRankInterval(sampleCount, quantile)
	if lowRank >= 1 {
		estimate.low, _ = histogram.GetRankBounds(uint64(lowRank))
	}
	if uint64(highRank) <= sampleCount {
		_, estimate.high = histogram.GetRankBounds(uint64(highRank))
	}
	return estimate
}

func (e quantileEstimate) isFarAbove(other quantileEstimate) bool {
	return e.value-other.value >= minShift && float64(e.value) >= minRatio*float64(other.value)
}

func (e quantileEstimate) exceeds(other quantileEstimate) bool {
	return e.isFarAbove(other) && float64(e.low) >= minCertainRatio*float64(other.high)
}
