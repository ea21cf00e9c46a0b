package erasuresearch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/recovery"
)

const (
	// maxTraceLength is the time before the start of the archive from which a window is checked for archived late spans.
	maxTraceLength = time.Hour
	// maxRetryTime is the age of an erasure from which a failed round ends its search, so that an archive which stays
	// unreadable does not keep all other spans on the disks.
	maxRetryTime = time.Hour
	// maxFailureCount is the number of unreadable windows that ends a round.
	maxFailureCount = 256
)

// searchStore checks the pinned and the archived late spans of all stored windows, and those that wait for the archive.
func searchStore(ctx context.Context, r *round) error {
	var checks errgroup.Group
	var failureCount atomic.Int64
	checks.SetLimit(concurrentWindowCount)
	checkPage := func(windows []model.TraceKey) error {
		for index, window := range windows {
			if failureCount.Load() >= maxFailureCount || ctx.Err() != nil {
				return errors.New("too many late spans cannot be read")
			}
			if index > 0 && window == windows[index-1] || r.set.SelectsWindow(window) {
				continue
			}
			checks.Go(func() error {
				err := checkStoredWindow(ctx, r, window)
				if err != nil {
					failureCount.Add(1)
				}
				return err
			})
		}
		return nil
	}
	pendingError := searchPendingPeriods(ctx, r)
	err := r.Registry.VisitPinnedWindows(ctx, checkPage)
	if archive := r.current.Archive; err == nil && archive.IsEnabled() {
		err = r.Registry.VisitLateWindows(ctx, max(archive.From.Add(-maxTraceLength), 0), checkPage)
	}
	err = errors.Join(checks.Wait(), err, pendingError)
	for _, e := range r.erasures {
		if err == nil || r.current.Time.Sub(e.Time) > maxRetryTime {
			search := model.LateSearch{HasCheckedStore: true, HasGap: err != nil}
			r.addUpdate(model.ErasureProgress{Number: e.Number, Search: search})
		}
	}
	return errors.Join(err, r.commitUpdates(ctx))
}

func checkStoredWindow(ctx context.Context, r *round, window model.TraceKey) error {
	found, err := r.findErasure(ctx, func(ctx context.Context, request *query.Request, set *erasure.Set) (bool, error) {
		return recovery.MatchLateSpans(ctx, request, set, window)
	})
	if found != nil && err == nil {
		r.addWindow(found, window, r.getFreeCount(model.MaxErasedWindowCount+model.ReservedWindowCount), true)
	}
	return err
}
