package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/objectstore"
)

// A node that lacks a mount finds an empty directory at the archive's URL. So only an object that the cluster has
// uploaded shows that a node reaches the right archive.

const (
	// recentProbeCount is the number of the newest periods that checkAccess tries, because single objects can be lost.
	recentProbeCount = 3
	accessTimeout    = 10 * time.Second
)

// uncheckedURLFailure is the initial state.ArchiveStatus.URLFailure.
const uncheckedURLFailure = "the URL is not checked yet"

// checkReplacementURL clears state.ArchiveStatus.URLFailure once this node's URL differs from the cluster's and works.
// A replacement discards the archive's metadata, so a mistyped URL must not cause one.
func (s *Service) checkReplacementURL(ctx context.Context) {
	for delay := time.Duration(0); s.status.URLFailure != "" && host.Sleep(ctx, delay) == nil; {
		delay = passInterval
		if current := s.config.View.GetState(); current.Archive != nil && s.CheckURL(current) != nil {
			checkContext, cancel := context.WithTimeout(ctx, accessTimeout)
			s.setFailure(&s.status.URLFailure, objectstore.CheckAccess(checkContext, s.config.Objects))
			cancel()
			period := current.GetArchivePeriod(0)
			delay = period.To.Sub(period.From) // A failed check can leave an object.
		}
	}
}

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

// checkSharedStore returns nil if this node cannot be using a mount point. Unlike checkAccess, it requires every probed
// object, because a failed upload can leave single ones there.
func (s *Service) checkSharedStore(ctx context.Context, current *state.State) error {
	if strings.HasPrefix(current.Archive.URL, "s3:") {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, accessTimeout)
	defer cancel()
	err := errors.New("the archive has no uploaded object")
	for _, period := range listProbePeriods(current) {
		if _, err = s.config.Objects.ReadRange(ctx, newObject(current, period).getName(current), 0, 1); err != nil {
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

// checkMount follows a read that has given readErr, and returns an error if this node may see an empty mount point. If
// no node sees the uploaded objects, they may have been deleted, and uploads continue. They create the directory again
// only once a period is missed, because the mounts of all nodes can be late.
func (s *Service) checkMount(ctx context.Context, current *state.State, readErr error) error {
	if !errors.Is(readErr, fs.ErrNotExist) {
		return nil
	}
	archive, err := current.Archive, s.checkAccess(ctx, current)
	if !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	hasMissed := len(archive.ListMissed(model.TimeRange{From: listProbePeriods(current)[0].From, To: archive.Cursor})) > 0
	if len(archive.NodesWithoutAccess) == len(archive.Nodes) && (hasMissed || !errors.Is(err, host.ErrMissingDirectory)) {
		return nil
	}
	return fmt.Errorf("%s lacks the earlier objects, and may not be mounted: %w", archive.URL, err)
}

// checkVisibility returns a storeError if this node finds target missing, and another error after a timeout.
func (s *Service) checkVisibility(ctx context.Context, current *state.State, target object) error {
	ctx, cancel := context.WithTimeout(ctx, getStallTimeout(target.Period))
	defer cancel()
	name := target.getName(current)
	if _, err := s.config.Objects.ReadRange(ctx, name, 0, 1); errors.Is(err, fs.ErrNotExist) {
		return storeError{fmt.Errorf("%s does not see %s, so the nodes do not share %s", s.config.Node, name,
			current.Archive.URL)}
	} else if err != nil && ctx.Err() != nil {
		return fmt.Errorf("check that %s sees %s: %w", s.config.Node, name, err)
	}
	return nil
}
