package metadata

import (
	"context"
	"fmt"
	"time"

	"flowdedup/internal/cluster/clock"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// Methods that the leader serves.
var (
	// The response of heartbeatMethod tells a node of its removal.
	heartbeatMethod = transport.Method[control.Heartbeat, heartbeatResponse]{
		Name: "metadata.Heartbeat", AllowsRemovedCaller: true,
	}
	operationMethod = transport.Method[control.Operation, control.OperationResponse]{Name: "metadata.Execute"}
	statusMethod    = transport.Method[statusRequest, statusResponse]{Name: "metadata.Status"}
	countersMethod  = transport.Method[countersRequest, countersResponse]{
		Name: "metadata.Counters", ExtraHoldTime: barrierTimeout,
	}
)

type heartbeatResponse struct {
	consensus.Redirect
	Deltas [][]byte
	// Source, if set, is a member from which to fetch the deltas.
	Source *transport.Peer `cbor:",omitempty"`
	// ClusterReading is taken when the response is sent, HoldDuration after the request arrived.
	ClusterReading time.Duration
	HoldDuration   time.Duration
	// Round increases with each status request.
	Round uint64 `cbor:",omitempty"`
	// Slew is the correction toward the members' wall clocks that the leader's last control step has made.
	Slew time.Duration `cbor:",omitempty"`
	// IsOwnReading is true in the response to the leader's own heartbeat, so no other process receives it.
	IsOwnReading bool `cbor:",omitempty"`
}

type statusResponse struct {
	consensus.Redirect
	Status *state.ClusterStatus
	// Version is the version of the state that Status describes.
	Version uint64
}

type countersRequest struct {
	Polled []polledCounters `cbor:",omitempty"`
}

type polledCounters struct {
	Process  model.Process
	Counters state.Counters
}

type countersResponse struct {
	consensus.Redirect
	Records counterTable
	// IncludesPolled is always true. A node of format version 5 adds the polled counters itself otherwise.
	IncludesPolled bool `cbor:",omitempty"`
}

// callLeader calls method on the metadata leader, and retries until ctx ends.
func callLeader[Request, Response any, Pointer consensus.LeaderResponse[Response]](
	ctx context.Context, s *Service, method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	timeout := state.LeaderCallTimeout + method.ExtraHoldTime
	response, err := consensus.CallLeader[Request, Response, Pointer](ctx, s.client, method, request, timeout)
	if err != nil {
		return nil, fmt.Errorf("cannot reach the metadata leader: %w", err)
	}
	return response, nil
}

// handleOnLeader serves method while this node is the metadata leader, and redirects otherwise.
func handleOnLeader[Request, Response any, Pointer consensus.LeaderResponse[Response]](
	s *Service, method transport.Method[Request, Response],
	handle func(*leader, context.Context, *Request) (*Response, error),
) {
	consensus.HandleOnLeader[Request, Response, Pointer](s.config.Transport, method,
		func(ctx context.Context, request *Request) (*Response, error) {
			if current := s.leader.Load(); current != nil {
				return handle(current, ctx, request)
			}
			// On a follower the barrier fails at once, with an error that names the leader.
			if err := s.group.WaitForReadBarrier(ctx); err != nil {
				return nil, err
			}
			return nil, consensus.ErrNotLeader
		})
}

func (s *Service) registerHandlers() {
	clock.PingMethod.Handle(s.config.Transport, func(context.Context, *transport.Empty) (*clock.Ping, error) {
		response := &clock.Ping{
			Process: s.config.Self.Process, Version: s.GetState().Version, Counters: s.getNodeStatus().Counters,
			UnvalidatedGroups: s.listUnvalidatedGroups(),
		}
		s.Clock.AddReadings(response)
		return response, nil
	})
	s.Bootstrap.RegisterHandlers()
	handleOnLeader(s, heartbeatMethod, (*leader).handleHeartbeat)
	handleOnLeader(s, operationMethod, (*leader).handleOperation)
	handleOnLeader(s, statusMethod, requireQuorum((*leader).handleStatus))
	handleOnLeader(s, countersMethod, requireQuorum((*leader).handleCounters))
	consensus.HandleOnLeader(s.config.Transport, fetchMethod, s.handleFetch)
	memberDeltasMethod.Handle(s.config.Transport, s.handleMemberDeltas)
}
