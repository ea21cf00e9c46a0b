package metadata

import (
	"context"
	"fmt"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
)

func (s *Service) sendOperation(ctx context.Context, request control.Operation) (*control.OperationResponse, error) {
	// In a large cluster only heartbeats search for the leader, so that the replicas have the CPU time to elect one.
	if err := s.waitForState(ctx, func(current *state.State) bool {
		return len(current.Members) < state.LargeClusterSize || s.hasLeaderContact()
	}); err != nil {
		return nil, fmt.Errorf("cannot reach the metadata leader: %w", err)
	}
	request.Caller, request.Version = s.config.Self.Process, s.GetState().Version
	sendAttempt := func(attempt *control.Operation) (*control.OperationResponse, error) {
		return callLeader(ctx, s, operationMethod, attempt)
	}
	if request.IsCommand() {
		return admin.SendCommand(ctx, request, s.GetTime, sendAttempt)
	}
	return sendAttempt(&request)
}

// executeOperation runs request on the leader. When it returns, GetState reflects the outcome.
func (s *Service) executeOperation(ctx context.Context, request control.Operation) (*control.OperationResponse, error) {
	response, err := s.sendOperation(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := s.waitForState(ctx, func(state *state.State) bool { return state.Version >= response.Version }); err != nil {
		return nil, err
	}
	if response.Rejection != "" {
		return nil, fmt.Errorf("%w: %s", control.ErrRejected, response.Rejection)
	}
	return response, nil
}
