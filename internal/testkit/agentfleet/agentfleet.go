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
	standbyTimeout    = 10 * time.Second
	pollInterval      = 10 * time.Millisecond
)

// Fleet has the agents of a generator. The struct tags define the command-line flags.
type Fleet struct {
	IsEnabled    bool     `name:"agents" help:"Give each host an agent, in this process."`
	Zones        []string `name:"agent-zones" placeholder:"ZONE" help:"Zones in which the agents take turns."`
	ProcessCount int      `name:"agent-processes" help:"Number of --hosts that share an agent. Default: 1."`

	agents []agent.Embedded
}

// Configure makes load send through agents, if IsEnabled. They use credentials and load.Endpoints as they
// are when the load starts.
func (f *Fleet) Configure(load *loadgen.Config, credentials *credential.ClientFlags) error {
	if !f.IsEnabled && (len(f.Zones) > 0 || f.ProcessCount != 0) {
		return errors.New("--agent-zones and --agent-processes require --agents")
	} else if !f.IsEnabled {
		return nil
	}
	if load.Protocol != loadgen.ProtocolGRPC || load.Compression != "none" {
		return errors.New("--agents requires --protocol grpc and --compression none")
	}
	load.OpenSender = func(ctx context.Context, connectionCount int) (loadgen.Sender, func(), error) {
		config := agent.Config{Host: host.NewSystemHost(), Endpoints: load.Endpoints, Credentials: *credentials}
		return f.startAgents(ctx, config, (connectionCount-1)/max(f.ProcessCount, 1)+1)
	}
	return nil
}

// startAgents returns once every agent has its connections.
func (f *Fleet) startAgents(ctx context.Context, config agent.Config, agentCount int) (loadgen.Sender, func(), error) {
	runContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	stop := func() {
		cancel()
		running.Wait()
	}
	agents := make([]agent.Embedded, agentCount)
	f.agents = agents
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
	// The handshakes of the standbys would delay the first requests. An agent that reaches only one node has none.
	for _, embedded := range agents {
		for deadline := time.Now().Add(standbyTimeout); embedded.GetStatus().ConnectionCount < 2; time.Sleep(pollInterval) {
			if time.Now().After(deadline) || ctx.Err() != nil {
				return f, stop, nil
			}
		}
	}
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
	return newResponse(f.agents[connection%len(f.agents)].Export(ctx, body))
}

// newResponse converts the result of agent.Embedded.Export.
func newResponse(result ingest.Acknowledgement, err error) loadgen.Response {
	switch status.Code(err) {
	case codes.OK:
		return loadgen.Response{
			Outcome: loadgen.OutcomeAcknowledged, ArrivalMs: int64(result.Arrival), AttemptCount: result.AttemptCount,
			RejectedSpans: int64(result.RejectedSpans),
		}
	case codes.Unavailable:
		return loadgen.Response{Outcome: loadgen.OutcomeRefused, RetryDelay: ingest.RetryDelay, Err: err}
	case codes.DeadlineExceeded:
		return loadgen.Response{Outcome: loadgen.OutcomeUnknown, AttemptCount: result.AttemptCount, Err: err}
	}
	return loadgen.Response{Outcome: loadgen.OutcomeRejected, Err: err}
}
