package metadata

import (
	"context"
	"time"

	"flowdedup/internal/platform/host"
)

// sleepAndMeasureDelay is host.Sleep, and updates s.schedulingDelay with the time by which it returns late.
func (s *Service) sleepAndMeasureDelay(ctx context.Context, duration time.Duration) error {
	dueTime := time.Now().Add(duration)
	err := host.Sleep(ctx, duration)
	s.schedulingDelay.Store(max(int64(min(time.Since(dueTime), time.Second)), s.schedulingDelay.Load()*7/8))
	return err
}
