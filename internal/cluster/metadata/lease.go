package metadata

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// A node receives spans only under a lease, which lasts from the State.Time of the newest version in which its process
// is live. Only a heartbeat shows that a node has not refused spans, so the leader counts the rest of a lease as a
// refusal when it stops waiting for heartbeats. After that the node's ports are closed, and its absence marks nothing.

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
	now := s.getMonotonicTime()
	remaining := convertToReading(state.Time) + state.GetLeaseDuration() - s.clock.getReadingAt(now)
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
	return s.lease.endsAt - s.getMonotonicTime(), s.lease.renewed.WatchNext()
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

// assumeRefusals adds to next the times for which no heartbeat will tell whether spans were refused. It must see every
// version before it is committed.
func (c *controller) assumeRefusals(base, next *state.State) {
	// A failed member can refuse spans until it returns or its lease ends, which is at KnownFrom.
	if failureEnd := min(next.Time, base.Rejections.KnownFrom); base.Time < failureEnd && base.HasDownMember() {
		addRefusal(next, base, state.NewRefusalPeriod(base.Time, failureEnd))
	}
	// No member renews its lease from next, or from a later version, before it is live again.
	leaseEnd := next.Time.Add(base.GetLeaseDuration())
	for id, member := range base.Members {
		successor, node := next.Members[id], c.findObservedNode(member.Process)
		// A member that cannot be evicted keeps its ports open, but every new connection fails.
		if successor.IsLive() && next.Evictions[id] == nil && node != nil && node.status.HasInvalidCertificate &&
			node.faults.last == state.FaultInvalidCertificate {
			addRefusal(next, base, state.NewRefusalPeriod(next.Time, next.Time))
		}
		if member.IsDown || successor.IsLive() && successor.Process == member.Process {
			continue
		}
		if node != nil {
			// No control step may have seen the last heartbeat.
			addReportedRefusals(next, base, node)
			addReportedRejections(next, node)
		}
		// A process that stops or leaves closes its ports first, and its clients move to the other members.
		end := next.Time
		isOrderly := node != nil && (node.isStopped || member.IsLeaving && node.status.HasClosedPorts)
		if !isOrderly || !slices.ContainsFunc(next.ListMembers(), (*state.Member).IsLive) {
			end = leaseEnd
			addRefusal(next, base, state.NewRefusalPeriod(c.getAccountedEnd(base, member), next.Time))
		}
		next.Rejections.KnownFrom = max(next.Rejections.KnownFrom, end)
	}
}

// assumeOutage counts a long time without commits as a refusal, because all leases may have ended in it.
func assumeOutage(base, next *state.State) {
	if len(base.Members) > 0 && next.Time.Sub(base.Time) > base.GetLeaseDuration()/2 {
		addRefusal(next, base, state.NewRefusalPeriod(base.GetFinalRefusalsEnd(), next.Time))
	}
}

// findObservedNode returns nil unless the controller has a record of process.
func (c *controller) findObservedNode(process model.Process) *observedNode {
	if node := c.nodes[process.Node]; node != nil && node.process == process {
		return node
	}
	return nil
}

// getAccountedEnd returns the time before which the leader knows of every refusal by member.
func (c *controller) getAccountedEnd(state *state.State, member *state.Member) model.Time {
	end := state.GetFinalRefusalsEnd()
	if node := c.findObservedNode(member.Process); node != nil {
		end = max(end, min(node.accountedEnd, cmp.Or(node.oldestCommitWait, state.Time), state.Time))
	}
	if known := state.Refusals.FindRange(end); known.Contains(end) {
		return known.To
	}
	return end
}

// getFrontierLimit returns the last epoch that the frontier may reach: the last one for which every live member has
// reported its refusals, so the mark of a trace is final before it is decided.
func (c *controller) getFrontierLimit(current *state.State) model.Epoch {
	limit := current.Settings.GetEpoch(current.Time) - state.FrontierDelay
	for _, member := range current.Members {
		if member.IsLive() {
			limit = min(limit, current.Settings.GetEpoch(c.getAccountedEnd(current, member)-1)-1)
		}
	}
	return limit
}
