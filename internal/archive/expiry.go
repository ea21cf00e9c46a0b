package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
)

// deleteExpiredObjects spares the last expired period, which a running read may have chosen.
func (s *Service) deleteExpiredObjects(ctx context.Context, current *state.State) error {
	spared := current.GetArchivePeriod(current.Archive.From - 1)
	if s.status.DeletedBefore >= spared.From {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stallTimer := time.AfterFunc(getStallTimeout(spared), cancel)
	err := s.config.Objects.DeleteBefore(ctx, getDirectory(current), formatTime(spared.From), func() {
		stallTimer.Reset(getStallTimeout(spared))
	})
	if !stallTimer.Stop() && err != nil {
		err = fmt.Errorf("no progress for %s: %w", getStallTimeout(spared), err)
	}
	if err != nil && (!errors.Is(err, host.ErrMissingDirectory) || len(listProbePeriods(current)) > 0) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.status.DeletedBefore = spared.From
	return nil
}
