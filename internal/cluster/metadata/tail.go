package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
)

// ConfirmTail implements StreamCatalog.
func (s *Service) ConfirmTail(ctx context.Context, id model.StreamID) error {
	_, err := s.executeOperation(ctx, control.Operation{ConfirmTail: &id})
	return err
}
