package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// OpenStream implements StreamCatalog.
func (s *Service) OpenStream(ctx context.Context, follower model.Process) (*state.Stream, error) {
	response, err := s.executeOperation(ctx, control.Operation{OpenStream: &follower})
	if err != nil {
		return nil, err
	}
	return response.Stream, nil
}

// SealStream implements StreamCatalog.
func (s *Service) SealStream(ctx context.Context, seal state.Seal) error {
	_, err := s.executeOperation(ctx, control.Operation{SealStream: &seal})
	return err
}

// ConfirmCopy implements StreamCatalog.
func (s *Service) ConfirmCopy(ctx context.Context, id model.StreamID) error {
	_, err := s.executeOperation(ctx, control.Operation{ConfirmCopy: &id})
	return err
}

// TruncateExtent implements StreamCatalog.
func (s *Service) TruncateExtent(ctx context.Context, id model.StreamID, extent state.Extent) error {
	_, err := s.executeOperation(ctx,
		control.Operation{TruncateExtent: &control.ExtentTruncation{Stream: id, Extent: extent}})
	return err
}

// ConfirmTail implements StreamCatalog.
func (s *Service) ConfirmTail(ctx context.Context, id model.StreamID) error {
	_, err := s.executeOperation(ctx, control.Operation{ConfirmTail: &id})
	return err
}

// DiscardCheckpoints implements CheckpointCatalog.
func (s *Service) DiscardCheckpoints(ctx context.Context, version state.CheckpointVersion) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	_, err := s.executeOperation(ctx, control.Operation{DiscardCheckpoints: &version})
	return err
}

// AddLoss adds arrivals to State.Losses.
func (s *Service) AddLoss(ctx context.Context, arrivals model.TimeRange) error {
	arrivals.To = min(arrivals.To, s.GetTime()+1)
	if arrivals.From >= arrivals.To {
		return nil
	}
	_, err := s.executeOperation(ctx, control.Operation{AddLoss: &arrivals})
	return err
}
