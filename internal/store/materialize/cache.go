package materialize

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
)

// lookupCache holds the windows and the first page of incoming links of the trace IDs that a link worker has met
// since its cursor moved. It can also have some from before the requested reach, which admitNeighbors rejects.
type lookupCache struct {
	// from is the time from which every value is complete.
	from       model.Time
	windows    windowTable
	incoming   map[model.TraceID]assembly.LinkPage
	entryCount int
	// predictedCount is the part of entryCount that the last prediction added.
	predictedCount int
	// missCount counts the calls of lookupNeighbors that took a round trip.
	missCount int
}

// lookupNeighbors is lookupWindows for traces whose links will probably be followed. It reads their incoming links in
// the same round trip. The result is valid until the next call.
func (l *linkWorker) lookupNeighbors(
	ctx context.Context, ids []model.TraceID, reach model.TimeRange,
) (windowTable, error) {
	c := &l.cache
	l.prepareCache(ids, reach)
	missing := slices.DeleteFunc(slices.Clone(ids), c.hasID)
	arrivals, isAvailable := l.clampRange(model.TimeRange{From: reach.From, To: l.getReadTo()})
	if len(missing) == 0 || !isAvailable {
		return c.windows, nil
	}
	slices.SortFunc(missing, model.TraceID.Compare)
	missing = slices.Compact(missing)
	queries := make([]assembly.LinkQuery, len(missing))
	for index, id := range missing {
		queries[index].Target = id
	}
	var lookups errgroup.Group
	var table windowTable
	lookups.Go(func() (err error) { table, err = l.lookupWindows(ctx, missing, reach); return err })
	pages := l.requestIncomingLinks(ctx, &lookups, queries, arrivals)
	if err := lookups.Wait(); err != nil {
		return nil, err
	}
	for index, id := range missing {
		c.windows[id], c.incoming[id] = table[id], pages[index]
		c.entryCount += 1 + len(pages[index].Links)
		for _, found := range table[id] {
			c.entryCount += len(found.LinkTargets)
		}
	}
	c.missCount++
	return c.windows, nil
}

// prepareCache empties the cache if it does not cover reach, or if it is full and lacks one of ids.
func (l *linkWorker) prepareCache(ids []model.TraceID, reach model.TimeRange) {
	// A member with one link has a weight of 2 in a plan, and 3 entries.
	c := &l.cache
	isFull := c.entryCount-c.predictedCount >= l.getPlanLimit()*3/2
	isMissing := func(id model.TraceID) bool { return !c.hasID(id) }
	if c.windows == nil || reach.From < c.from || isFull && slices.ContainsFunc(ids, isMissing) {
		*c = lookupCache{windows: windowTable{}, incoming: map[model.TraceID]assembly.LinkPage{}, missCount: c.missCount}
	}
	c.from = reach.From
}

// cachePrediction adds ids to the cache. They can fill it by themselves, and a single miss would then evict them. So
// they count towards its limit only from the next prediction on.
func (l *linkWorker) cachePrediction(ctx context.Context, ids []model.TraceID, reach model.TimeRange) error {
	l.cache.predictedCount = 0
	l.prepareCache(ids, reach)
	previousCount := l.cache.entryCount
	_, err := l.lookupNeighbors(ctx, ids, reach)
	l.cache.predictedCount = l.cache.entryCount - previousCount
	return err
}

func (c *lookupCache) hasID(id model.TraceID) bool {
	_, isCached := c.windows[id]
	return isCached
}

// listLinkedIDs returns up to limit cached sources of the links to id, and as many targets of each of its windows.
func (c *lookupCache) listLinkedIDs(id model.TraceID, limit int) (ids []model.TraceID) {
	incoming := c.incoming[id].Links
	for _, link := range incoming[:min(len(incoming), limit)] {
		ids = append(ids, link.Source)
	}
	for _, found := range c.windows[id] {
		ids = append(ids, found.LinkTargets[:min(len(found.LinkTargets), limit)]...)
	}
	return ids
}

// requestIncomingLinks returns a page for each of queries, which is valid once lookups has succeeded. Those that it
// must read have about getEdgeLimit links in all.
func (l *linkWorker) requestIncomingLinks(
	ctx context.Context, lookups *errgroup.Group, queries []assembly.LinkQuery, arrivals model.TimeRange,
) []assembly.LinkPage {
	pages := make([]assembly.LinkPage, len(queries))
	var missing []assembly.LinkQuery
	var indexes []int
	for index, query := range queries {
		page, isCached := l.cache.incoming[query.Target]
		if isCached && query.Next == (assembly.Continuation{}) && arrivals.From == l.cache.from {
			pages[index] = page
		} else {
			missing, indexes = append(missing, query), append(indexes, index)
		}
	}
	if len(missing) > 0 {
		lookups.Go(func() error {
			results, err := l.config.Index.ListIncomingLinks(ctx, missing, arrivals, l.getEdgeLimit()/len(missing)+1)
			for offset, page := range results {
				pages[indexes[offset]] = page
			}
			return err
		})
	}
	return pages
}
