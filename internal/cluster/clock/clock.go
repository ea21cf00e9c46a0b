package clock

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

const (
	// slewDivisor limits the correction toward the wall clocks to 1% of elapsed time.
	slewDivisor = 100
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

// Config holds the dependencies of a Clock.
type Config struct {
	Source    host.Clock
	Self      *state.Member
	Transport *transport.Transport
	Logger    *slog.Logger
	// GetState returns this node's newest state, and GetGroupStatus describes its replica of the metadata group.
	GetState       func() *state.State
	GetGroupStatus func() consensus.GroupStatus
	// ConfirmGap must call TakeGap with checkedAt, and record the pause that it returns.
	ConfirmGap func(checkedAt time.Duration)
}

// Clock derives cluster time from the monotonic clock. Its readings are durations since the
// Unix epoch, because corrections need a finer resolution than model.Time.
type Clock struct {
	config     Config
	fault      clockFaultDetector
	gapChecks  singleflight.Group
	suspension suspensionDetector

	mutex sync.Mutex
	// origin is the source's monotonic time at the start of the process, plus all of its jumps.
	origin time.Duration
	// checkedAt is the source's monotonic time just after checkedWallReading was taken.
	checkedAt, checkedWallReading time.Duration
	// readAt is the source's monotonic time at the last reading. isPolled is true while Poll runs.
	readAt   time.Duration
	isPolled bool
	gap      Gap
	// The latest gaps have delayed the process's work from the monotonic time delayedFrom to delayedTo.
	delayedFrom, delayedTo time.Duration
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

// New returns a Clock without cluster time.
func New(config Config) *Clock {
	c := &Clock{config: config}
	c.checkedWallReading, c.checkedAt = c.GetWallReading(), config.Source.GetMonotonicTime()
	c.origin = c.checkedAt
	c.suspension.wallOffset.Store(c.measureWallOffset())
	return c
}

// GetMonotonicTime returns the age of the process. It never decreases.
func (c *Clock) GetMonotonicTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getMonotonicTimeLocked()
}

// getMonotonicTimeLocked omits a jump of the monotonic clock. A pause of the process advances the wall clock too.
func (c *Clock) getMonotonicTimeLocked() time.Duration {
	now := c.config.Source.GetMonotonicTime()
	if elapsed := now - c.checkedAt; elapsed >= jumpCheckInterval {
		wallReading := c.GetWallReading()
		if jump := elapsed - max(wallReading-c.checkedWallReading, jumpCheckInterval); jump >= state.ClockStepThreshold {
			c.origin, c.readAt = c.origin+jump, c.readAt+jump
		}
		c.checkedAt, c.checkedWallReading = c.config.Source.GetMonotonicTime(), wallReading
	}
	c.detectGapLocked(now-c.readAt, now-c.origin)
	c.readAt = now
	return now - c.origin
}

// getLead returns the time by which readings are ahead of the leader's clock, because they cannot decrease.
func (c *Clock) getLead() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(0, c.latest-c.getMonotonicTimeLocked()-c.offset)
}

// ConvertToTime rounds a reading down to cluster time.
func ConvertToTime(reading time.Duration) model.Time { return model.Time(reading.Milliseconds()) }

// ConvertToReading is the inverse of ConvertToTime.
func ConvertToReading(t model.Time) time.Duration { return t.Sub(0) }

// GetTime returns cluster time, which never decreases. It is zero before the first synchronization.
func (c *Clock) GetTime() model.Time { return ConvertToTime(c.GetReading()) }

// GetReading returns cluster time without an unconfirmed gap, or zero before the first synchronization.
func (c *Clock) GetReading() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.getMonotonicTimeLocked(); c.offset != 0 {
		c.latest = max(c.latest, now+c.offset-c.gap.length)
	}
	return c.latest
}

// GetReadingAt returns the cluster time that corresponds to monotonicTime under the current offset.
func (c *Clock) GetReadingAt(monotonicTime time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return monotonicTime + c.offset
}

// GetWallReading returns this machine's wall clock as a duration since the Unix epoch.
func (c *Clock) GetWallReading() time.Duration {
	return time.Duration(c.config.Source.GetWallTime().UnixNano())
}

// RecordRoundTrip must precede ApplyLeaderReading, whose uncertainty is roundTrip.
func (c *Clock) RecordRoundTrip(roundTrip time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sampleCount++
	if c.sampleCount == 1 || roundTrip < c.minRoundTrip {
		c.minRoundTrip = roundTrip
	}
}

// ApplyLeaderReading makes the smallest correction that puts the clock in [reading, reading+uncertainty]
// at the monotonic time receivedAt. A delayed sample has a wide range and therefore changes nothing.
// Both ends of the range are narrowed by the network's latency, which is taken to be equal in both directions.
// A correction within ClockTolerance that opposes the leader's slew is omitted: such errors of its clock would add up.
func (c *Clock) ApplyLeaderReading(reading, uncertainty, receivedAt, slew time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	latency, _ := c.splitRoundTrip()
	lowest := reading - receivedAt
	correction := state.Clamp(c.offset, lowest+latency, lowest+uncertainty-latency) - c.offset
	opposesSlew := cmp.Compare(correction, 0)*cmp.Compare(slew, 0) < 0
	if !opposesSlew || correction.Abs() > state.ClockTolerance {
		c.offset += correction
	}
}

// splitRoundTrip returns the part of minRoundTrip that counts as the latency from the leader, and the rest. The caller
// must hold mutex.
func (c *Clock) splitRoundTrip() (latency, rest time.Duration) {
	// The threshold keeps requests on a local network from waiting for GetClockUncertainty.
	if c.minRoundTrip < 2*state.SkewTolerance {
		return 0, 0
	}
	if c.sampleCount >= latencySampleCount {
		latency = min(c.minRoundTrip/2, maxLatencyCorrection)
	}
	return latency, c.minRoundTrip - latency
}

// GetClockUncertainty returns the time by which an unequal latency in the two directions can put GetTime before or
// after the leader's. It is zero on a local network.
func (c *Clock) GetClockUncertainty() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, rest := c.splitRoundTrip()
	return rest
}

// AdvanceTo sets the clock to reading unless it is later already.
func (c *Clock) AdvanceTo(reading time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.offset = max(c.offset, reading-c.getMonotonicTimeLocked())
}

// CorrectSkew moves the clock toward the median of skews, each a wall clock minus cluster time.
// elapsed is the time since the previous correction. It returns the correction.
func (c *Clock) CorrectSkew(skews []time.Duration, elapsed time.Duration) time.Duration {
	correction := getMajorityCorrection(skews)
	if correction.Abs() < state.SkewTolerance {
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
func chooseStartReading(committed time.Duration, pings []*Ping) time.Duration {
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

// Start sets cluster time from the clocks of a majority of the metadata group and of some other members.
func (c *Clock) Start(ctx context.Context, state *state.State) error {
	pings, voterCount := c.sampleClocks(ctx, state)
	if 2*len(pings) <= voterCount {
		return fmt.Errorf("only %d clocks were read, and the metadata group has %d voters", len(pings), voterCount)
	}
	now := c.GetMonotonicTime()
	for _, ping := range pings {
		ping.WallReading += now - ping.receivedAt
		if ping.ClusterReading != 0 {
			ping.ClusterReading += now - ping.receivedAt
		}
	}
	c.AdvanceTo(chooseStartReading(ConvertToReading(state.Time), pings))
	return nil
}
