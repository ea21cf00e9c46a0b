package admission

import (
	"math"
	"time"
)

const (
	// In each adaptationTime the allowance is divided by the control error.
	adaptationTime = 2 * time.Second
	// maxAdaptationFactor keeps the long queue at the start of an overload from lowering the allowance too far.
	maxAdaptationFactor = 2
	minAllowance        = 1.0 / 64
	maxAllowance        = 4
	// maxSampleDuration bounds the time that one high delay stands for. A pause of the process is not overload.
	maxSampleDuration = 250 * time.Millisecond
)

// delayLimiter is a proportional-integral controller. It works on the logarithm of the admitted share, so that its
// gain does not depend on the offered load.
type delayLimiter struct {
	// allowance is the share that is admitted at the target delay, or zero while the limiter is inactive.
	allowance float64
	updatedAt time.Time
}

func (l *delayLimiter) startLimiting(now time.Time) {
	if l.allowance == 0 {
		l.allowance, l.updatedAt = 1, now
	}
}

// updateShare takes the current delay divided by its target, and returns the share of requests to admit, in (0, 1].
func (l *delayLimiter) updateShare(now time.Time, delayRatio float64) float64 {
	if l.allowance == 0 {
		return 1
	}
	// Each commit empties the append queue, which with this offset only doubles the share.
	controlError, elapsed := (1+delayRatio)/2, now.Sub(l.updatedAt)
	if controlError > 1 {
		elapsed = min(elapsed, maxSampleDuration)
	}
	divisor := math.Pow(min(controlError, maxAdaptationFactor), elapsed.Seconds()/adaptationTime.Seconds())
	l.allowance, l.updatedAt = min(max(l.allowance/divisor, minAllowance), maxAllowance), now
	return min(l.allowance/controlError, 1)
}
