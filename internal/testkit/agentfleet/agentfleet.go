// Package agentfleet gives each host of a load generator its own agent, in the generator's process.
//
// The agents are only the transport. The generator and the verifier get the answers that an SDK would.
package agentfleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"flowdedup/internal/agent"
	"flowdedup/internal/agent/upstream"
	"flowdedup/internal/ingest"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/loadgen"
)

const (
	connectionTimeout = time.Minute
	pollInterval      = 10 * time.Millisecond
)

// Fleet has an agent for each connection index of the generator.
type Fleet struct {
	// The agents take turns in Zones.
	Zones  []string
	agents []agent.Embedded
}

// Configure is Fleet.Configure for agents without zones.
func Configure(load *loadgen.Config, credentials *credential.ClientFlags) error {
	return new(Fleet).Configure(load, credentials)
}

// Configure makes load send through agents, which use credentials and load.Endpoints as they are when the load starts.
func (f *Fleet) Configure(load *loadgen.Config, credentials *credential.ClientFlags) error {
	if load.Protocol != loadgen.ProtocolGRPC || load.Compression != "none" {
		return errors.New("--agents requires --protocol grpc and --compression none")
	}
	load.OpenSender = func(ctx context.Context, connectionCount int) (loadgen.Sender, func(), error) {
		config := agent.Config{Host: host.NewSystemHost(), Endpoints: load.Endpoints, Credentials: *credentials}
		return f.startAgents(ctx, config, connectionCount)
	}
	return nil
}

// startAgents returns once every agent has a connection.
func (f *Fleet) startAgents(ctx context.Context, config agent.Config, agentCount int) (loadgen.Sender, func(), error) {
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	stop := func() {
		cancel()
		running.Wait()
	}
	agents := make([]agent.Embedded, agentCount)
	for index := range agents {
		if len(f.Zones) > 0 {
			config.Zone = f.Zones[index%len(f.Zones)]
		}
		agents[index] = agent.NewEmbedded(config)
		running.Go(func() { agents[index].Run(runContext) })
	}
	ctx, cancelWait := context.WithTimeout(ctx, connectionTimeout)
	defer cancelWait()
	for index, embedded := range agents {
		for err := embedded.CheckReadiness(); err != nil; err = embedded.CheckReadiness() {
			if host.Sleep(ctx, pollInterval) != nil {
				stop()
				return nil, nil, fmt.Errorf("agent %d is not ready: %w", index, err)
			}
		}
	}
	f.agents = agents
	return f, stop, nil
}

// ListStatuses describes the agents of a running load.
func (f *Fleet) ListStatuses() (statuses []upstream.Status) {
	for _, embedded := range f.agents {
		statuses = append(statuses, embedded.GetStatus())
	}
	return statuses
}

// Send implements loadgen.Sender.
func (f *Fleet) Send(ctx context.Context, connection int, body []byte) loadgen.Response {
	result, err := f.agents[connection].Export(ctx, body)
	switch status.Code(err) {
	case codes.OK:
		return loadgen.Response{
			Outcome: loadgen.OutcomeAcknowledged, ArrivalMs: int64(result.Arrival), AttemptCount: result.AttemptCount,
			RejectedSpans: int64(result.RejectedSpans),
		}
	case codes.Unavailable:
		return loadgen.Response{Outcome: loadgen.OutcomeRefused, RetryDelay: ingest.RetryDelay, Err: err}
	case codes.DeadlineExceeded:
		return loadgen.Response{Outcome: loadgen.OutcomeUnknown, Err: err}
	}
	return loadgen.Response{Outcome: loadgen.OutcomeRejected, Err: err}
}
