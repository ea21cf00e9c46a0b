package admission

import (
	"math"
	"time"
)

// The pressure of a node is 0 at these targets, and 1 at maxWait or with all memory in use.
const (
	// targetWait leaves a queue that absorbs short changes of the rate of answers. The admitted clients would
	// otherwise change with them, and each change tears traces into new shapes.
	targetWait        = time.Second
	targetMemoryUsage = 0.75
	// maxWait is below the OpenTelemetry Collector's default timeout of 5 s.
	maxWait = 3 * time.Second
)

const (
	proportionalGain = 1.3
	// integralGain is per second.
	integralGain = 0.3
	// maxIntegral is positive, so that a node queues a burst or the load of a failover before it refuses anything.
	maxIntegral = 2
	// onsetIntegral admits half of the requests at maxWait.
	onsetIntegral = proportionalGain - math.Ln2
	minIntegral   = -4
	// maxDecreaseInterval limits the time for which one sample of a positive pressure counts.
	maxDecreaseInterval = 250 * time.Millisecond
)

func getPressure(wait time.Duration, memoryUsage float64) float64 {
	return max(float64(wait-targetWait)/float64(maxWait-targetWait), (memoryUsage-targetMemoryUsage)/(1-targetMemoryUsage))
}

// shareLimiter is a proportional-integral controller of the logarithm of the admitted share. With the logarithm, the
// gain of the loop does not depend on the offered load. Its zero value is ready.
type shareLimiter struct {
	integral  float64
	updatedAt time.Time
}

// updateShare returns the share of the requests to admit, which can exceed 1.
func (l *shareLimiter) updateShare(now time.Time, pressure float64) float64 {
	elapsed := now.Sub(l.updatedAt)
	if l.updatedAt.IsZero() {
		l.integral = maxIntegral
	}
	if pressure > 0 {
		elapsed = min(elapsed, maxDecreaseInterval)
	}
	l.integral = min(max(l.integral-integralGain*pressure*elapsed.Seconds(), minIntegral), maxIntegral)
	l.updatedAt = now
	return math.Exp(l.integral - proportionalGain*pressure)
}

// startLimiting ends the tolerance of maxIntegral.
func (l *shareLimiter) startLimiting() { l.integral = min(l.integral, onsetIntegral) }
