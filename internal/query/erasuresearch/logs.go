package erasuresearch

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

// Every node stores the erasures at each change, so progress alone is committed commitsPerLookback times a lookback.
const commitsPerLookback = 64

// logSearch follows the late spans in the logs, in order of arrival.
type logSearch struct {
	// checkedTo has the model.LateSearch.CheckedTo of each erasure of the last round, which may not be committed.
	checkedTo map[uint64]model.Time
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
	arrivals, checkedTo := s.selectArrivals(r), map[uint64]model.Time{}
	for _, e := range r.erasures {
		checkedTo[e.Number] = s.getCheckedTo(e)
	}
	err := checkArrivals(ctx, r, checkRequest{Arrivals: arrivals, CheckedTo: checkedTo, StateVersion: r.current.Version})
	for index := 0; index < len(r.erasures) && err == nil; index++ {
		checkedTo[r.erasures[index].Number] = s.advanceErasure(r, r.erasures[index], arrivals)
	}
	if err = errors.Join(err, r.commitUpdates(ctx)); err == nil {
		s.checkedTo = checkedTo
	}
	return err
}

// advanceErasure returns the progress of e after arrivals have been checked, and adds it to r if it is due.
func (s *logSearch) advanceErasure(r *round, e *model.Erasure, arrivals model.TimeRange) model.Time {
	previous, settings := s.getCheckedTo(e), &r.current.Settings
	next := max(previous, arrivals.To)
	if max(previous, settings.Origin) < arrivals.From { // The late spans between them have been released.
		// Earlier late spans were due to expire at the time of the erasure.
		hasGap := previous < e.Time && arrivals.From > e.Time.Add(-settings.Window-settings.Lookback)
		search := model.LateSearch{UncheckedBefore: arrivals.From.Add(-settings.Window), HasGap: hasGap}
		r.addUpdate(model.ErasureProgress{Number: e.Number, Search: search})
	}
	// The command waits for e.Time.
	isCrossed := func(time model.Time) bool { return e.Search.CheckedTo < time && time <= next }
	isOld := next >= e.Time && next.Sub(e.Search.CheckedTo) >= settings.Lookback/commitsPerLookback
	if isCrossed(e.Time) || isCrossed(e.Search.End) || isOld {
		r.addUpdate(model.ErasureProgress{Number: e.Number, Search: model.LateSearch{CheckedTo: next}})
	}
	return next
}

// checkArrivals sends request to the owner of each partition, and adds the results to r.
func checkArrivals(ctx context.Context, r *round, request checkRequest) error {
	// A call for spans that have yet to arrive would only wait.
	if err := host.Sleep(ctx, request.Arrivals.To.Sub(r.View.GetTime())); err != nil {
		return err
	}
	request.Arrivals.From = min(max(request.Arrivals.From, assembly.GetLatePositionsFrom(r.current)), request.Arrivals.To)
	current, changed := r.View.WatchState()
	owned := map[model.NodeID][]model.Partition{}
	for partition, assignment := range current.Partitions {
		owned[assignment.Owner] = append(owned[assignment.Owner], model.Partition(partition))
	}
	if len(owned) == 0 {
		return errors.New("no partition has an owner")
	}
	owners := slices.Sorted(maps.Keys(owned))
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, owner := range owners {
		request, peer := request, current.GetPeer(owner)
		request.Partitions = owned[owner]
		calls.Go(func() error {
			updates, err := checkMethod.Call(ctx, r.Transport, peer, &request)
			for index := 0; err == nil && index < len(*updates); index++ {
				r.addUpdate((*updates)[index])
			}
			return err
		})
	}
	go func() { // A paused owner would use up the time before the release.
		defer cancel()
		isDown := func(owner model.NodeID) bool { return !current.IsLive(owner) }
		for notify.Wait(ctx, changed) == nil {
			if current, changed = r.View.WatchState(); slices.ContainsFunc(owners, isDown) {
				return
			}
		}
	}()
	return calls.Wait()
}
