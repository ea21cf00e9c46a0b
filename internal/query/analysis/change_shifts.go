package analysis

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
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

// listComparedBuckets returns the starts of the buckets from which the durations of times come.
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

// findShifts returns the selected page of the flows whose durations differ between two ranges, and their total
// number.
func (r *reader) findShifts(
	ctx context.Context, selection *changeSelection, current, baseline model.TimeRange,
) ([]api.ShiftedFlow, int, error) {
	both := model.TimeRange{From: min(current.From, baseline.From), To: max(current.To, baseline.To)}
	summary, err := r.ReadSummary(ctx, both)
	if err != nil {
		return nil, 0, err
	}
	currentStarts, baselineStarts := listComparedBuckets(summary, current), listComparedBuckets(summary, baseline)
	if len(currentStarts) == 0 || len(baselineStarts) == 0 {
		return []api.ShiftedFlow{}, 0, nil
	}
	collector := &durationCollector{starts: slices.Concat(currentStarts, baselineStarts), currentCount: len(currentStarts)}
	if err := r.fillCollector(ctx, collector, &selection.labels); err != nil {
		return nil, 0, err
	}
	shifts := &query.TopList[shift]{Limit: selection.offset + selection.limit, Compare: compareShifts}
	if err := r.addShifts(ctx, shifts, collector); err != nil {
		return nil, 0, err
	}
	page := skipPrefix(shifts.ListItems(), selection.offset)
	keys := make([]registry.RecordKey, len(page))
	for index, found := range page {
		keys[index] = found.shown
	}
	flows, err := r.DescribeKeys(ctx, keys)
	shifted := make([]api.ShiftedFlow, len(flows))
	for index, flow := range flows {
		shifted[index] = api.ShiftedFlow{
			Flow: flow, Percentile: page[index].percentile, Ratio: math.Round(page[index].ratio*1000) / 1000,
			Duration:         records.ConvertHistogram(page[index].current, math.MaxInt64),
			BaselineDuration: records.ConvertHistogram(page[index].baseline, math.MaxInt64),
		}
	}
	return shifted, shifts.Count, err
}

// fillCollector scans each bucket of collector.
func (r *reader) fillCollector(ctx context.Context, collector *durationCollector, labels *shape.Filter) error {
	hasBands := slices.ContainsFunc(collector.starts, func(start model.Time) bool {
		return len(r.State.Identity.GetRules(start).DurationThresholds) > 0
	})
	aliases := records.BandAliases{}
	for index := 0; index < len(collector.starts); index++ {
		unaliased, err := r.collectDurations(ctx, collector, labels, aliases, index, hasBands)
		for _, key := range unaliased {
			if _, hasAlias := aliases[key.Fingerprint]; !hasAlias && err == nil {
				err = r.AddBandAliases(ctx, aliases, key)
			}
		}
		if err != nil {
			return err
		}
		if len(unaliased) > 0 { // The new aliases can apply to any record so far.
			collector.entries, index = collector.entries[:0], -1
		}
	}
	return nil
}

// addShifts adds the flows of collector that have shifted to shifts.
func (r *reader) addShifts(ctx context.Context, shifts *query.TopList[shift], collector *durationCollector) error {
	defer r.FreeMemory(query.PageMemory)
	if err := r.RetainMemory(ctx, query.PageMemory); err != nil {
		return err
	}
	readCounts := func(keys []registry.RecordKey) ([]*registry.Record, error) {
		defer r.RecordProgress()
		r.Gate.YieldToRequests()
		return r.LookUpRecords(ctx, keys, registry.CountsOnly)
	}
	return collector.visitComparisons(readCounts, func(comparison *durationComparison) error {
		found, isShifted := comparison.findShift()
		if !isShifted {
			return nil
		}
		oldLength := len(shifts.Items)
		err := shifts.AddItem(ctx, &r.RequestMemory, found)
		return cmp.Or(err, r.RetainMemory(ctx, (len(shifts.Items)-oldLength)*query.RecordMemory))
	})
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

// getRankInterval returns the ranks among sampleCount samples that bound a quantile of the population. It assumes no
// distribution: the number of samples below a quantile is binomial. isKnown is false if there are too few samples.
func getRankInterval(sampleCount uint64, quantile float64) (low, high uint64, isKnown bool) {
	count := float64(sampleCount)
	margin := confidenceDeviations * math.Sqrt(count*quantile*(1-quantile))
	lowRank, highRank := math.Floor(count*quantile-margin), math.Ceil(count*quantile+margin)+1
	if lowRank < 1 || highRank > count {
		return 0, 0, false
	}
	return uint64(lowRank), uint64(highRank), true
}

// estimatePercentile returns false if histogram has too few samples to bound the percentile.
func estimatePercentile(histogram model.Histogram, percentile int) (estimate percentileEstimate, isKnown bool) {
	quantile := float64(percentile) / 100
	lowRank, highRank, isKnown := getRankInterval(histogram.GetCount(), quantile)
	if !isKnown {
		return estimate, false
	}
	estimate.low, _ = histogram.GetRankBounds(lowRank)
	_, estimate.high = histogram.GetRankBounds(highRank)
	from, to := records.GetQuantileBounds(histogram, quantile)
	estimate.value = from + (to-from)/2
	return estimate, true
}

func (e percentileEstimate) exceeds(other percentileEstimate) bool {
	return e.value-other.value >= minShift && float64(e.value) >= minShiftRatio*float64(other.value) &&
		float64(e.low) >= minCertainRatio*float64(other.high)
}
