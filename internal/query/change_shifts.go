package query

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/shape"
	"flowdedup/internal/store/registry"
)

const (
	// The durations of each range come from its newest buckets with flows: maxComparedBuckets of them, or as many as
	// it takes to reach maxComparedRecords.
	maxComparedBuckets = 3
	maxComparedRecords = 20_000
	// minComparedCount is the number of traces below which a record is ignored. It spares most records of a large
	// bucket, which could not show a shift.
	minComparedCount = 3

	// A percentile has shifted if its estimates differ by minShiftRatio and minShift, and its confidence intervals of
	// confidenceDeviations standard deviations by minCertainRatio.
	minShiftRatio        = 1.5
	minShift             = time.Millisecond
	confidenceDeviations = 3
	minCertainRatio      = 1.2
)

// shift is a durationComparison in which percentile has changed by ratio.
type shift struct {
	*durationComparison
	percentile int
	ratio      float64
}

// listComparedBuckets returns the starts of the buckets from which the durations of times come, and the number of
// their records.
func listComparedBuckets(summary *storeSummary, times model.TimeRange) (starts []model.Time, recordCount int) {
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(summary.buckets))) {
		totals := summary.buckets[start].Totals
		count := int(totals.CompleteCount + totals.IncompleteCount)
		if times.Contains(start) && count > 0 && len(starts) < maxComparedBuckets && recordCount < maxComparedRecords {
			starts, recordCount = append(starts, start), recordCount+count
		}
	}
	return starts, recordCount
}

// findShifts returns the selected page of the flows whose durations differ between two ranges, and their total
// number.
func (r *reader) findShifts(
	ctx context.Context, selection *changeSelection, current, baseline model.TimeRange,
) ([]api.ShiftedFlow, int, error) {
	both := model.TimeRange{From: min(current.From, baseline.From), To: max(current.To, baseline.To)}
	summary, err := r.readSummary(ctx, both)
	if err != nil {
		return nil, 0, err
	}
	currentStarts, recordCount := listComparedBuckets(summary, current)
	baselineStarts, _ := listComparedBuckets(summary, baseline)
	if len(currentStarts) == 0 || len(baselineStarts) == 0 {
		return []api.ShiftedFlow{}, 0, nil
	}
	defer r.freeMemory(collectedUnitSize)
	if err := r.retainMemory(ctx, collectedUnitSize); err != nil {
		return nil, 0, err
	}
	// The scans read several shards at a time only with the spare memory that this leaves.
	spareUnits := min(recordCount*typicalComparisonSize/collectedUnitSize, maxSpareUnits)
	spareSize := collectedUnitSize * r.account.ReserveSpare(collectedUnitSize, spareUnits)
	defer r.account.Release(int64(spareSize))
	scanBuckets := r.newDurationScan(ctx, &selection.labels, currentStarts, baselineStarts)
	shifts := topList[shift]{limit: selection.offset + selection.limit, compare: compareShifts}
	err = visitComparisons(collectedUnitSize+spareSize, scanBuckets, func(comparison *durationComparison) error {
		found, isShifted := comparison.findShift()
		if !isShifted {
			return nil
		}
		oldLength := len(shifts.items)
		err := shifts.addItem(ctx, &r.requestMemory, found)
		return cmp.Or(err, r.retainMemory(ctx, (len(shifts.items)-oldLength)*recordMemory))
	})
	if err != nil {
		return nil, 0, err
	}
	page := skipPrefix(shifts.listItems(), selection.offset)
	keys := make([]registry.RecordKey, len(page))
	for index, found := range page {
		keys[index] = found.shown
	}
	flows, err := r.describeKeys(ctx, keys)
	shifted := make([]api.ShiftedFlow, len(flows))
	for index, flow := range flows {
		shifted[index] = api.ShiftedFlow{
			Flow: flow, Percentile: page[index].percentile, Ratio: math.Round(page[index].ratio*1000) / 1000,
			Duration:         convertHistogram(page[index].current, math.MaxInt64),
			BaselineDuration: convertHistogram(page[index].baseline, math.MaxInt64),
		}
	}
	return shifted, shifts.count, err
}

// newDurationScan returns the scan of visitComparisons for the buckets of two ranges.
func (r *reader) newDurationScan(
	ctx context.Context, labels *shape.Filter, currentStarts, baselineStarts []model.Time,
) func(*durationCollector) error {
	starts := slices.Concat(currentStarts, baselineStarts)
	hasBands := slices.ContainsFunc(starts, func(start model.Time) bool {
		return len(r.state.Identity.GetRules(start).DurationThresholds) > 0
	})
	aliases := bandAliases{}
	return func(collector *durationCollector) error {
		for index := 0; index < len(starts); index++ {
			unaliased, err := r.collectDurations(
				ctx, collector, labels, aliases, starts[index], index < len(currentStarts), hasBands)
			for _, key := range unaliased {
				if _, hasAlias := aliases[key.Fingerprint]; !hasAlias && err == nil {
					err = r.addBandAliases(ctx, aliases, key)
				}
			}
			if err != nil {
				return err
			}
			if len(unaliased) > 0 { // The new aliases can apply to any record so far.
				clear(collector.comparisons)
				collector.size, index = 0, -1
			}
		}
		return nil
	}
}

// compareShifts puts slower flows first, and then those with more traces.
func compareShifts(left, right shift) int {
	return cmp.Or(cmp.Compare(right.ratio, 1)-cmp.Compare(left.ratio, 1),
		cmp.Compare(right.shownCount, left.shownCount), left.shown.Compare(right.shown))
}

// findShift tests the median, and then the 90th percentile.
func (c *durationComparison) findShift() (found shift, isShifted bool) {
	for _, percentile := range [...]int{50, 90} {
		current, isKnown := estimatePercentile(c.current, percentile)
		baseline, isBaselineKnown := estimatePercentile(c.baseline, percentile)
		if isKnown && isBaselineKnown && (current.exceeds(baseline) || baseline.exceeds(current)) {
			return shift{c, percentile, float64(current.value) / float64(baseline.value)}, true
		}
	}
	return shift{}, false
}

// percentileEstimate has the confidence interval [low, high] for a percentile of the population.
type percentileEstimate struct{ low, value, high time.Duration }

// estimatePercentile assumes no distribution: the number of samples below a percentile is binomial. isKnown is false if
// histogram has too few samples to bound the percentile.
func estimatePercentile(histogram model.Histogram, percentile int) (estimate percentileEstimate, isKnown bool) {
	count, quantile := float64(histogram.GetCount()), float64(percentile)/100
	margin := confidenceDeviations * math.Sqrt(count*quantile*(1-quantile))
	lowRank, highRank := math.Floor(count*quantile-margin), math.Ceil(count*quantile+margin)+1
	if lowRank < 1 || highRank > count {
		return estimate, false
	}
	estimate.low, _ = histogram.GetRankBounds(uint64(lowRank))
	_, estimate.high = histogram.GetRankBounds(uint64(highRank))
	from, to := getQuantileBounds(histogram, quantile)
	estimate.value = from + (to-from)/2
	return estimate, true
}

func (e percentileEstimate) exceeds(other percentileEstimate) bool {
	return e.value-other.value >= minShift && float64(e.value) >= minShiftRatio*float64(other.value) &&
		float64(e.low) >= minCertainRatio*float64(other.high)
}
