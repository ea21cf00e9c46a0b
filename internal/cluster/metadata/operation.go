package metadata

import (
	"context"
	"errors"
	"fmt"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// ErrRejected matches the error of an operation that is invalid in the current state. Any other
// error of an operation means that the metadata is unavailable and the outcome is unknown.
var ErrRejected = errors.New("rejected")

// operation is a request to change the state. Exactly one of its optional fields is set.
type operation struct {
	Caller model.Process
	// Version is the caller's state version. A leader that is behind it has been replaced.
	Version uint64
	// Command is set if isCommand is true.
	Command *commandHeader `cbor:",omitempty"`

	RunControlStep bool            `cbor:",omitempty"`
	Register       *registration   `cbor:",omitempty"`
	SetDraining    *drainChange    `cbor:",omitempty"`
	RemoveNode     *model.NodeID   `cbor:",omitempty"`
	DeclareLost    []model.NodeID  `cbor:",omitempty"`
	SetLimits      *model.Limits   `cbor:",omitempty"`
	ChangeIdentity *IdentityChange `cbor:",omitempty"`

	SetServiceLimit *ServiceLimitChange `cbor:",omitempty"`
	// AddRefusal is sent only by a build of format version 5.
	AddRefusal *model.TimeRange `cbor:",omitempty"`
	AddLoss    *model.TimeRange `cbor:",omitempty"`

	// OpenStream names the follower.
	OpenStream     *model.Process    `cbor:",omitempty"`
	SealStream     *state.Seal       `cbor:",omitempty"`
	ConfirmCopy    *model.StreamID   `cbor:",omitempty"`
	ConfirmTail    *model.StreamID   `cbor:",omitempty"`
	TruncateExtent *extentTruncation `cbor:",omitempty"`

	DiscardCheckpoints *state.CheckpointVersion `cbor:",omitempty"`

	// commitsCounters is set only by the leader itself. Every proposal includes the counters.
	commitsCounters bool
}

// applyTo executes the operation on a cloned state. After an error the state is unchanged.
func (o *operation) applyTo(state *state.State, response *operationResponse) (err error) {
	switch {
	case o.RunControlStep, o.commitsCounters:
		return nil
	case o.Register != nil:
		return registerMember(state, o.Register)
	case o.SetDraining != nil:
		return setDraining(state, o.SetDraining)
	case o.RemoveNode != nil:
		return removeDrainedNode(state, *o.RemoveNode)
	case o.DeclareLost != nil:
		return declareLost(state, o.DeclareLost)
	case o.SetLimits != nil:
		return setLimits(state, *o.SetLimits)
	case o.AddRefusal != nil:
		addRefusal(state, state, *o.AddRefusal)
		return nil
	case o.SetServiceLimit != nil:
		return setServiceLimit(state, o.SetServiceLimit)
	case o.ChangeIdentity != nil:
		response.Rules, err = changeIdentity(state, o.ChangeIdentity)
		return err
	case !state.IsRegistered(o.Caller):
		return fmt.Errorf("the caller is not the registered process of node %q", o.Caller.Node)
	case o.AddLoss != nil:
		state.AddLossRange(*o.AddLoss)
		return nil
	case o.OpenStream != nil:
		response.Stream, err = openStream(state, o.Caller, *o.OpenStream)
		return err
	case o.SealStream != nil:
		sealStream(state, o.SealStream)
		return nil
	case o.ConfirmCopy != nil:
		setCopyConfirmed(state, *o.ConfirmCopy, o.Caller.Node, true)
		return nil
	case o.ConfirmTail != nil:
		confirmTail(state, *o.ConfirmTail, o.Caller.Node)
		return nil
	case o.TruncateExtent != nil:
		return truncateExtent(state, o.TruncateExtent)
	case o.DiscardCheckpoints != nil:
		discardCheckpoints(state, *o.DiscardCheckpoints)
		return nil
	default:
		return errors.New("the metadata leader does not support this operation")
	}
}

func (s *Service) sendOperation(ctx context.Context, request operation) (*operationResponse, error) {
	// In a large cluster only heartbeats search for the leader, so that the replicas have the CPU time to elect one.
	if err := s.waitForState(ctx, func(current *state.State) bool {
		return len(current.Members) < state.LargeClusterSize || s.hasLeaderContact()
	}); err != nil {
		return nil, fmt.Errorf("cannot reach the metadata leader: %w", err)
	}
	request.Caller, request.Version = s.config.Self.Process, s.GetState().Version
	if request.isCommand() {
		return s.sendCommand(ctx, request)
	}
	return callLeader(ctx, s, operationMethod, &request)
}

// executeOperation runs request on the leader. When it returns, GetState reflects the outcome.
func (s *Service) executeOperation(ctx context.Context, request operation) (*operationResponse, error) {
	response, err := s.sendOperation(ctx, request)
	if err != nil {
		return nil, err
	}
	if err := s.waitForState(ctx, func(state *state.State) bool { return state.Version >= response.Version }); err != nil {
		return nil, err
	}
	if response.Rejection != "" {
		return nil, fmt.Errorf("%w: %s", ErrRejected, response.Rejection)
	}
	return response, nil
}
