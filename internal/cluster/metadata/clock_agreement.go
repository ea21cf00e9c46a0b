package metadata

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
)

// A machine cannot see a fault that affects both of its clocks, so no clock is believed alone. A stream's follower
// confirms each arrival time, and a member asks the leader to check its clock before it follows a reading that is over
// ClockTolerance away. In either dispute, SynchronizeClock lets the majority decide. See journal/confirmed-arrivals.md.

// ReadClock implements StreamCatalog. Latest allows for a pause or a suspension that is not examined yet.
func (s *Service) ReadClock() state.ClockReading {
	uncertainty, wallGain := s.GetClockUncertainty(), max(0, s.clock.getWallGain())
	now := s.GetTime()
	withGap, _ := s.clock.getReadingWithGap()
	latest := convertToTime(withGap + wallGain + uncertainty)
	return state.ClockReading{Time: now, Earliest: now.Add(-uncertainty), Latest: latest}
}

// SynchronizeClock implements StreamCatalog. Concurrent calls share one round of pings.
func (s *Service) SynchronizeClock() {
	_, _, _ = s.clockFault.synchronizations.Do("", func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), suspensionPingTimeout)
		defer cancel()
		sentAt := s.getMonotonicTime()
		pings, _ := s.sampleClocks(ctx, s.GetState())
		pings = slices.DeleteFunc(pings, func(ping *pingResponse) bool {
			return ping.Process == s.config.Self.Process || !ping.hasReliableClock()
		})
		if correction := s.clock.followMajority(pings, sentAt); correction.Abs() > state.ClockTolerance {
			s.config.Logger.Warn("correcting this machine's cluster time to that of most members", "correction", correction)
		}
		return struct{}{}, nil
	})
}

func (p *pingResponse) hasReliableClock() bool {
	return p.ClusterReading != 0 && !p.HasClockGap && !p.MayBeSuspended
}

// followMajority applies and returns the smallest correction that a majority of this clock and of pings requires. The
// pings were sent at the monotonic time sentAt.
func (c *clusterClock) followMajority(pings []*pingResponse, sentAt time.Duration) time.Duration {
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

// contradictsReading reports whether applyLeaderReading would move a synchronized clock by over ClockTolerance.
func (c *clusterClock) contradictsReading(reading, uncertainty, receivedAt time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	lowest := reading - receivedAt
	return c.offset != 0 && (state.Clamp(c.offset, lowest, lowest+uncertainty)-c.offset).Abs() > state.ClockTolerance
}
