package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
)

// SetLimits changes the limits whose fields in limits are not zero.
func (s *Service) SetLimits(ctx context.Context, limits model.Limits) error {
	_, err := s.executeOperation(ctx, control.Operation{SetLimits: &limits})
	return err
}

// ChangeIdentity schedules change, which the caller has validated, and returns the new rules.
func (s *Service) ChangeIdentity(ctx context.Context, change control.IdentityChange) (*model.IdentityRules, error) {
	// A pointer to a nil slice would be encoded like a nil pointer.
	if change.TagKeys != nil && *change.TagKeys == nil {
		change.TagKeys = &[]string{}
	}
	if change.NameRules != nil && *change.NameRules == nil {
		change.NameRules = &[]model.NameRule{}
	}
	response, err := s.executeOperation(ctx, control.Operation{ChangeIdentity: &change})
	if err != nil {
		return nil, err
	}
	return response.Rules, nil
}
