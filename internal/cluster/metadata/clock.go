package metadata

import (
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// slewDivisor limits the correction toward the wall clocks to 1% of elapsed time.
	slewDivisor = 100
	// skewTolerance is the median skew below which cluster time is not corrected.
	skewTolerance = 5 * time.Millisecond
	// stepConfirmationTime is how long the median skew must exceed ClockStepThreshold, because a step cannot be undone.
	stepConfirmationTime = 10 * time.Second
	// maxSkewReportInterval is the longest time between two rounds of heartbeats that confirm one step.
	maxSkewReportInterval = 3 * time.Second
	// jumpCheckInterval is the minimum time between two comparisons of the monotonic clock with the wall clock.
	jumpCheckInterval = 10 * time.Millisecond
	// minStepInterval keeps skews that were measured before a jump from causing another.
	minStepInterval = time.Minute
	// latencySampleCount is the number of heartbeats after which their shortest round trip counts as the network's.
	latencySampleCount = 8
	// maxLatencyCorrection bounds the lead that a link with all of its latency toward the leader gives a clock.
	maxLatencyCorrection = 100 * time.Millisecond
)

// clusterClock derives cluster time from the monotonic clock. Its readings are durations since the
// Unix epoch, because corrections need a finer resolution than model.Time.
type clusterClock struct {
	source     host.Clock
	suspension suspensionDetector

	mutex sync.Mutex
	// origin is the source's monotonic time at the start of the process, plus all of its jumps.
	origin time.Duration
	// checkedAt is the source's monotonic time just after checkedWallReading was taken.
	checkedAt, checkedWallReading time.Duration
	// readAt is the source's monotonic time at the last reading. isPolled is true while pollClock runs.
	readAt   time.Duration
	isPolled bool
	gap      clockGap
	// offset is cluster time minus monotonic time, or zero before the first synchronization.
	offset time.Duration
	// latest is the highest reading returned. After offset decreases, readings stay at it for a while.
	latest     time.Duration
	nextStepAt time.Duration
	// The median skew has exceeded ClockStepThreshold from the monotonic time skewedFrom to skewedTo, or both are zero.
	skewedFrom, skewedTo time.Duration
	// minRoundTrip is the lowest uncertainty of sampleCount readings of leaders.
	minRoundTrip time.Duration
	sampleCount  int
}

func newClusterClock(source host.Clock) *clusterClock {
	c := &clusterClock{source: source}
	c.checkedWallReading, c.checkedAt = c.getWallReading(), source.GetMonotonicTime()
	c.origin = c.checkedAt
	c.suspension.wallOffset.Store(c.measureWallOffset())
	return c
}

// getMonotonicTime returns the age of the process. It never decreases.
func (c *clusterClock) getMonotonicTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getMonotonicTimeLocked()
}

// getMonotonicTimeLocked omits a jump of the monotonic clock. A pause of the process advances the wall clock too.
func (c *clusterClock) getMonotonicTimeLocked() time.Duration {
	now := c.source.GetMonotonicTime()
	if elapsed := now - c.checkedAt; elapsed >= jumpCheckInterval {
		wallReading := c.getWallReading()
		if jump := elapsed - max(wallReading-c.checkedWallReading, jumpCheckInterval); jump >= state.ClockStepThreshold {
			c.origin, c.readAt = c.origin+jump, c.readAt+jump
		}
		c.checkedAt, c.checkedWallReading = c.source.GetMonotonicTime(), wallReading
	}
	c.detectGapLocked(now-c.readAt, now-c.origin)
	c.readAt = now
	return now - c.origin
}

// getLead returns the time by which readings are ahead of the leader's clock, because they cannot decrease.
func (c *clusterClock) getLead() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(0, c.latest-c.getMonotonicTimeLocked()-c.offset)
}

func convertToTime(reading time.Duration) model.Time { return model.Time(reading.Milliseconds()) }

func convertToReading(t model.Time) time.Duration { return t.Sub(0) }

// getReading returns cluster time without an unconfirmed gap, or zero before the first synchronization.
func (c *clusterClock) getReading() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.getMonotonicTimeLocked(); c.offset != 0 {
		c.latest = max(c.latest, now+c.offset-c.gap.length)
	}
	return c.latest
}

// getReadingAt returns the cluster time that corresponds to monotonicTime under the current offset.
func (c *clusterClock) getReadingAt(monotonicTime time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return monotonicTime + c.offset
}

func (c *clusterClock) getWallReading() time.Duration {
	return time.Duration(c.source.GetWallTime().UnixNano())
}

// recordRoundTrip must precede applyLeaderReading, whose uncertainty is roundTrip.
func (c *clusterClock) recordRoundTrip(roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sampleCount++
	if c.sampleCount == 1 || roundTrip < c.minRoundTrip {
		c.minRoundTrip = roundTrip
	}
}

// applyLeaderReading makes the smallest correction that puts the clock in [reading, reading+uncertainty]
// at the monotonic time receivedAt. A delayed sample has a wide range and therefore changes nothing.
// Both ends of the range are narrowed by the network's latency, which is taken to be equal in both directions.
func (c *clusterClock) applyLeaderReading(reading, uncertainty, receivedAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latency, _ := c.splitRoundTrip()
	lowest := reading - receivedAt
	c.offset = state.Clamp(c.offset, lowest+latency, lowest+uncertainty-latency)
}

// splitRoundTrip returns the part of minRoundTrip that counts as the latency from the leader, and the rest. The caller
// must hold mutex.
func (c *clusterClock) splitRoundTrip() (latency, rest time.Duration) {
	// The threshold keeps requests on a local network from waiting for GetClockUncertainty.
	if c.minRoundTrip < 2*skewTolerance {
		return 0, 0
	}
	if c.sampleCount >= latencySampleCount {
		latency = min(c.minRoundTrip/2, maxLatencyCorrection)
	}
	return latency, c.minRoundTrip - latency
}

// GetClockUncertainty returns the time by which an unequal latency in the two directions can put GetTime before or
// after the leader's. It is zero on a local network.
func (s *Service) GetClockUncertainty() time.Duration {
	s.clock.mutex.Lock()
	defer s.clock.mutex.Unlock()
	_, rest := s.clock.splitRoundTrip()
	return rest
}

// advanceTo sets the clock to reading unless it is later already.
func (c *clusterClock) advanceTo(reading time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offset = max(c.offset, reading-c.getMonotonicTimeLocked())
}

// correctSkew moves the clock toward the median of skews, each a wall clock minus cluster time.
// elapsed is the time since the previous correction. It returns the correction.
func (c *clusterClock) correctSkew(skews []time.Duration, elapsed time.Duration) time.Duration {
	correction := getMajorityCorrection(skews)
	if correction.Abs() < skewTolerance {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.getMonotonicTimeLocked()
	if correction >= state.ClockStepThreshold {
		if c.skewedTo == 0 || now-c.skewedTo > maxSkewReportInterval {
			c.skewedFrom = now
		}
		c.skewedTo = now
	}
	if correction >= state.ClockStepThreshold && now-c.skewedFrom >= stepConfirmationTime && now >= c.nextStepAt {
		c.nextStepAt = now + minStepInterval
	} else {
		correction = state.Clamp(correction, -elapsed/slewDivisor, elapsed/slewDivisor)
	}
	c.offset += correction
	return correction
}

// chooseStartReading returns cluster time for a leader that has none: that of the members that still
// have one, or else their median wall clock. It is never below committed, and wall clocks below
// committed are ignored, since they are known to be wrong.
func chooseStartReading(committed time.Duration, pings []*pingResponse) time.Duration {
	var clusterReadings, wallReadings []time.Duration
	for _, ping := range pings {
		if ping.ClusterReading != 0 {
			clusterReadings = append(clusterReadings, ping.ClusterReading)
		}
		wallReadings = append(wallReadings, ping.WallReading)
	}
	if len(clusterReadings) > 0 {
		// A reading far above the others is from a clock that has jumped.
		limit := getLowerMedian(clusterReadings) + state.ClockStepThreshold
		clusterReadings = slices.DeleteFunc(clusterReadings, func(reading time.Duration) bool { return reading > limit })
		return max(committed, slices.Max(clusterReadings))
	}
	plausible := slices.DeleteFunc(wallReadings, func(reading time.Duration) bool { return reading < committed })
	if len(plausible) == 0 || 2*len(plausible) < len(pings) {
		return committed
	}
	return getLowerMedian(plausible)
}

// getLowerMedian sorts values, which must not be empty, and returns the lower middle element.
func getLowerMedian[Value ~int64](values []Value) Value {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
