package metadata

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A process reads its clock at least once in each clockPollInterval. A longer gap between two readings is a pause of
// the process or a jump of its clocks, and only other members can tell which. Cluster time cannot decrease, so it omits
// the gap until they have answered. A pause of DownTimeout is a failure, even if no leader has marked the node down.

const (
	clockPollInterval = 100 * time.Millisecond
	// minClockGap is the least time between two readings that counts as a gap.
	minClockGap = 250 * time.Millisecond
)

// clockGap sums the gaps that are not confirmed yet. It is zero if there is none.
type clockGap struct {
	length time.Duration
	// endedAt is the monotonic time after the last gap.
	endedAt time.Duration
	// start and startOffset are cluster time and clusterClock.offset before the first gap.
	start       model.Time
	startOffset time.Duration
}

// detectGapLocked records that the monotonic time has advanced by elapsed to now since the previous reading.
func (c *clusterClock) detectGapLocked(elapsed, now time.Duration) {
	if elapsed < minClockGap || !c.isPolled || c.offset == 0 {
		return
	}
	if c.gap.length == 0 {
		c.gap.start, c.gap.startOffset = convertToTime(now-elapsed+c.offset), c.offset
	}
	c.gap.length, c.gap.endedAt = c.gap.length+elapsed, now
}

func (c *clusterClock) setPolled(isPolled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getMonotonicTimeLocked() // The time before the first poll is no gap.
	c.isPolled = isPolled
}

func (c *clusterClock) getGap() clockGap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getMonotonicTimeLocked()
	return c.gap
}

func (c *clusterClock) hasGap() bool { return c.getGap().length != 0 }

// getReadingWithGap is getReading as if the gap were a pause. It does not change later readings.
func (c *clusterClock) getReadingWithGap() (reading time.Duration, hasGap bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.getMonotonicTimeLocked(); c.offset != 0 {
		reading = max(c.latest, now+c.offset)
	}
	return reading, c.gap.length != 0
}

// removeJump sets the clock back, by at most the gap, so that it had reading at the monotonic time sentAt.
func (c *clusterClock) removeJump(reading, sentAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.gap.length != 0 {
		c.offset = min(c.offset, max(reading-sentAt, c.gap.startOffset-c.gap.length))
	}
}

// takeGap adds the gap to cluster time, unless it has ended after the monotonic time checkedAt. It returns the start of
// the gap or zero, and the part of its length that no correction has removed.
func (c *clusterClock) takeGap(checkedAt time.Duration) (start model.Time, pauseLength time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	gap := c.gap
	if gap.length == 0 || gap.endedAt > checkedAt {
		return 0, 0
	}
	c.gap = clockGap{}
	return gap.start, gap.length - max(0, gap.startOffset-c.offset)
}

// pollClock detects gaps and starts their checks until ctx ends.
func (s *Service) pollClock(ctx context.Context) {
	s.clock.setPolled(true)
	defer s.clock.setPolled(false)
	for host.Sleep(ctx, clockPollInterval) == nil {
		if s.clock.hasGap() {
			s.gapChecks.DoChan("", s.checkGap)
		}
	}
}

// waitForGapCheck returns errTimeUnconfirmed if cluster time still omits a gap after timeout.
func (s *Service) waitForGapCheck(timeout time.Duration) error {
	if !s.clock.hasGap() {
		return nil
	}
	for expired := time.After(timeout); s.clock.hasGap(); {
		select {
		case <-s.gapChecks.DoChan("", s.checkGap):
		case <-expired:
			if s.clock.hasGap() {
				return errTimeUnconfirmed
			}
			return nil
		}
	}
	return nil
}

// checkGap pings the other live voters of the metadata group. The gap is a pause unless all answers without a gap of
// their own are behind this process. It stays unconfirmed if no voter answers. The results are for singleflight.
func (s *Service) checkGap() (any, error) {
	current, sentAt := s.GetState(), s.getMonotonicTime()
	voters := slices.DeleteFunc(slices.Clone(current.MetadataGroup.Voters), func(node model.NodeID) bool {
		return node == s.config.Self.Process.Node || !current.IsLive(node)
	})
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var isConfirmed atomic.Bool
	pings := callEach(ctx, voters, state.PeerCallTimeout,
		func(ctx context.Context, node model.NodeID) (*pingResponse, error) {
			ping, err := pingMethod.Call(ctx, s.config.Transport, current.GetPeer(node), &transport.Empty{})
			// The voter reads its clock after sentAt, so a delay cannot make a pause look like a jump.
			if err == nil && ping.hasReliableClock() && s.clock.getReadingAt(sentAt)-ping.ClusterReading < state.ClockTolerance {
				isConfirmed.Store(true)
				cancel()
			}
			return ping, err
		})
	if len(pings) == 0 && len(voters) > 0 {
		time.Sleep(state.RetryDelay)
		return nil, errTimeUnconfirmed
	}
	var latest time.Duration
	for _, ping := range pings {
		if ping.hasReliableClock() {
			latest = max(latest, ping.ClusterReading)
		}
	}
	if latest != 0 && !isConfirmed.Load() {
		s.config.Logger.Warn("ignoring a jump of this machine's clocks", "lead", s.clock.getReadingAt(sentAt)-latest)
		s.clock.removeJump(latest, sentAt)
	}
	s.confirmGap(sentAt)
	return struct{}{}, nil
}

// confirmGap follows a correction of the clock by a call that was sent at the monotonic time checkedAt.
func (s *Service) confirmGap(checkedAt time.Duration) {
	s.refusals.mutex.Lock()
	defer s.refusals.mutex.Unlock()
	start, pauseLength := s.clock.takeGap(checkedAt)
	if pauseLength >= state.DownTimeout {
		// assumeRefusals has covered the earlier part of a pause that exceeds a lease.
		s.addRefusalLocked(max(start, s.GetTime().Add(-s.GetState().GetLeaseDuration())))
	}
}
