package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// A node that lacks a mount finds an empty directory at the archive's URL. So only an object that the cluster has
// uploaded shows that a node reaches the right archive.

const (
	// recentProbeCount is the number of the newest periods that checkAccess tries, because single objects can be lost.
	recentProbeCount = 3
	accessTimeout    = 10 * time.Second
)

// listProbePeriods returns the newest uploaded periods and the oldest one.
func listProbePeriods(current *state.State) (periods []model.TimeRange) {
	archive, absent := current.Archive, current.Archive.ListAbsent()
	for end := archive.Cursor; end > archive.From && len(periods) < recentProbeCount; {
		period := current.GetArchivePeriod(end - 1)
		if index := slices.IndexFunc(absent, period.Overlaps); index >= 0 {
			end = absent[index].From
		} else {
			periods, end = append(periods, period), period.From
		}
	}
	oldest := current.GetArchivePeriod(archive.From)
	if index := slices.IndexFunc(absent, oldest.Overlaps); index >= 0 {
		oldest = current.GetArchivePeriod(absent[index].To)
	}
	if len(periods) > 0 && oldest.From < periods[len(periods)-1].From {
		periods = append(periods, oldest)
	}
	return periods
}

// checkAccess returns nil if this node can read an uploaded object, or if there is none.
func (s *Service) checkAccess(ctx context.Context, current *state.State) (err error) {
	ctx, cancel := context.WithTimeout(ctx, accessTimeout)
	defer cancel()
	for _, period := range listProbePeriods(current) {
		// It takes no read slot, because hung reads may hold all of them.
		_, err = s.config.Objects.ReadRange(ctx, newObject(current, period).getName(current), 0, 1)
		if err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

// updateAccess runs checkAccess once a period, and on each call while it fails.
func (s *Service) updateAccess(ctx context.Context, current *state.State) error {
	period := current.GetArchivePeriod(0)
	if s.status.AccessFailure == "" && time.Since(s.accessCheckedAt) < period.To.Sub(period.From) {
		return nil
	}
	if s.status.AccessFailure == "" {
		s.accessCheckedAt = time.Now()
	}
	err := s.checkAccess(ctx, current)
	s.mutex.Lock()
	s.status.IsAccessFailureLasting = err != nil && isLasting(s.accessCheckedAt, period)
	s.mutex.Unlock()
	if err != nil || s.status.AccessFailure != "" {
		s.unreadable.removeRecoverable(func(string) bool { return true }) // Their errors are those of the whole archive.
	}
	return err
}

// checkMount returns an error if readErr shows that the directory with the last period's objects is absent. Once a
// period is missed because no node has that directory, it may have been deleted, and uploads create it again.
func checkMount(current *state.State, readErr error) error {
	periods := listProbePeriods(current)
	if errors.Is(readErr, host.ErrMissingDirectory) && len(periods) > 0 &&
		len(current.Archive.ListMissed(model.TimeRange{From: periods[0].From, To: current.Archive.Cursor})) == 0 {
		return fmt.Errorf("%s lacks the earlier objects, and may not be mounted: %w", current.Archive.URL, readErr)
	}
	return nil
}
