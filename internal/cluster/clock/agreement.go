package clock

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
)

// A machine cannot see a fault that affects both of its clocks, so no clock is believed alone. A stream's follower
// confirms each arrival time, and a member asks the leader to check its clock before it follows a reading that no slew
// explains. In either dispute, Synchronize lets the majority decide. See journal/confirmed-arrivals.md.

// ReadBounds returns cluster time with its bounds. Latest allows for a pause or a suspension that is not examined yet.
func (c *Clock) ReadBounds() state.ClockReading {
	uncertainty, wallGain := c.GetClockUncertainty(), max(0, c.getWallGain())
	now := c.GetTime()
	withGap, _ := c.getReadingWithGap()
	latest := ConvertToTime(withGap + wallGain + uncertainty)
	return state.ClockReading{Time: now, Earliest: now.Add(-uncertainty), Latest: latest}
}

// Synchronize corrects cluster time if most members contradict it. Concurrent calls share one round of pings.
func (c *Clock) Synchronize() {
	_, _, _ = c.fault.synchronizations.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), PingTimeout)
		defer cancel()
		sentAt := c.GetMonotonicTime()
		pings, _ := c.sampleClocks(ctx, c.config.GetState())
		pings = slices.DeleteFunc(pings, func(ping *Ping) bool {
			return ping.Process == c.config.Self.Process || !ping.hasReliableClock()
		})
		if correction := c.followMajority(pings, sentAt); correction.Abs() > state.ClockTolerance {
			c.config.Logger.Warn("correcting this machine's cluster time to that of most members", "correction", correction)
		}
		return struct{}{}, nil
	})
}

// followMajority applies and returns the smallest correction that a majority of this clock and of pings requires. The
// pings were sent at the monotonic time sentAt.
func (c *Clock) followMajority(pings []*Ping, sentAt time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	corrections := []time.Duration{0}
	for _, ping := range pings {
		offset := state.Clamp(c.offset, ping.ClusterReading-ping.receivedAt, ping.ClusterReading-sentAt)
		corrections = append(corrections, offset-c.offset)
	}
	correction := getMajorityCorrection(corrections)
	// A lead of this size is a leader's step that the others have yet to learn. checkGap removes such a jump.
	if correction < -state.ClockStepThreshold/2 {
		return 0
	}
	c.offset += correction
	return correction
}

// getMajorityCorrection sorts corrections and returns their median. Of two middle values the one nearer to zero counts,
// so that a correction needs a majority.
func getMajorityCorrection(corrections []time.Duration) time.Duration {
	lower := getLowerMedian(corrections)
	return state.Clamp(0, lower, corrections[len(corrections)/2])
}

// ContradictsReading reports whether ApplyLeaderReading would move a synchronized clock by more than its own
// uncertainty and the leader's slew during slewDuration explain.
func (c *Clock) ContradictsReading(reading, uncertainty, receivedAt, slewDuration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, ownUncertainty := c.splitRoundTrip()
	lowest, maxCorrection := reading-receivedAt, min(ownUncertainty+slewDuration/slewDivisor, state.ClockTolerance)
	return c.offset != 0 && (state.Clamp(c.offset, lowest, lowest+uncertainty)-c.offset).Abs() > maxCorrection
}
