package metadata

import (
	"context"

	"flowdedup/internal/cluster/control"
	"flowdedup/internal/platform/model"
)

// AddLoss adds arrivals to State.Losses.
func (s *Service) AddLoss(ctx context.Context, arrivals model.TimeRange) error {
	arrivals.To = min(arrivals.To, s.GetTime()+1)
	if arrivals.From >= arrivals.To {
		return nil
	}
	_, err := s.executeOperation(ctx, control.Operation{AddLoss: &arrivals})
	return err
}
