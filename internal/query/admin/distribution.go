package admin

import (
	"context"
	"sync"

	"flowdedup/internal/cluster/transport"
)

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
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, member := range s.config.Metadata.GetState().Members {
		if member.IsLive() {
			// A member that does not answer gets the state with its next heartbeat, or loses its lease.
			calls.Go(func() { _, _ = fetchStateMethod.Call(ctx, s.config.Transport, member.GetPeer(), &transport.Empty{}) })
		}
	}
	calls.Wait()
}
