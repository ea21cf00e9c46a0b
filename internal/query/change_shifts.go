package query

import (
	"cmp"
	"context"
	"encoding/binary"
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
	maxComparedRecords = 200_000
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

// durationComparison covers all duration bands of one flow, because a shift moves traces between them.
type durationComparison struct {
	current, baseline model.Histogram
	// shown is the record of the current range with the most traces.
	shown      registry.RecordKey
	shownCount uint64
}

// shift is a durationComparison in which percentile has changed by ratio.
type shift struct {
	*durationComparison
	percentile int
	ratio      float64
}

// listComparedBuckets returns the starts of the buckets from which the durations of times come.
func listComparedBuckets(summary *storeSummary, times model.TimeRange) (starts []model.Time) {
	recordCount := uint64(0)
	for _, start := range slices.Backward(slices.Sorted(maps.Keys(summary.buckets))) {
		totals := summary.buckets[start].Totals
		count := totals.CompleteCount + totals.IncompleteCount
		if times.Contains(start) && count > 0 && len(starts) < maxComparedBuckets && recordCount < maxComparedRecords {
			starts, recordCount = append(starts, start), recordCount+count
		}
	}
	return starts
}

// findShifts returns the selected page of the flows whose durations differ between two ranges, and their total
// number. Slower flows come first, and then those with more traces.
func (r *reader) findShifts(
	ctx context.Context, selection *changeSelection, current, baseline model.TimeRange,
) ([]api.ShiftedFlow, int, error) {
	both := model.TimeRange{From: min(current.From, baseline.From), To: max(current.To, baseline.To)}
	summary, err := r.readSummary(ctx, both)
	if err != nil {
		return nil, 0, err
	}
	comparisons, err := r.collectDurations(ctx, &selection.labels,
		listComparedBuckets(summary, current), listComparedBuckets(summary, baseline))
	if err != nil {
		return nil, 0, err
	}
	var shifts []shift
	for _, comparison := range comparisons {
		if found, isShifted := comparison.findShift(); isShifted {
			shifts = append(shifts, found)
		}
	}
	slices.SortFunc(shifts, func(left, right shift) int {
		return cmp.Or(cmp.Compare(right.ratio, 1)-cmp.Compare(left.ratio, 1),
			cmp.Compare(right.current.GetCount(), left.current.GetCount()), left.shown.Compare(right.shown))
	})
	page := takePrefix(skipPrefix(shifts, selection.offset), selection.limit)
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
	return shifted, len(shifts), err
}

// collectDurations returns the comparisons of the flows of current that match labels, by the hash of their structure.
func (r *reader) collectDurations(
	ctx context.Context, labels *shape.Filter, current, baseline []model.Time,
) (map[uint64]*durationComparison, error) {
	const binMemory = 32
	if len(current) == 0 || len(baseline) == 0 {
		return map[uint64]*durationComparison{}, nil
	}
	comparisons := map[uint64]*durationComparison{}
	var hasher shape.Hasher
	addRecord := func(record *registry.Record, isCurrent bool) error {
		flow, err := r.decoder.Decode(record.Shape)
		if err != nil {
			return err
		}
		key := hasher.HashStructure(flow)
		if flow.IsTruncated() {
			// The traces of one flow can be cut differently, and those of several flows equally.
			key = binary.LittleEndian.Uint64(record.Key.Fingerprint[:])
		}
		comparison := comparisons[key]
		switch {
		case isCurrent:
			comparison = cmp.Or(comparison, new(durationComparison))
			comparison.current.Merge(record.Counts.Durations)
			if comparisons[key] = comparison; record.Counts.TraceCount > comparison.shownCount {
				comparison.shown, comparison.shownCount = record.Key, record.Counts.TraceCount
			}
		case comparison != nil:
			comparison.baseline.Merge(record.Counts.Durations)
		default:
			return nil
		}
		return r.retainMemory(ctx, entryMemory+binMemory*len(record.Counts.Durations))
	}
	selected := &selection{labels: *labels, minCount: minComparedCount, maxCount: math.MaxInt}
	for index, start := range slices.Concat(current, baseline) {
		err := r.scanMatches(ctx, registry.RecordQuery{Bucket: start}, selected, func(record *registry.Record) error {
			if !record.IsAnnounced() {
				return nil
			}
			return addRecord(record, index < len(current))
		})
		if err != nil {
			return nil, err
		}
	}
	return comparisons, nil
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
