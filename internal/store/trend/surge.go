package trend

import "math"

// MinSurgeCount is the number of failing traces below which a flow has not surged.
const MinSurgeCount = 5

// Share is the fraction Count of Total traces.
type Share struct{ Count, Total uint64 }

// GetFraction returns zero for an empty Total.
func (s Share) GetFraction() float64 { return float64(s.Count) / float64(max(s.Total, 1)) }

// getInterval returns the Wilson score interval of the population's fraction. s.Total must not be zero.
func (s Share) getInterval() (low, high float64) {
	const square = confidenceDeviations * confidenceDeviations
	count, total := float64(s.Count), float64(s.Total)
	margin := confidenceDeviations * math.Sqrt(count*(total-count)/total+square/4.0)
	return (count + square/2.0 - margin) / (total + square), (count + square/2.0 + margin) / (total + square)
}

// HasSurged reports whether s is a larger share than baseline.
func (s Share) HasSurged(baseline Share) bool {
	if s.Count < MinSurgeCount || baseline.Total == 0 {
		return false
	}
	low, _ := s.getInterval()
	_, baselineHigh := baseline.getInterval()
	return s.GetFraction() >= minRatio*baseline.GetFraction() && low >= minCertainRatio*baselineHigh
}

// CountExcess returns the traces of s beyond those that the share of baseline explains.
func (s Share) CountExcess(baseline Share) float64 {
	return float64(s.Count) - baseline.GetFraction()*float64(s.Total)
}
