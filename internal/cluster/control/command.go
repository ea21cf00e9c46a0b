package control

import (
	"maps"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A call to the leader is repeated until it is answered, and the network can deliver an earlier attempt at any later
// time. An operator's command is not idempotent once another has followed it. The state therefore holds the result of
// each command until its deadline has passed, and no command applies after its deadline.

// commandResultVersionCount is the minimum number of versions for which a result is kept, so that a caller still
// gets it after a step of cluster time.
const commandResultVersionCount = 4096

// CommandHeader identifies all attempts of one command.
type CommandHeader struct {
	ID uint64
	// Deadline is the cluster time at which the caller stops waiting.
	Deadline model.Time
	// BaseVersion was committed while the client was waiting, or is zero.
	BaseVersion uint64
	// LaterSubjects are those of the commands that follow this one in the same request.
	LaterSubjects []string `cbor:",omitempty"`
}

// IsCommand reports whether o must apply at most once. The other operations are idempotent or name what they replace.
func (o *Operation) IsCommand() bool {
	return o.SetDraining != nil || o.RemoveNode != nil || o.DeclareLost != nil || o.SetLimits != nil ||
		o.ChangeIdentity != nil || o.SetServiceLimit != nil || o.ChangeKeepRule != nil || o.ChangeMasking != nil ||
		o.AddErasure != nil
}

// applyOnce executes o on a cloned state, unless it is a command that has a result already, is past its deadline or
// may have been followed by another. inheritedVersion is the version from which this leader has continued.
func (o *Operation) applyOnce(current *state.State, inheritedVersion uint64, response *OperationResponse) {
	if o.Command != nil {
		if result := current.Commands[o.Command.ID]; result != nil {
			response.Rejection, response.Rules = result.Rejection, result.Rules
			return
		}
		if current.Time > o.Command.Deadline {
			response.ExpiredAt = current.Time
			return
		}
		response.IsSuperseded = o.isSuperseded(current)
		response.IsBaseStale = response.IsSuperseded || !hasCommandsAfter(current, o.Command.BaseVersion, inheritedVersion)
		if response.IsBaseStale {
			return
		}
	}
	if err := o.applyTo(current, response); err != nil {
		response.Rejection = err.Error()
	}
	if o.Command != nil {
		current.Commands[o.Command.ID] = &state.CommandResult{
			Deadline: o.Command.Deadline, Version: current.Version, Rejection: response.Rejection, Rules: response.Rules,
			Subjects: o.listSubjects(),
		}
	}
}

func pruneCommandResults(current *state.State) {
	maps.DeleteFunc(current.Commands, func(_ uint64, result *state.CommandResult) bool {
		return current.Time > result.Deadline && current.Version-result.Version > commandResultVersionCount
	})
}
