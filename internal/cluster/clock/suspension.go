package clock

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
	// PingTimeout bounds the wait for members that may be down.
	PingTimeout = 300 * time.Millisecond
)

type suspensionDetector struct {
	// wallOffset is the wall clock minus the host's monotonic clock, after the last examined gain.
	wallOffset atomic.Int64
	checks     singleflight.Group
}

// measureWallOffset returns a value for suspensionDetector.wallOffset. A delay between its readings can only raise it.
func (c *Clock) measureWallOffset() int64 {
	monotonicTime := c.config.Source.GetMonotonicTime()
	return int64(c.GetWallReading() - monotonicTime)
}

// ErrTimeUnconfirmed means that cluster time may be early, because no member has answered since a pause or a
// suspension.
var ErrTimeUnconfirmed = errors.New(
	"this machine may have been suspended or paused, and no member has confirmed its time yet")

// CorrectSuspension must precede a use of cluster time that may not be early. It returns at once unless the wall clock
// has gained on the monotonic clock, or there is a Gap. Then it takes a round trip, and fails if nobody answers.
func (c *Clock) CorrectSuspension() error {
	if err := c.WaitForGapCheck(PingTimeout + 2*state.PeerCallTimeout); err != nil {
		return err
	}
	return c.ExamineWallGain(PingTimeout, state.PeerCallTimeout, state.PeerCallTimeout)
}

// ExamineWallGain makes up to one attempt for each of timeouts.
func (c *Clock) ExamineWallGain(timeouts ...time.Duration) error {
	detector := &c.suspension
	for _, timeout := range timeouts {
		if c.getWallGain().Abs() < minSuspensionDuration {
			return nil
		}
		_, _, _ = detector.checks.Do("", func() (any, error) {
			gain, offset := c.getWallGain(), c.measureWallOffset()
			if gain < minSuspensionDuration || c.GetReading() == 0 || c.addSuspendedTime(gain, timeout) {
				detector.wallOffset.Store(offset)
			}
			return struct{}{}, nil
		})
	}
	if c.getWallGain() >= minSuspensionDuration {
		return ErrTimeUnconfirmed
	}
	return nil
}

// getWallGain returns the gain that is not examined yet. A delay between its readings can only lower it.
func (c *Clock) getWallGain() time.Duration {
	wallReading := c.GetWallReading()
	return wallReading - c.config.Source.GetMonotonicTime() - time.Duration(c.suspension.wallOffset.Load())
}

// addSuspendedTime advances the monotonic time, by up to maxDuration, until cluster time is the other members' median.
// It reports whether any of them has answered. Members whose wall clocks have gained too count only if no other
// answers and no live member is silent, as after a step of all wall clocks.
func (c *Clock) addSuspendedTime(maxDuration, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	current := c.config.GetState()
	pings, _ := c.sampleClocks(ctx, current)
	pings = slices.DeleteFunc(pings, func(ping *Ping) bool { return ping.Process == c.config.Self.Process })
	isReliable := func(ping *Ping) bool { return ping.ClusterReading != 0 && !ping.MayBeSuspended }
	otherLiveCount := len(current.Members) - current.CountDownMembers() - 1
	hasSilentMember := ctx.Err() != nil && len(pings) < min(otherLiveCount, clockSampleSize)
	if hasSilentMember || slices.ContainsFunc(pings, isReliable) {
		pings = slices.DeleteFunc(pings, func(ping *Ping) bool { return ping.MayBeSuspended })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var lags []time.Duration
	for _, ping := range pings {
		if ping.ClusterReading != 0 {
			lags = append(lags, ping.ClusterReading-ping.receivedAt-c.offset)
		}
	}
	if len(lags) > 0 {
		c.origin -= state.Clamp(getLowerMedian(lags), 0, maxDuration)
	}
	return len(lags) > 0
}
