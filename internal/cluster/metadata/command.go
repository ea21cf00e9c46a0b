package metadata

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A call to the leader is repeated until it is answered, and the network can deliver an earlier attempt at any later
// time. An operator's command is not idempotent once another has followed it. The state therefore holds the result of
// each command until its deadline has passed, and no command applies after its deadline.

const (
	// maxCommandLifetime is the time to the deadline of a command whose context has no earlier one.
	maxCommandLifetime = time.Minute
	// commandResultVersionCount is the minimum number of versions for which a result is kept, so that a caller still
	// gets it after a step of cluster time.
	commandResultVersionCount = 4096
)

// commandHeader identifies all attempts of one command.
type commandHeader struct {
	ID uint64
	// Deadline is the cluster time at which the caller stops waiting.
	Deadline model.Time
	// BaseVersion was committed while the client was waiting, or is zero.
	BaseVersion uint64
	// LaterSubjects are those of the commands that follow this one in the same request.
	LaterSubjects []string `cbor:",omitempty"`
}

// isCommand reports whether o must apply at most once. The other operations are idempotent or name what they replace.
func (o *operation) isCommand() bool {
	return o.SetDraining != nil || o.RemoveNode != nil || o.DeclareLost != nil || o.SetLimits != nil ||
		o.ChangeIdentity != nil || o.SetServiceLimit != nil
}

// applyOnce executes o on a cloned state, unless it is a command that has a result already, is past its deadline or
// may have been followed by another. inheritedVersion is the version from which this leader has continued.
func (o *operation) applyOnce(current *state.State, inheritedVersion uint64, response *operationResponse) {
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

// sendCommand sends request until the leader has applied or rejected it.
func (s *Service) sendCommand(ctx context.Context, request operation) (*operationResponse, error) {
	// The ID stays the same with a new deadline, which a step of cluster time or an unset clock makes necessary.
	id := rand.Uint64()
	baseVersion, isSetByClient := getClientBaseVersion(ctx)
	for now := s.GetTime(); ; {
		lifetime := maxCommandLifetime
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			lifetime = min(lifetime, time.Until(deadline))
		}
		request.Command = &commandHeader{
			ID: id, Deadline: now.Add(lifetime), BaseVersion: baseVersion, LaterSubjects: getLaterSubjects(ctx),
		}
		response, err := callLeader(ctx, s, operationMethod, &request)
		switch {
		case err != nil:
			return nil, err
		case response.ExpiredAt != 0:
			now = response.ExpiredAt
		case !response.IsBaseStale:
			return response, nil
		// DeclareLost may have caused the change of leader itself.
		case isSetByClient && (response.IsSuperseded || request.DeclareLost == nil):
			return nil, &StaleBaseError{Version: response.Version}
		default:
			baseVersion, now = response.Version, max(now, s.GetTime())
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}
