package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
)

// DiscardCheckpoints implements CheckpointCatalog.
func (s *Service) DiscardCheckpoints(ctx context.Context, version state.CheckpointVersion) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	_, err := s.executeOperation(ctx, control.Operation{DiscardCheckpoints: &version})
	return err
}
