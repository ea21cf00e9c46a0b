package metadata

import (
	"context"
	"time"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
)

// barrierTimeout allows for two round trips among the voters, because a read barrier can wait for an earlier one.
const barrierTimeout = state.LeaderCallTimeout

var fetchMethod = transport.Method[fetchRequest, fetchResponse]{Name: "metadata.Fetch"}

// fetchRequest has the caller's state version, and the State.GetTermID of that state.
type fetchRequest struct {
	Version uint64
	TermID  uint64 `cbor:",omitempty"`
}

type fetchResponse struct {
	consensus.Redirect
	Deltas [][]byte `cbor:",omitempty"`
}

// FetchState returns a state that includes every change that was committed before the call.
func (s *Service) FetchState(ctx context.Context) (*state.State, error) {
	_ = s.Clock.CorrectSuspension() // Reads use the later of this time and the state's.
	return s.fetchState(ctx, barrierTimeout)
}

// fetchState adds extraHoldTime to the timeout of each attempt.
func (s *Service) fetchState(ctx context.Context, extraHoldTime time.Duration) (*state.State, error) {
	state, method := s.GetState(), fetchMethod
	method.ExtraHoldTime = extraHoldTime
	response, err := callLeader(ctx, s, method, &fetchRequest{Version: state.Version, TermID: state.GetTermID()})
	if err == nil {
		err = s.receiveDeltas(response.Deltas)
	}
	return s.GetState(), err
}

// handleFetch also answers while the leader cannot commit, so that reads continue on full file systems.
func (s *Service) handleFetch(ctx context.Context, request *fetchRequest) (*fetchResponse, error) {
	if err := s.group.WaitForReadBarrier(ctx); err != nil {
		return nil, err
	}
	if !s.hasCommittedInTerm.Load() || request.Version > s.machine.getState().Version {
		return nil, consensus.ErrNotLeader
	}
	return &fetchResponse{Deltas: s.machine.listDeltas(request.Version, request.TermID)}, nil
}

// requireQuorum makes handle fail on a leader that has been deposed without knowing it.
func requireQuorum[Request, Response any](
	handle func(*leader, context.Context, *Request) (*Response, error),
) func(*leader, context.Context, *Request) (*Response, error) {
	return func(l *leader, ctx context.Context, request *Request) (*Response, error) {
		if err := l.group.WaitForReadBarrier(ctx); err != nil {
			return nil, err
		}
		return handle(l, ctx, request)
	}
}
