package admin

import (
	"context"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/host"
)

// leaseClockMargin exceeds the difference between the cluster times of two nodes.
const leaseClockMargin = 500 * time.Millisecond

// fetchStateMethod makes a member fetch the current state, and store its cluster record.
var fetchStateMethod = transport.Method[transport.Empty, transport.Empty]{
	Name: "query.FetchState", Lane: transport.ControlLane,
}

func (s *server) handleFetchState(ctx context.Context, _ *transport.Empty) (*transport.Empty, error) {
	current, err := s.config.Metadata.FetchState(ctx)
	if err == nil {
		s.config.Bootstrap.StoreRecord(current)
	}
	return &transport.Empty{}, err
}

// distributeState returns once each reachable live member applies the changes that were committed before the call, and
// has them on its disk. They then survive the loss of all replicas of the metadata.
func (s *server) distributeState(ctx context.Context) {
	s.sendState(ctx, s.config.Metadata.GetState().ListMembers())
}

// sendState returns the live ones of members that have not answered.
func (s *server) sendState(ctx context.Context, members []*state.Member) (unconfirmed []*state.Member) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, member := range members {
		if !member.IsLive() {
			continue
		}
		calls.Go(func() {
			if _, err := fetchStateMethod.Call(ctx, s.config.Transport, member.GetPeer(), &transport.Empty{}); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				unconfirmed = append(unconfirmed, member)
			}
		})
	}
	calls.Wait()
	return unconfirmed
}

// enforceState is distributeState for a change that cannot be applied to a request afterwards. It returns once no
// process has a lease from an earlier state without knowing the change, so none accepts spans.
func (s *server) enforceState(ctx context.Context) error {
	current, err := s.config.Metadata.FetchState(ctx)
	if err != nil {
		return err
	}
	leaseEnd := current.Time.Add(current.GetLeaseDuration() + leaseClockMargin)
	unconfirmed := s.sendState(ctx, current.ListMembers())
	for err == nil && len(unconfirmed) > 0 && s.config.Metadata.GetTime() < leaseEnd {
		err = host.Sleep(ctx, pingTimeout/4)
		unconfirmed = s.sendState(ctx, unconfirmed)
	}
	if err != nil {
		return err
	}
	// The leases of the processes that are no longer live end at KnownFrom.
	failedLeaseEnd := min(leaseEnd, current.Rejections.KnownFrom.Add(leaseClockMargin))
	return host.Sleep(ctx, failedLeaseEnd.Sub(s.config.Metadata.GetTime()))
}
