package admission

import (
	"math"
	"time"
)

const (
	rateSampleInterval = 500 * time.Millisecond
	peakRateHalfLife   = 15 * time.Second
	// saturatedHalfLife applies while the samples show what an overloaded node can do.
	saturatedHalfLife = 2 * time.Second
	// Below minSaturatedDelay, the node may not have worked at its full rate for a whole sample.
	minSaturatedDelay = 2 * rateSampleInterval
)

// waitEstimator predicts the wait of a new request. While requests arrive N times faster than they are answered, that
// is N times the wait of the oldest one.
type waitEstimator struct {
	sampledAt     time.Time
	answeredCount int64
	// peakRate is the highest recent number of answers per second. Unlike a mean, it is not lowered by a short stall.
	peakRate float64
}

func (e *waitEstimator) estimateWait(now time.Time, load Load, isOverloaded bool) time.Duration {
	halfLife := peakRateHalfLife
	if isOverloaded {
		halfLife = saturatedHalfLife
	}
	if elapsed := now.Sub(e.sampledAt); elapsed >= rateSampleInterval {
		rate := float64(load.AnsweredCount-e.answeredCount) / elapsed.Seconds()
		e.peakRate = max(rate, e.peakRate*math.Exp2(-elapsed.Seconds()/halfLife.Seconds()))
		e.sampledAt, e.answeredCount = now, load.AnsweredCount
	}
	delay := load.QueueDelay + load.SchedulerDelay
	if delay < minSaturatedDelay && !isOverloaded || e.peakRate < 1 {
		return delay
	}
	return max(delay, time.Duration(float64(load.PendingCount)/e.peakRate*float64(time.Second)))
}
