package erasuresearch

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/recovery"
)

// searchPendingPeriods checks the late spans that are too old for logSearch and are not uploaded yet. Reads match them,
// so the result must be recorded in case the archive misses their periods. There are none unless uploads are delayed.
func searchPendingPeriods(ctx context.Context, r *round) error {
	current, settings := r.current, &r.current.Settings
	if !current.Archive.IsEnabled() {
		return nil
	}
	end := min(current.GetLookbackStart().Add(settings.Window), r.set.GetLatestFilterTime(),
		settings.GetCheckpointInterval(current.Reported).From)
	var checks errgroup.Group
	checks.SetLimit(concurrentWindowCount)
	for from := max(current.Archive.Cursor, settings.Origin); from < end; from = current.GetArchivePeriod(from).To {
		arrivals := model.TimeRange{From: from, To: min(current.GetArchivePeriod(from).To, end)}
		for partition := range settings.PartitionCount {
			checks.Go(func() (err error) {
				isPending := func() bool { return r.View.GetState().Archive.GetWatermark() < arrivals.To }
				if isPending() {
					err = checkPendingArrivals(ctx, r, model.Partition(partition), arrivals)
				}
				if !isPending() {
					return nil // The nodes may have released arrivals.
				}
				return err
			})
		}
	}
	return checks.Wait()
}

func checkPendingArrivals(ctx context.Context, r *round, partition model.Partition, arrivals model.TimeRange) error {
	records, err := r.Assembly.CopyRecords(ctx, partition, arrivals, nil)
	if err != nil {
		return err
	}
	byWindow := map[model.TraceKey]assembly.LateSpans{}
	for _, encoded := range records.IterateRecords {
		if _, late := encoded.Decode(&r.current.Settings, arrivals); len(late) > 0 && !r.set.SelectsWindow(late[0].Window) {
			byWindow[late[0].Window] = append(byWindow[late[0].Window], late[0])
		}
	}
	bufferpool.Put(records)
	for _, window := range slices.SortedFunc(maps.Keys(byWindow), model.TraceKey.Compare) {
		found, err := r.findErasure(ctx, func(ctx context.Context, request *query.Request, set *erasure.Set) (bool, error) {
			return recovery.MatchLateRecords(ctx, request, set, byWindow[window])
		})
		if err != nil {
			return err
		}
		if found != nil {
			r.addWindow(found, window, r.getFreeCount(model.MaxErasedWindowCount+model.ReservedWindowCount), true)
		}
	}
	return nil
}
