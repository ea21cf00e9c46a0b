package analysis

import (
	"context"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

const (
	// The durations and failures of each range come from its newest buckets with flows: maxComparedBuckets of them, or as
	// many as it takes to reach maxComparedRecords.
	maxComparedBuckets = 3
	maxComparedRecords = 20_000
	// trendsMemory is the least that findTrends needs.
	trendsMemory = 3 * query.PageMemory
)

// listComparedBuckets returns the starts of the buckets from which the figures of times come.
func listComparedBuckets(summary *records.StoreSummary, times model.TimeRange) (starts []model.Time) {
	recordCount := 0
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(summary.Buckets))) {
		totals := summary.Buckets[start].Totals
		count := int(totals.CompleteCount + totals.IncompleteCount)
		if times.Contains(start) && count > 0 && len(starts) < maxComparedBuckets && recordCount < maxComparedRecords {
			starts, recordCount = append(starts, start), recordCount+count
		}
	}
	return starts
}

// findTrends sets the shifts and the surges of changes.
func (r *reader) findTrends(
	ctx context.Context, changes *api.Changes, selection *changeSelection, ranges comparedRanges,
) error {
	current, baseline := ranges.current, ranges.baseline
	both := model.TimeRange{From: min(current.From, baseline.From), To: max(current.To, baseline.To)}
	summary, err := r.ReadSummary(ctx, both)
	if err != nil {
		return err
	}
	buckets := registry.ComparedBuckets{
		Current: listComparedBuckets(summary, current), Baseline: listComparedBuckets(summary, baseline),
		KnownBefore: baseline.To,
	}
	if len(buckets.Current) == 0 || len(buckets.Baseline) == 0 {
		return nil
	}
	key := []any{"trends", buckets, selection.labels.Service, selection.offset, selection.limit}
	found, err := records.ComputeIfChanged(ctx, &r.Reader, both, key, func() (trendPages, error) {
		return r.compareBuckets(ctx, buckets, selection)
	})
	if err != nil {
		return err
	}
	changes.ShiftedCount, changes.SurgeCount = found.ShiftCount, found.SurgeCount
	changes.Shifted, err = r.describeShifts(ctx, found.Shifts)
	if err != nil {
		return err
	}
	changes.Surges, err = r.describeSurges(ctx, found.Surges)
	return err
}

// trendPages has the selected page and the whole length of both lists.
type trendPages struct {
	Shifts                 []shift
	Surges                 []surge
	ShiftCount, SurgeCount int
}

func (r *reader) compareBuckets(
	ctx context.Context, buckets registry.ComparedBuckets, selection *changeSelection,
) (found trendPages, err error) {
	// The filter has buffers, and the other lists of changes use it concurrently.
	own := &changeSelection{
		labels: shape.Filter{Service: selection.labels.Service}, offset: selection.offset, limit: selection.limit,
	}
	shifts, surges := r.newShiftList(own), &surgeList{reader: r, changeSelection: own}
	hasComparisons := r.State.AllowsFormat(model.FormatVersion6)
	buckets.OmitsShifts = !hasComparisons || r.hasBands(slices.Concat(buckets.Current, buckets.Baseline))
	if buckets.OmitsShifts {
		err = r.scanDurations(ctx, buckets, &own.labels, func(flow *registry.FlowDurations) error {
			return shifts.addFlow(ctx, flow)
		})
	}
	if err == nil && hasComparisons {
		err = r.scanComparisons(ctx, buckets, shifts, surges)
	}
	if err != nil {
		return found, err
	}
	found.Shifts, found.ShiftCount = skipPrefix(shifts.top.ListItems(), own.offset), shifts.top.Count
	found.Surges, found.SurgeCount, err = surges.selectPage(ctx)
	return found, err
}

func (r *reader) scanComparisons(
	ctx context.Context, buckets registry.ComparedBuckets, shifts *shiftList, surges *surgeList,
) error {
	source := func(ctx context.Context, shard model.Shard, emit func([]*registry.ComparisonPage) error) error {
		return r.Registry.VisitComparisons(ctx, shard, buckets, func(page *registry.ComparisonPage) error {
			return emit([]*registry.ComparisonPage{page})
		})
	}
	return query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, func(page *registry.ComparisonPage) error {
		if err := surges.addPage(ctx, page); err != nil {
			return err
		}
		getKey := func(flow *registry.FlowDurations) registry.RecordKey { return flow.Shown.Key }
		return visitMatches(ctx, r, &shifts.labels, page.Shifted, getKey, func(flow *registry.FlowDurations) error {
			return shifts.addFlow(ctx, new(*flow)) // The copy does not keep the page in memory.
		})
	})
}

// visitMatches passes those of items whose records match labels to visit.
func visitMatches[Item any](
	ctx context.Context, r *reader, labels *shape.Filter, items []Item, getKey func(*Item) registry.RecordKey,
	visit func(*Item) error,
) error {
	if labels.IsEmpty() {
		for index := range items {
			if err := visit(&items[index]); err != nil {
				return err
			}
		}
		return nil
	}
	keys := make([]registry.RecordKey, len(items))
	for index := range items {
		keys[index] = getKey(&items[index])
	}
	return r.VisitKeys(ctx, keys, registry.WithoutCounts, func(record *registry.Record) error {
		item := &items[0]
		items = items[1:]
		if isMatch, err := r.MatchLabels(ctx, labels, record.Key, record.Shape); !isMatch {
			return err
		}
		return visit(item)
	})
}
