package control

import (
	"errors"
	"fmt"

	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// ErrRejected matches the error of an operation that is invalid in the current state. Any other
// error of an operation means that the metadata is unavailable and the outcome is unknown.
var ErrRejected = errors.New("rejected")

// Operation is a request to change the state. Exactly one of its optional fields is set.
type Operation struct {
	Caller model.Process
	// Version is the caller's state version. A leader that is behind it has been replaced.
	Version uint64
	// Command is set if IsCommand is true.
	Command *CommandHeader `cbor:",omitempty"`

	RunControlStep bool            `cbor:",omitempty"`
	Register       *Registration   `cbor:",omitempty"`
	SetDraining    *DrainChange    `cbor:",omitempty"`
	RemoveNode     *model.NodeID   `cbor:",omitempty"`
	DeclareLost    []model.NodeID  `cbor:",omitempty"`
	SetLimits      *model.Limits   `cbor:",omitempty"`
	ChangeIdentity *IdentityChange `cbor:",omitempty"`

	SetServiceLimit *ServiceLimitChange `cbor:",omitempty"`
	ChangeKeepRule  *KeepRuleChange     `cbor:",omitempty"`
	ChangeMasking   *MaskingChange      `cbor:",omitempty"`
	AddErasure      *model.Erasure      `cbor:",omitempty"`
	// AdvanceErasures needs format version 7.
	AdvanceErasures []model.ErasureProgress `cbor:",omitempty"`
	// AddRefusal is sent only by a build of format version 5.
	AddRefusal *model.TimeRange `cbor:",omitempty"`
	AddLoss    *model.TimeRange `cbor:",omitempty"`

	// OpenStream names the follower.
	OpenStream     *model.Process    `cbor:",omitempty"`
	SealStream     *state.Seal       `cbor:",omitempty"`
	ConfirmCopy    *model.StreamID   `cbor:",omitempty"`
	ConfirmTail    *model.StreamID   `cbor:",omitempty"`
	TruncateExtent *ExtentTruncation `cbor:",omitempty"`

	DiscardCheckpoints *state.CheckpointVersion `cbor:",omitempty"`

	// commitsCounters is set only by the leader itself. Every proposal includes the counters.
	CommitsCounters bool `cbor:"-"`
}

// applyTo executes the operation on a cloned state. After an error the state is unchanged.
func (o *Operation) applyTo(state *state.State, response *OperationResponse) (err error) {
	switch {
	case o.RunControlStep, o.CommitsCounters:
		return nil
	case o.Register != nil:
		return RegisterMember(state, o.Register)
	case o.SetDraining != nil:
		return setDraining(state, o.SetDraining)
	case o.RemoveNode != nil:
		return removeDrainedNode(state, *o.RemoveNode)
	case o.DeclareLost != nil:
		return DeclareLost(state, o.DeclareLost)
	case o.SetLimits != nil:
		return setLimits(state, *o.SetLimits)
	case o.AddRefusal != nil:
		addRefusal(state, state, *o.AddRefusal)
		return nil
	case o.SetServiceLimit != nil:
		return setServiceLimit(state, o.SetServiceLimit)
	case o.ChangeKeepRule != nil:
		return changeKeepRule(state, o.ChangeKeepRule)
	case o.ChangeMasking != nil:
		return changeMasking(state, o.ChangeMasking)
	case o.AddErasure != nil:
		return addErasure(state, *o.AddErasure)
	case o.ChangeIdentity != nil:
		response.Rules, err = changeIdentity(state, o.ChangeIdentity)
		return err
	}
	return o.applyMemberRequest(state, response)
}

// applyMemberRequest is applyTo for the operations that only a registered process may request.
func (o *Operation) applyMemberRequest(state *state.State, response *OperationResponse) (err error) {
	switch {
	case !state.IsRegistered(o.Caller):
		return fmt.Errorf("the caller is not the registered process of node %q", o.Caller.Node)
	case o.AddLoss != nil:
		state.AddLossRange(*o.AddLoss)
		return nil
	case o.AdvanceErasures != nil:
		advanceErasures(state, o.AdvanceErasures)
		return nil
	case o.OpenStream != nil:
		response.Stream, err = OpenStream(state, o.Caller, *o.OpenStream)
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

// OperationResponse is the outcome of an Operation.
type OperationResponse struct {
	consensus.Redirect
	// Version is the first version that reflects the outcome.
	Version   uint64
	Rejection string `cbor:",omitempty"`
	// Stream is the result of OpenStream, and Rules that of ChangeIdentity.
	Stream *state.Stream        `cbor:",omitempty"`
	Rules  *model.IdentityRules `cbor:",omitempty"`
	// ExpiredAt is the leader's time if a command was past its deadline and has never been applied.
	ExpiredAt model.Time `cbor:",omitempty"`
	// IsBaseStale is true if a command was not applied because another may have followed its base version.
	// IsSuperseded is true if one is known to have.
	IsBaseStale  bool `cbor:",omitempty"`
	IsSuperseded bool `cbor:",omitempty"`
}
