package registry

import (
	"context"

	"flowdedup/internal/cluster/transport"
)

// handleVersion3Methods answers at once the call with which a leader of version 3 waits for the other shards before it
// fetches traces. Without an answer, it would delay each batch by half a report interval.
func (s *Service) handleVersion3Methods(t *transport.Transport) {
	waitForQueue := method[TaskID, transport.Empty]{Name: "registry.WaitForQueue", Lane: transport.BulkLane}
	handleMethod(s, t, waitForQueue,
		func(*Shard, context.Context, TaskID) (transport.Empty, error) { return transport.Empty{}, nil })
}
