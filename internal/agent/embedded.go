package agent

import (
	"context"
	"time"

	"flowdedup/internal/agent/upstream"
	"flowdedup/internal/ingest"
)

// Embedded is an agent without listeners and without a spool, of which one process can run many.
type Embedded struct{ agent *agent }

// NewEmbedded returns an agent that connects once Run is called.
func NewEmbedded(config Config) Embedded { return Embedded{newAgent(config)} }

// Run keeps the connections to the nodes until ctx ends.
func (e Embedded) Run(ctx context.Context) { e.agent.pool.Run(ctx) }

// CheckReadiness returns nil while a connected node accepts spans.
func (e Embedded) CheckReadiness() error { return e.agent.pool.CheckReadiness() }

// GetStatus describes the agent's connections.
func (e Embedded) GetStatus() upstream.Status { return e.agent.pool.GetStatus() }

// Export handles an uncompressed request of a client that waits until ctx ends. It has the errors of ForwardRequest.
func (e Embedded) Export(ctx context.Context, data []byte) (ingest.Acknowledgement, error) {
	request := ingest.ForwardedRequest{StartedAt: time.Now(), IsAbandoned: func() bool { return ctx.Err() != nil }}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		request.Timeout = time.Until(deadline)
	}
	if err := e.agent.setContent(&request, data); err != nil {
		return ingest.Acknowledgement{}, err
	}
	return e.agent.ForwardRequest(ctx, request)
}
