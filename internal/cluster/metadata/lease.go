package metadata

import (
	"context"
	"sync"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/notify"
)

// lease is the node's side of its lease.
type lease struct {
	mutex sync.Mutex
	// endsAt is a reading of the monotonic clock.
	endsAt  time.Duration
	renewed notify.Broadcast
}

// renewLease follows a heartbeat, which has set the clock.
func (s *Service) renewLease(state *state.State) {
	if self := s.config.Self.Process; !state.IsRegistered(self) || !state.IsLive(self.Node) {
		return
	}
	now := s.Clock.GetMonotonicTime()
	remaining := clock.ConvertToReading(state.Time) + state.GetLeaseDuration() - s.Clock.GetReadingAt(now)
	s.lease.mutex.Lock()
	defer s.lease.mutex.Unlock()
	s.lease.endsAt = max(s.lease.endsAt, now+remaining)
	if s.IsLeaving() {
		s.lease.endsAt = now
	}
	s.lease.renewed.NotifyAll()
}

// watchLease returns the remaining time of the lease, and a channel that the next renewal closes.
func (s *Service) watchLease() (time.Duration, <-chan struct{}) {
	s.lease.mutex.Lock()
	defer s.lease.mutex.Unlock()
	return s.lease.endsAt - s.Clock.GetMonotonicTime(), s.lease.renewed.WatchNext()
}

// IsLeaving reports whether this node is being removed, which ends its lease.
func (s *Service) IsLeaving() bool {
	self := s.GetState().Members[s.config.Self.Process.Node]
	return self != nil && self.IsLeaving
}

// HasLease reports whether this node may receive spans.
func (s *Service) HasLease() bool {
	remaining, _ := s.watchLease()
	return remaining > 0
}

// WaitForLease returns nil once HasLease is true.
func (s *Service) WaitForLease(ctx context.Context) error {
	for remaining, renewed := s.watchLease(); remaining <= 0; remaining, renewed = s.watchLease() {
		if err := notify.Wait(ctx, renewed); err != nil {
			return err
		}
	}
	return nil
}

// WaitForLeaseEnd returns nil once HasLease is false.
func (s *Service) WaitForLeaseEnd(ctx context.Context) error {
	for remaining, renewed := s.watchLease(); remaining > 0; remaining, renewed = s.watchLease() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-renewed:
		case <-time.After(remaining):
		}
	}
	return nil
}
