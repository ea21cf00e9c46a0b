package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
)

// SetServiceLimit replaces the limit of a service.
func (s *Service) SetServiceLimit(ctx context.Context, change control.ServiceLimitChange) error {
	_, err := s.executeOperation(ctx, control.Operation{SetServiceLimit: &change})
	return err
}
