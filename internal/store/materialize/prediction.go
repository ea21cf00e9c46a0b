package materialize

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/model"
)

const (
	// These limit the links that one prediction reads, by the limit of a plan. Each takes about 100 bytes.
	sampledLinksPerWeight = 6
	maxSampledLinks       = 256 << 10
	// maxPredictedIDs limits the traces that one prediction looks up.
	maxPredictedIDs = maxBatchLinks / 4
	// maxSampledRanges limits the time ranges of one prediction, each of which takes a call to every partition.
	maxSampledRanges     = 64
	maxConcurrentSamples = 8
	// A prediction takes about as long as minPredictionCost lookups, and one more for each of the other two counts.
	minPredictionCost   = 16
	partitionsPerLookup = 16
	linksPerLookup      = 2048
)

// predictor guesses the traces that a deep traversal will reach. Each level of a chain is at another partition, so
// following it takes a round trip, whereas all links of a time range can be read in one. A guess only fills the
// lookupCache, so a wrong one changes no group.
type predictor struct {
	// radius selects the links that arrived around the starts of the traversal's next traces.
	radius time.Duration
	// linkCount is the size of the last sample, and rangeCount the number of its time ranges.
	linkCount, rangeCount int
}

// getPredictionCost returns the number of sequential lookups after which a traversal makes a prediction. Useless
// predictions then at most double its duration.
func (l *linkWorker) getPredictionCost() int {
	queryCount := max(l.predictor.rangeCount, 1) * l.settings.PartitionCount
	return minPredictionCost + queryCount/partitionsPerLookup + l.predictor.linkCount/linksPerLookup
}

// prefetchLevels fills the cache with the traces that are likely to follow next. A level takes a round trip if any of
// its traces misses the cache, so one prediction covers them all, however far apart they opened.
func (t *traversal) prefetchLevels(ctx context.Context, previous, next *level) error {
	t.predictor.radius = cmp.Or(t.predictor.radius, t.settings.Window)
	reach := t.getReach(next)
	var ranges []model.TimeRange
	for _, n := range next.nodes {
		start, radius := n.trace.Start, t.predictor.radius
		arrivals, isAvailable := t.clampRange(model.TimeRange{
			From: max(start.Add(-radius), reach.From), To: min(start.Add(radius), t.getReadTo()),
		})
		if isAvailable {
			ranges = append(ranges, arrivals)
		}
	}
	if ranges = mergeRanges(ranges); len(ranges) == 0 {
		return nil
	}
	ends, err := t.sampleLinks(ctx, ranges[:min(len(ranges), maxSampledRanges)])
	if err != nil {
		return err
	}
	return t.cachePrediction(ctx, t.searchSample(ends, previous.nodes, next.nodes), reach)
}

// mergeRanges returns the union of ranges, which it overwrites, as disjoint ranges in ascending order.
func mergeRanges(ranges []model.TimeRange) []model.TimeRange {
	slices.SortFunc(ranges, func(a, b model.TimeRange) int { return cmp.Compare(a.From, b.From) })
	merged := ranges[:0]
	for _, current := range ranges {
		if last := len(merged) - 1; last >= 0 && current.From <= merged[last].To {
			merged[last].To = max(merged[last].To, current.To)
		} else {
			merged = append(merged, current)
		}
	}
	return merged
}

// sampleLinks is Index.SampleLinks for disjoint ranges, which share the limit by their duration. It adapts the
// predictor's radius to the fullest of them, because a range that exceeds its limit loses its latest links.
func (t *traversal) sampleLinks(ctx context.Context, ranges []model.TimeRange) ([]model.TraceID, error) {
	var duration model.Time
	for _, arrivals := range ranges {
		duration += arrivals.To - arrivals.From
	}
	totalLimit := min(sampledLinksPerWeight*t.planLimit, maxSampledLinks)
	samples, fillRatios := make([][]model.TraceID, len(ranges)), make([]float64, len(ranges))
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentSamples)
	for index, arrivals := range ranges {
		limit := max(totalLimit*int(arrivals.To-arrivals.From)/int(duration), t.settings.PartitionCount)
		lookups.Go(func() (err error) {
			samples[index], err = t.config.Index.SampleLinks(ctx, arrivals, limit)
			fillRatios[index] = float64(len(samples[index])/2) / float64(limit)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	p, ends := &t.predictor, slices.Concat(samples...)
	p.linkCount, p.rangeCount = len(ends)/2, len(ranges)
	switch fillRatio := slices.Max(fillRatios); {
	case fillRatio < 1.0/2:
		p.radius = min(2*p.radius, t.settings.Window+t.settings.Lookback)
	case fillRatio > 7.0/8:
		p.radius = max(p.radius/4, time.Millisecond)
	}
	return ends, nil
}

// searchSample returns the IDs that are nearest to frontier in the graph of a result of Index.SampleLinks, on paths
// that avoid visited.
func (t *traversal) searchSample(ends []model.TraceID, visited, frontier []*node) []model.TraceID {
	// The positions of an ID in ends, plus one, form a linked list that starts in heads and continues in previous.
	heads, previous := make(map[model.TraceID]int32, len(ends)/2), make([]int32, len(ends))
	for index, id := range ends {
		previous[index], heads[id] = heads[id], int32(index+1)
	}
	var found []model.TraceID
	var queue []int32
	enqueueID := func(id model.TraceID) {
		found, queue = append(found, id), append(queue, heads[id])
		delete(heads, id)
	}
	for _, n := range frontier {
		enqueueID(n.trace.ID)
	}
	for _, n := range visited {
		delete(heads, n.trace.ID)
	}
	for index := 0; index < len(queue); index++ { //nolint:intrange // The loop extends queue.
		for position := queue[index]; position > 0; position = previous[position-1] {
			if len(found) >= maxPredictedIDs || isGroupFull(len(found), t.limits) {
				return found
			}
			if other := ends[(position-1)^1]; heads[other] > 0 {
				enqueueID(other)
			}
		}
	}
	return found
}
