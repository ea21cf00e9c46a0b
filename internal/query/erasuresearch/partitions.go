package erasuresearch

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/query"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/stream"
)

// maxComparedCount bounds partitionChecker.compared. A forgotten window is read again.
const maxComparedCount = 1 << 18

var checkMethod = transport.Method[checkRequest, []model.ErasureProgress]{
	Name: "erasuresearch.CheckArrivals", Lane: transport.BulkLane, IsCancellable: true, ExtraHoldTime: checkTimeout,
}

// checkRequest selects the late spans of Partitions that arrived in Arrivals.
type checkRequest struct {
	Partitions []model.Partition
	Arrivals   model.TimeRange
	// CheckedTo has the progress of each erasure to check, by its number. The state of StateVersion has them.
	CheckedTo    map[uint64]model.Time
	StateVersion uint64
}

// partitionChecker serves checkMethod. It commits nothing, so a lost response costs only a repetition.
type partitionChecker struct {
	Config
	mutex sync.Mutex
	// compared has the number of the last erasure up to which the spans of a window need no further comparison.
	compared map[model.TraceKey]uint64
}

func (c *partitionChecker) getComparedNumber(window model.TraceKey) uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.compared[window]
}

func (c *partitionChecker) setComparedNumber(window model.TraceKey, number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.compared == nil || len(c.compared) >= maxComparedCount {
		c.compared = map[model.TraceKey]uint64{}
	}
	c.compared[window] = number
}

func (c *partitionChecker) forgetWindows() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.compared = nil
}

func (c *partitionChecker) handleCheck(ctx context.Context, request *checkRequest) (*[]model.ErasureProgress, error) {
	current, changed := c.View.WatchState()
	for ; current.Version < request.StateVersion; current, changed = c.View.WatchState() {
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
	}
	r := newRound(c.Config, current, func(e *model.Erasure) bool {
		_, isListed := request.CheckedTo[e.Number]
		return isListed
	})
	err := r.Assembly.VisitLateSpans(ctx, request.Partitions, request.Arrivals, func(page assembly.LateSpans) error {
		byWindow := map[model.TraceKey]assembly.LateSpans{}
		for _, record := range page {
			if r.set.MayMatchFilter(record.Window.Start) && !r.set.SelectsWindow(record.Window) {
				byWindow[record.Window] = append(byWindow[record.Window], record)
			}
		}
		checks, ctx := errgroup.WithContext(ctx)
		checks.SetLimit(concurrentWindowCount)
		// The oldest windows are released first.
		for _, window := range slices.SortedFunc(maps.Keys(byWindow), model.TraceKey.Compare) {
			checks.Go(func() error { return c.checkWindow(ctx, r, request, byWindow[window]) })
		}
		return checks.Wait()
	})
	return new(r.listUpdates()), err
}

// checkWindow checks late, which is of one window, and that window's own spans unless it has done so before.
func (c *partitionChecker) checkWindow(
	ctx context.Context, r *round, request *checkRequest, late assembly.LateSpans,
) error {
	window, lastNumber := late[0].Window, r.erasures[len(r.erasures)-1].Number
	found, err := r.findErasure(ctx, func(ctx context.Context, request *query.Request, set *erasure.Set) (bool, error) {
		return recovery.MatchLateRecords(ctx, request, set, late)
	})
	if found != nil && err == nil {
		r.addWindow(found, window, r.getFreeCount(model.MaxErasedWindowCount+model.ReservedWindowCount), true)
	}
	comparedNumber := c.getComparedNumber(window)
	if err != nil || comparedNumber >= lastNumber {
		return err
	}
	found, err = r.findErasure(ctx, func(ctx context.Context, request *query.Request, set *erasure.Set) (bool, error) {
		return recovery.MatchRecentWindow(ctx, request, set, window)
	})
	switch {
	case errors.Is(err, stream.ErrReleased):
		return c.reportReleasedWindow(ctx, r, request, late[0])
	case err == nil && found == nil:
		c.setComparedNumber(window, lastNumber)
	case err == nil: // Nothing can make up for a missing late match, so these leave room for those.
		maxCount := r.getFreeCount(model.MaxErasedWindowCount/2) * len(request.Partitions) / r.current.Settings.PartitionCount
		r.addWindow(found, window, maxCount, false)
	}
	return err
}

// reportReleasedWindow marks the window of late as unchecked for each erasure that has not checked it for an earlier
// late span. Another process may have done that.
func (c *partitionChecker) reportReleasedWindow(
	ctx context.Context, r *round, request *checkRequest, late assembly.LateRecord,
) error {
	current, window := c.View.GetState(), late.Window
	from := max(current.GetLookbackStart().Add(current.Settings.Window), assembly.GetLatePositionsFrom(current))
	var earlier assembly.LateSpans
	var err error
	if from < late.Arrival {
		arrivals := model.TimeRange{From: from, To: late.Arrival}
		earlier, err = r.Assembly.LocateLateSpans(ctx, window.ID, arrivals, func(int) error { return nil })
	}
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(earlier, func(l assembly.LateRecord) bool { return l.Window == window }); index >= 0 {
		late = earlier[index]
	}
	comparedNumber, isChecked := c.getComparedNumber(window), true
	for _, e := range r.erasures {
		isNeeded := e.Number > comparedNumber && late.Arrival >= request.CheckedTo[e.Number]
		if isNeeded && e.Search.UncheckedBefore <= window.Start && window.Start < e.Time {
			r.addUpdate(model.ErasureProgress{Number: e.Number, Search: model.LateSearch{UncheckedBefore: window.Start + 1}})
			isChecked = false
		}
	}
	if isChecked {
		c.setComparedNumber(window, r.erasures[len(r.erasures)-1].Number)
	}
	return nil
}
