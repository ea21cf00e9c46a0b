package admin

import (
	"context"
	"fmt"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
)

// StaleBaseError means that a command was not applied, and that its client may repeat it with Version as the base.
type StaleBaseError struct{ Version uint64 }

func (e *StaleBaseError) Error() string {
	return fmt.Sprintf("the request's base version is stale, and the current version is %d", e.Version)
}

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
	return context.WithValue(ctx, laterSubjectsKey{}, []string{control.IdentitySubject})
}

// WithLaterNodeChanges makes the base version of the commands of ctx stale also if it is for one of nodes.
func WithLaterNodeChanges(ctx context.Context, nodes []model.NodeID) context.Context {
	return context.WithValue(ctx, laterSubjectsKey{}, control.ListNodeSubjects(nodes...))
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
func (c *Client) checkClientWaiting(ctx context.Context) error {
	if version, isSet := getClientBaseVersion(ctx); isSet && version == 0 {
		return &StaleBaseError{Version: max(c.config.GetState().Version, 1)}
	}
	return ctx.Err()
}
