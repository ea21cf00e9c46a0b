package archive

import (
	"context"
	"errors"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
)

// deleteExpiredObjects spares the last expired period, which a running read may have chosen.
func (s *Service) deleteExpiredObjects(ctx context.Context, current *state.State) error {
	spared := current.GetArchivePeriod(current.Archive.From - 1)
	if s.status.DeletedBefore >= spared.From {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, getStallTimeout(spared))
	defer cancel()
	err := s.config.Objects.DeleteBefore(ctx, getDirectory(current), formatTime(spared.From))
	if err != nil && (!errors.Is(err, host.ErrMissingDirectory) || len(listProbePeriods(current)) > 0) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.DeletedBefore = spared.From
	return nil
}
