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
	"flowdedup/internal/ingest"
	"flowdedup/internal/platform/credential"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/loadgen"
)

const (
	connectionTimeout = time.Minute
	pollInterval      = 10 * time.Millisecond
)

// fleet has an agent for each connection index of the generator.
type fleet []agent.Embedded

// Configure makes load send through agents, which use credentials and load.Endpoints as they are when the load starts.
func Configure(load *loadgen.Config, credentials *credential.ClientFlags) error {
	if load.Protocol != loadgen.ProtocolGRPC || load.Compression != "none" {
		return errors.New("--agents requires --protocol grpc and --compression none")
	}
	load.OpenSender = func(ctx context.Context, connectionCount int) (loadgen.Sender, func(), error) {
		config := agent.Config{Host: host.NewSystemHost(), Endpoints: load.Endpoints, Credentials: *credentials}
		return startFleet(ctx, config, connectionCount)
	}
	return nil
}

// startFleet returns once every agent has a connection.
func startFleet(ctx context.Context, config agent.Config, agentCount int) (loadgen.Sender, func(), error) {
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	stop := func() {
		cancel()
		running.Wait()
	}
	agents := make(fleet, agentCount)
	for index := range agents {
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
	return agents, stop, nil
}

// Send implements loadgen.Sender.
func (f fleet) Send(ctx context.Context, connection int, body []byte) loadgen.Response {
	result, err := f[connection].Export(ctx, body)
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
