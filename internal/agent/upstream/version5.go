package upstream

import (
	"context"
	"time"

	"google.golang.org/grpc/status"

	"flowdedup/internal/ingest/agentapi"
	"flowdedup/internal/otlp"
)

// version5AttemptTimeout replaces the arrival deadline on a node of format version 5. Such a node saves a request
// within its timeout after reading it, and reads it within that timeout after a round trip that followed its sending.
const version5AttemptTimeout = maxArrivalDelay / 2

// version5ConnectionAge replaces maxConnectionAge until the cluster has left format version 5. Its old nodes end
// connections after that time, so the agents would otherwise gather on the upgraded ones.
const version5ConnectionAge = 3 * time.Minute

// endLikeVersion5Node follows each probe.
func (c *connection) endLikeVersion5Node() {
	c.pool.mutex.Lock()
	isUpgrading := c.topology.Window != 0 && c.topology.FrameVersion == 0
	c.pool.mutex.Unlock()
	if isUpgrading && time.Since(c.createdAt).Seconds()/version5ConnectionAge.Seconds() >
		c.maxAge.Seconds()/maxConnectionAge.Seconds() {
		c.retire(errEnded)
	}
}

// probeWithExport probes a node of format version 5 with an empty request, which passes its admission.
func (s *grpcSession) probeWithExport(ctx context.Context) (agentapi.Topology, error) {
	switch result := s.Export(ctx, Payload{}, 0); {
	case result.Outcome == Acknowledged:
		return agentapi.Topology{IsAvailable: true}, nil
	case result.RetryDelay > 0 && !otlp.IsDenial(status.Convert(result.Err)):
		return agentapi.Topology{IsOverloaded: true}, nil
	default:
		return agentapi.Topology{}, result.Err
	}
}
