package admin

import (
	"context"
	"math/rand/v2"
	"time"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
)

// maxCommandLifetime is the time to the deadline of a command whose context has no earlier one.
const maxCommandLifetime = time.Minute

// SendCommand sends request until the leader has applied or rejected it. getTime returns cluster time, and callLeader
// delivers one attempt.
func SendCommand(
	ctx context.Context, request control.Operation, getTime func() model.Time,
	callLeader func(*control.Operation) (*control.OperationResponse, error),
) (*control.OperationResponse, error) {
	// The ID stays the same with a new deadline, which a step of cluster time or an unset clock makes necessary.
	id := rand.Uint64()
	baseVersion, isSetByClient := getClientBaseVersion(ctx)
	for now := getTime(); ; {
		lifetime := maxCommandLifetime
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			lifetime = min(lifetime, time.Until(deadline))
		}
		request.Command = &control.CommandHeader{
			ID: id, Deadline: now.Add(lifetime), BaseVersion: baseVersion, LaterSubjects: getLaterSubjects(ctx),
		}
		response, err := callLeader(&request)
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
			baseVersion, now = response.Version, max(now, getTime())
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}
