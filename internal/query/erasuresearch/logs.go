package erasuresearch

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/stream"
)

const (
	// maxComparedCount bounds logSearch.compared. A forgotten window is read again, or counts as unchecked.
	maxComparedCount = 1 << 18
	// Every node stores the erasures at each change, so progress alone is committed commitsPerLookback times a lookback.
	commitsPerLookback = 64
)

// logSearch follows the late spans in the logs, in order of arrival.
type logSearch struct {
	// checkedTo has the model.LateSearch.CheckedTo of each erasure of the last round, which may not be committed.
	checkedTo map[uint64]model.Time
	// compared has the number of the last erasure with which the spans of a window have been compared.
	compared map[model.TraceKey]uint64
}

func (s *logSearch) getCheckedTo(e *model.Erasure) model.Time {
	return max(e.Search.CheckedTo, s.checkedTo[e.Number])
}

// selectArrivals returns the next range, which is short enough to be checked before its release. It reaches beyond what
// all partitions have assembled only by an epoch, so that each late span is checked as soon as it can be.
func (s *logSearch) selectArrivals(r *round) model.TimeRange {
	settings, from := &r.current.Settings, model.Time(math.MaxInt64)
	for _, e := range r.erasures {
		from = min(from, s.getCheckedTo(e))
	}
	from = max(from, r.current.GetLookbackStart(), settings.Origin)
	nextEpochStart := settings.GetEpochStart(settings.GetEpoch(from) + 1)
	to := max(nextEpochStart, min(from, r.current.Reported).Add(settings.Window))
	return model.TimeRange{From: from, To: to}
}

func (s *logSearch) runRound(ctx context.Context, r *round) error {
	arrivals := s.selectArrivals(r)
	if s.compared == nil || len(s.compared) > maxComparedCount {
		s.compared = map[model.TraceKey]uint64{}
	}
	compared := map[model.TraceKey]uint64{}
	searchError := s.checkArrivals(ctx, r, arrivals, compared)
	checkedTo := map[uint64]model.Time{}
	for _, e := range r.erasures {
		checkedTo[e.Number] = s.getCheckedTo(e)
		if searchError == nil {
			checkedTo[e.Number] = s.advanceErasure(r, e, arrivals)
		}
	}
	if err := errors.Join(searchError, r.commitUpdates(ctx)); err != nil {
		return err
	}
	s.checkedTo = checkedTo
	maps.Copy(s.compared, compared)
	if !slices.ContainsFunc(r.erasures, func(e *model.Erasure) bool { return checkedTo[e.Number] < e.Search.End }) {
		s.compared = nil
	}
	return nil
}

// advanceErasure returns the progress of e after arrivals have been checked, and adds it to r if it is due.
func (s *logSearch) advanceErasure(r *round, e *model.Erasure, arrivals model.TimeRange) model.Time {
	previous, settings := s.getCheckedTo(e), &r.current.Settings
	next := max(previous, arrivals.To)
	if max(previous, settings.Origin) < arrivals.From { // The late spans between them have been released.
		// Earlier late spans were due to expire at the time of the erasure.
		hasGap := previous < e.Time && arrivals.From > e.Time.Add(-settings.Window-settings.Lookback)
		r.updateErasure(e, func(update *model.ErasureProgress) {
			update.Search.UncheckedBefore = max(update.Search.UncheckedBefore, arrivals.From.Add(-settings.Window))
			update.Search.HasGap = update.Search.HasGap || hasGap
		})
	}
	// The command waits for e.Time.
	isCrossed := func(time model.Time) bool { return e.Search.CheckedTo < time && time <= next }
	isOld := next >= e.Time && next.Sub(e.Search.CheckedTo) >= settings.Lookback/commitsPerLookback
	if isCrossed(e.Time) || isCrossed(e.Search.End) || isOld {
		r.updateErasure(e, func(update *model.ErasureProgress) { update.Search.CheckedTo = next })
	}
	return next
}

// checkArrivals checks the late spans in arrivals, and adds the windows whose own spans it has checked to compared.
func (s *logSearch) checkArrivals(
	ctx context.Context, r *round, arrivals model.TimeRange, compared map[model.TraceKey]uint64,
) error {
	lastNumber := r.erasures[len(r.erasures)-1].Number
	checkPage := func(page assembly.LateSpans) error {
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
			comparedNumber := max(s.compared[window], compared[window])
			compared[window] = lastNumber
			checks.Go(func() error { return s.checkWindow(ctx, r, byWindow[window], comparedNumber) })
		}
		return checks.Wait()
	}
	// A call for spans that have yet to arrive would only wait.
	if err := host.Sleep(ctx, arrivals.To.Sub(r.View.GetTime())); err != nil {
		return err
	}
	arrivals.From = min(max(arrivals.From, assembly.GetLatePositionsFrom(r.current)), arrivals.To)
	return r.Assembly.VisitLateSpans(ctx, arrivals, checkPage)
}

// checkWindow checks late, which is of one window, and that window's own spans unless comparedNumber is the last of r.
func (s *logSearch) checkWindow(ctx context.Context, r *round, late assembly.LateSpans, comparedNumber uint64) error {
	window := late[0].Window
	found, err := r.findErasure(ctx, func(ctx context.Context, request *query.Request, set *erasure.Set) (bool, error) {
		return recovery.MatchLateRecords(ctx, request, set, late)
	})
	if found != nil && err == nil {
		r.addWindow(found, window, model.MaxErasedWindowCount, true)
	}
	if err != nil || comparedNumber >= r.erasures[len(r.erasures)-1].Number {
		return err
	}
	found, err = r.findErasure(ctx, func(ctx context.Context, request *query.Request, set *erasure.Set) (bool, error) {
		return recovery.MatchRecentWindow(ctx, request, set, window)
	})
	if found != nil && err == nil { // Nothing else can make up for a missing late match, so these leave room for those.
		r.addWindow(found, window, model.MaxErasedWindowCount/2, false)
	}
	if !errors.Is(err, stream.ErrReleased) {
		return err
	}
	for _, e := range r.erasures {
		isNeeded := e.Number > comparedNumber && late[len(late)-1].Arrival >= s.getCheckedTo(e)
		if isNeeded && e.Search.UncheckedBefore <= window.Start && window.Start < e.Time {
			r.updateErasure(e, func(update *model.ErasureProgress) {
				update.Search.UncheckedBefore = max(update.Search.UncheckedBefore, window.Start+1)
			})
		}
	}
	return nil
}
