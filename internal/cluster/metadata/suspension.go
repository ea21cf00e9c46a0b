package metadata

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"flowdedup/internal/cluster/state"
)

// The monotonic clock stops while a machine is suspended or migrated. On that machine, this looks like a forward step
// of the wall clock, and only the other members' cluster time tells the two apart.

const (
	// minSuspensionDuration is the least gain of the wall clock on the monotonic clock that a node examines.
	minSuspensionDuration = 100 * time.Millisecond
	// suspensionPingTimeout bounds the wait for members that may be down.
	suspensionPingTimeout = 300 * time.Millisecond
)

type suspensionDetector struct {
	// wallOffset is the wall clock minus the host's monotonic clock, after the last examined gain.
	wallOffset atomic.Int64
	checks     singleflight.Group
}

// measureWallOffset returns a value for suspensionDetector.wallOffset. A delay between its readings can only raise it.
func (c *clusterClock) measureWallOffset() int64 {
	monotonicTime := c.source.GetMonotonicTime()
	return int64(c.getWallReading() - monotonicTime)
}

var errTimeUnconfirmed = errors.New(
	"this machine may have been suspended or paused, and no member has confirmed its time yet")

// CorrectSuspension must precede a use of cluster time that may not be early. It returns at once unless the wall clock
// has gained on the monotonic clock, or there is a clockGap. Then it takes a round trip, and fails if nobody answers.
func (s *Service) CorrectSuspension() error {
	if err := s.waitForGapCheck(suspensionPingTimeout + 2*state.PeerCallTimeout); err != nil {
		return err
	}
	return s.examineWallGain(suspensionPingTimeout, state.PeerCallTimeout, state.PeerCallTimeout)
}

// examineWallGain makes up to one attempt for each of timeouts.
func (s *Service) examineWallGain(timeouts ...time.Duration) error {
	detector := &s.clock.suspension
	for _, timeout := range timeouts {
		if s.clock.getWallGain().Abs() < minSuspensionDuration {
			return nil
		}
		_, _, _ = detector.checks.Do("", func() (any, error) {
			gain, offset := s.clock.getWallGain(), s.clock.measureWallOffset()
			if gain < minSuspensionDuration || s.clock.getReading() == 0 || s.addSuspendedTime(gain, timeout) {
				detector.wallOffset.Store(offset)
			}
			return struct{}{}, nil
		})
	}
	if s.clock.getWallGain() >= minSuspensionDuration {
		return errTimeUnconfirmed
	}
	return nil
}

// getWallGain returns the gain that is not examined yet. A delay between its readings can only lower it.
func (c *clusterClock) getWallGain() time.Duration {
	wallReading := c.getWallReading()
	return wallReading - c.source.GetMonotonicTime() - time.Duration(c.suspension.wallOffset.Load())
}

// addSuspendedTime advances the monotonic time, by up to maxDuration, until cluster time is the other members' median.
// It reports whether any of them has answered. Members whose wall clocks have gained too count only if no other
// answers and no live member is silent, as after a step of all wall clocks.
func (s *Service) addSuspendedTime(maxDuration, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	current := s.GetState()
	pings, _ := s.sampleClocks(ctx, current)
	pings = slices.DeleteFunc(pings, func(ping *pingResponse) bool { return ping.Process == s.config.Self.Process })
	isReliable := func(ping *pingResponse) bool { return ping.ClusterReading != 0 && !ping.MayBeSuspended }
	otherLiveCount := len(current.Members) - current.CountDownMembers() - 1
	hasSilentMember := ctx.Err() != nil && len(pings) < min(otherLiveCount, clockSampleSize)
	if hasSilentMember || slices.ContainsFunc(pings, isReliable) {
		pings = slices.DeleteFunc(pings, func(ping *pingResponse) bool { return ping.MayBeSuspended })
	}
	s.clock.mutex.Lock()
	defer s.clock.mutex.Unlock()
	var lags []time.Duration
	for _, ping := range pings {
		if ping.ClusterReading != 0 {
			lags = append(lags, ping.ClusterReading-ping.receivedAt-s.clock.offset)
		}
	}
	if len(lags) > 0 {
		s.clock.origin -= state.Clamp(getLowerMedian(lags), 0, maxDuration)
	}
	return len(lags) > 0
}
