package metadata

import (
	"context"
	"fmt"
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A command can reach the leader after its client has given up and has sent another. Each attempt therefore has a base
// version, which was committed while the client was still waiting. It does not apply if a later version has a command
// for the same subject. The first attempt has no base version, and only obtains one.

// StaleBaseError means that a command was not applied, and that its client may repeat it with Version as the base.
type StaleBaseError struct{ Version uint64 }

func (e *StaleBaseError) Error() string {
	return fmt.Sprintf("the request's base version is stale, and the current version is %d", e.Version)
}

const identitySubject = "identity"

type (
	baseVersionKey   struct{}
	laterSubjectsKey struct{}
)

// WithBaseVersion makes the commands of ctx fail with a *StaleBaseError instead of renewing their base version.
func WithBaseVersion(ctx context.Context, version uint64) context.Context {
	return context.WithValue(ctx, baseVersionKey{}, version)
}

// WithLaterIdentityChange makes the base version of the commands of ctx stale also if it is for ChangeIdentity.
func WithLaterIdentityChange(ctx context.Context) context.Context {
	return context.WithValue(ctx, laterSubjectsKey{}, []string{identitySubject})
}

// WithLaterNodeChanges makes the base version of the commands of ctx stale also if it is for one of nodes.
func WithLaterNodeChanges(ctx context.Context, nodes []model.NodeID) context.Context {
	return context.WithValue(ctx, laterSubjectsKey{}, listNodeSubjects(nodes...))
}

func getLaterSubjects(ctx context.Context) []string {
	subjects, _ := ctx.Value(laterSubjectsKey{}).([]string)
	return subjects
}

func getClientBaseVersion(ctx context.Context) (version uint64, isSet bool) {
	version, isSet = ctx.Value(baseVersionKey{}).(uint64)
	return version, isSet
}

// checkClientWaiting precedes a change that needs no leader. A client that sets base versions must have answered once.
func (s *Service) checkClientWaiting(ctx context.Context) error {
	if version, isSet := getClientBaseVersion(ctx); isSet && version == 0 {
		return &StaleBaseError{Version: max(s.GetState().Version, 1)}
	}
	return ctx.Err()
}

// listSubjects names what o changes. It is empty unless o is an operator's command.
func (o *operation) listSubjects() []string {
	switch {
	case o.SetLimits != nil:
		return []string{"limits"}
	case o.ChangeIdentity != nil:
		return []string{identitySubject}
	case o.SetServiceLimit != nil:
		return []string{"service/" + quota.NormalizeName(o.SetServiceLimit.Service)}
	case o.SetDraining != nil:
		return listNodeSubjects(o.SetDraining.Node)
	case o.RemoveNode != nil:
		return listNodeSubjects(*o.RemoveNode)
	}
	return listNodeSubjects(o.DeclareLost...)
}

func listNodeSubjects(nodes ...model.NodeID) (subjects []string) {
	for _, node := range nodes {
		subjects = append(subjects, "node/"+string(node))
	}
	return subjects
}

// isSuperseded reports whether a command for a subject of o's request was applied after o's base version.
func (o *operation) isSuperseded(state *state.State) bool {
	subjects := append(o.listSubjects(), o.Command.LaterSubjects...)
	isShared := func(subject string) bool { return slices.Contains(subjects, subject) }
	for _, result := range state.Commands {
		if result.Version > o.Command.BaseVersion && result.Rejection == "" &&
			slices.ContainsFunc(result.Subjects, isShared) {
			return true
		}
	}
	return false
}

// hasCommandsAfter reports whether version precedes state, and state.Commands has every later command. Those up to
// inheritedVersion may have been only in a previous leader's memory.
func hasCommandsAfter(state *state.State, version, inheritedVersion uint64) bool {
	return version >= inheritedVersion && version < state.Version && state.Version-version <= commandResultVersionCount
}
