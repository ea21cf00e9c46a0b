package upstream

import (
	"math"
	"time"
)

const (
	// A request is slow after minSlowDuration or slowFactor times the recent latency, plus two round trips and
	// slowDurationPerByte for each byte.
	minSlowDuration     = 300 * time.Millisecond
	slowFactor          = 3
	slowDurationPerByte = 20 * time.Nanosecond
	// latencyHalfLife is the time in which the recent latency halves without acknowledgements.
	latencyHalfLife = 3 * time.Second
)

// recentLatency is a moving average over the acknowledged rounds, whichever nodes they have used. It stays low until a
// single node fails. When all nodes are slow it rises, so the agents stop repeating requests and changing nodes, which
// would keep them slow.
type recentLatency struct {
	value     time.Duration
	updatedAt time.Time
}

func (l *recentLatency) getValue() time.Duration {
	return time.Duration(float64(l.value) * math.Exp2(-time.Since(l.updatedAt).Seconds()/latencyHalfLife.Seconds()))
}

// addLatency takes the duration of a round for a request of size bytes.
func (p *Pool) addLatency(latency time.Duration, size int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	latency = max(latency-time.Duration(size)*slowDurationPerByte, 0)
	p.latency = recentLatency{(3*p.latency.getValue() + latency) / 4, time.Now()}
}

// getSlowDuration returns the time after which a request of size bytes is slow.
func (p *Pool) getSlowDuration(size int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	duration := max(minSlowDuration, slowFactor*p.latency.getValue()) + time.Duration(size)*slowDurationPerByte
	if p.findConnection() != nil {
		duration += 2 * p.getMinRoundTrip()
	}
	return duration
}

// getMinRoundTrip estimates the network's delay. A connection's own few probes may all have been slowed by its node. It
// requires mutex.
func (p *Pool) getMinRoundTrip() time.Duration {
	minimum := time.Duration(math.MaxInt64)
	for _, c := range p.connections {
		if c != nil {
			minimum = min(minimum, c.minRoundTrip)
		}
	}
	return minimum
}
