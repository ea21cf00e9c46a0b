package clock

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

// A process reads its clock at least once in each PollInterval. A longer gap between two readings is a pause of
// the process or a jump of its clocks, and only other members can tell which. Cluster time cannot decrease, so it omits
// the gap until they have answered. A pause of DownTimeout is a failure, even if no leader has marked the node down.

const (
	// PollInterval is the longest time between two readings while Poll runs.
	PollInterval = 100 * time.Millisecond
	// minClockGap is the least time between two readings that counts as a gap.
	minClockGap = 250 * time.Millisecond
)

// Gap sums the gaps that are not confirmed yet. It is zero if there is none.
type Gap struct {
	length time.Duration
	// endedAt is the monotonic time after the last gap.
	endedAt time.Duration
	// Start and startOffset are cluster time and Clock.offset before the first gap.
	Start       model.Time
	startOffset time.Duration
}

// detectGapLocked records that the monotonic time has advanced by elapsed to now since the previous reading.
func (c *Clock) detectGapLocked(elapsed, now time.Duration) {
	if elapsed < minClockGap || !c.isPolled || c.offset == 0 {
		return
	}
	if c.gap.length == 0 {
		c.gap.Start, c.gap.startOffset = ConvertToTime(now-elapsed+c.offset), c.offset
	}
	c.gap.length, c.gap.endedAt = c.gap.length+elapsed, now
	if now-elapsed > c.delayedTo {
		c.delayedFrom = now - elapsed
	}
	c.delayedTo = now + min(elapsed, state.DownTimeout) // The backlog of a pause outlasts it.
}

// HasMissedDeadline reports whether this process is the cause that a request, which it has had for heldDuration, is
// past deadline: the request was there in time, or the process was paused then.
func (c *Clock) HasMissedDeadline(deadline model.Time, heldDuration time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, dueAt := c.getMonotonicTimeLocked(), ConvertToReading(deadline)-c.offset
	return now-heldDuration <= dueAt || c.delayedFrom <= dueAt && dueAt < c.delayedTo
}

func (c *Clock) setPolled(isPolled bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getMonotonicTimeLocked() // The time before the first poll is no gap.
	c.isPolled = isPolled
}

// GetGap returns the unconfirmed gap, or a zero Gap.
func (c *Clock) GetGap() Gap {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.getMonotonicTimeLocked()
	return c.gap
}

func (c *Clock) hasGap() bool { return c.GetGap().length != 0 }

// getReadingWithGap is GetReading as if the gap were a pause. It does not change later readings.
func (c *Clock) getReadingWithGap() (reading time.Duration, hasGap bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now := c.getMonotonicTimeLocked(); c.offset != 0 {
		reading = max(c.latest, now+c.offset)
	}
	return reading, c.gap.length != 0
}

// removeJump sets the clock back, by at most the gap, so that it had reading at the monotonic time sentAt.
func (c *Clock) removeJump(reading, sentAt time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.gap.length != 0 {
		c.offset = min(c.offset, max(reading-sentAt, c.gap.startOffset-c.gap.length))
	}
}

// TakeGap adds the gap to cluster time, unless it has ended after the monotonic time checkedAt. It returns the start of
// the gap or zero, and the part of its length that no correction has removed.
func (c *Clock) TakeGap(checkedAt time.Duration) (start model.Time, pauseLength time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	gap := c.gap
	if gap.length == 0 || gap.endedAt > checkedAt {
		return 0, 0
	}
	c.gap = Gap{}
	return gap.Start, gap.length - max(0, gap.startOffset-c.offset)
}

// Poll detects gaps and starts their checks until ctx ends.
func (c *Clock) Poll(ctx context.Context) {
	c.setPolled(true)
	defer c.setPolled(false)
	for host.Sleep(ctx, PollInterval) == nil {
		if c.hasGap() {
			c.gapChecks.DoChan("", c.checkGap)
		}
	}
}

// WaitForGapCheck returns ErrTimeUnconfirmed if cluster time still omits a gap after timeout.
func (c *Clock) WaitForGapCheck(timeout time.Duration) error {
	if !c.hasGap() {
		return nil
	}
	for expired := time.After(timeout); c.hasGap(); {
		select {
		case <-c.gapChecks.DoChan("", c.checkGap):
		case <-expired:
			if c.hasGap() {
				return ErrTimeUnconfirmed
			}
			return nil
		}
	}
	return nil
}

// checkGap pings the other live voters of the metadata group. The gap is a pause unless all answers without a gap of
// their own are behind this process. It stays unconfirmed if no voter answers. The results are for singleflight.
func (c *Clock) checkGap() (any, error) {
	current, sentAt := c.config.GetState(), c.GetMonotonicTime()
	voters := slices.DeleteFunc(slices.Clone(current.MetadataGroup.Voters), func(node model.NodeID) bool {
		return node == c.config.Self.Process.Node || !current.IsLive(node)
	})
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var isConfirmed atomic.Bool
	pings := transport.CallEach(ctx, voters, state.PeerCallTimeout,
		func(ctx context.Context, node model.NodeID) (*Ping, error) {
			ping, err := PingMethod.Call(ctx, c.config.Transport, current.GetPeer(node), &transport.Empty{})
			// The voter reads its clock after sentAt, so a delay cannot make a pause look like a jump.
			if err == nil && ping.hasReliableClock() && c.GetReadingAt(sentAt)-ping.ClusterReading < state.ClockTolerance {
				isConfirmed.Store(true)
				cancel()
			}
			return ping, err
		})
	if len(pings) == 0 && len(voters) > 0 {
		time.Sleep(state.RetryDelay)
		return nil, ErrTimeUnconfirmed
	}
	var latest time.Duration
	for _, ping := range pings {
		if ping.hasReliableClock() {
			latest = max(latest, ping.ClusterReading)
		}
	}
	if latest != 0 && !isConfirmed.Load() {
		c.config.Logger.Warn("ignoring a jump of this machine's clocks", "lead", c.GetReadingAt(sentAt)-latest)
		c.removeJump(latest, sentAt)
	}
	c.config.ConfirmGap(sentAt)
	return struct{}{}, nil
}
