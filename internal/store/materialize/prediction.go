package materialize

import (
	"context"
	"time"

	"flowdedup/internal/platform/model"
)

const (
	// These limit the links that one prediction reads, by the limit of a plan. Each takes about 100 bytes.
	sampledLinksPerWeight = 6
	maxSampledLinks       = 256 << 10
	// A prediction takes about as long as minPredictionCost lookups, and one more for each of the other two counts.
	minPredictionCost   = 16
	partitionsPerLookup = 16
	linksPerLookup      = 2048
)

// predictor guesses the traces that a deep traversal will reach. Each level of a chain is at another partition, so
// following it takes a round trip, whereas all links of a time range can be read in one. A guess only fills the
// lookupCache, so a wrong one changes no group.
type predictor struct {
	// radius selects the links that arrived around the start of the traversal's next trace.
	radius time.Duration
	// linkCount is the size of the last sample.
	linkCount int
}

// getPredictionCost returns the number of sequential lookups after which a traversal makes a prediction. Useless
// predictions then at most double its duration.
func (l *linkWorker) getPredictionCost() int {
	return minPredictionCost + l.settings.PartitionCount/partitionsPerLookup + l.predictor.linkCount/linksPerLookup
}

// prefetchLevels fills the cache with the traces that are likely to follow next.
func (t *traversal) prefetchLevels(ctx context.Context, next *level) error {
	p, reach, start := &t.predictor, t.getReach(next), next.nodes[0].trace.Start
	sampleLimit := min(sampledLinksPerWeight*t.planLimit, maxSampledLinks)
	switch {
	case p.radius == 0:
		p.radius = t.settings.Window
	case p.linkCount < sampleLimit/2:
		p.radius = min(2*p.radius, t.settings.Window+t.settings.Lookback)
	case p.linkCount > sampleLimit*7/8:
		p.radius = max(p.radius/4, time.Millisecond)
	}
	arrivals, isAvailable := t.clampRange(model.TimeRange{
		From: max(start.Add(-p.radius), reach.From), To: min(start.Add(p.radius), t.getReadTo()),
	})
	if !isAvailable {
		return nil
	}
	ends, err := t.config.Index.SampleLinks(ctx, arrivals, sampleLimit)
	if err != nil {
		return err
	}
	p.linkCount = len(ends) / 2
	_, err = t.lookupNeighbors(ctx, t.searchSample(ends, next), reach)
	return err
}

// searchSample returns the uncached IDs that are nearest to next in the graph of a result of Index.SampleLinks.
func (t *traversal) searchSample(ends []model.TraceID, next *level) []model.TraceID {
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
	for _, n := range next.nodes {
		enqueueID(n.trace.ID)
	}
	for index := 0; index < len(queue); index++ { //nolint:intrange // The loop extends queue.
		for position := queue[index]; position > 0; position = previous[position-1] {
			if len(found) >= maxBatchLinks || isGroupFull(len(found), t.limits) {
				return found
			}
			if other := ends[(position-1)^1]; heads[other] > 0 && !t.cache.hasID(other) {
				enqueueID(other)
			}
		}
	}
	return found
}
