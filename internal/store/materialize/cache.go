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
	traces     map[model.TraceID]*cachedTrace
	entryCount int
	// predictedCount is the part of entryCount that the last prediction added.
	predictedCount int
	// missCount counts the calls of lookupNeighbors that took a round trip.
	missCount int
}

// cachedTrace has the windows of a trace ID, in ascending order of start, and the first page of the links to it.
type cachedTrace struct {
	windows  []assembly.Window
	incoming assembly.LinkPage
}

// lookupNeighbors returns the entry of each of ids, whose links will probably be followed. It reads their windows and
// their incoming links in one round trip. An entry is empty if reach has been released.
func (l *linkWorker) lookupNeighbors(
	ctx context.Context, ids []model.TraceID, reach model.TimeRange,
) ([]*cachedTrace, error) {
	c := &l.cache
	l.prepareCache(ids, reach)
	results := make([]*cachedTrace, len(ids))
	var missing []model.TraceID
	var added []*cachedTrace
	var unused []cachedTrace
	for index, id := range ids {
		if results[index] = c.traces[id]; results[index] != nil {
			continue
		}
		if len(unused) == 0 {
			unused = make([]cachedTrace, min(len(ids)-index, len(missing)+1))
		}
		results[index], c.traces[id], unused = &unused[0], &unused[0], unused[1:]
		missing, added = append(missing, id), append(added, results[index])
	}
	if len(missing) == 0 {
		return results, nil
	}
	err := l.fillEntries(ctx, missing, added, reach)
	if err != nil {
		*c = lookupCache{missCount: c.missCount}
	}
	return results, err
}

// fillEntries reads the entry of each of ids, which are distinct.
func (l *linkWorker) fillEntries(
	ctx context.Context, ids []model.TraceID, entries []*cachedTrace, reach model.TimeRange,
) error {
	var lookups errgroup.Group
	var windows [][]assembly.Window
	var pages []assembly.LinkPage
	if starts, isAvailable := l.clampRange(reach); isAvailable {
		lookups.Go(func() (err error) { windows, err = l.config.Index.LookupWindows(ctx, ids, starts); return err })
	}
	if arrivals, isAvailable := l.clampRange(model.TimeRange{From: reach.From, To: l.getReadTo()}); isAvailable {
		queries := make([]assembly.LinkQuery, len(ids))
		for index, id := range ids {
			queries[index].Target = id
		}
		lookups.Go(func() (err error) { pages, err = l.listIncomingLinks(ctx, queries, arrivals); return err })
	}
	if err := lookups.Wait(); err != nil {
		return err
	}
	c := &l.cache
	c.entryCount, c.missCount = c.entryCount+len(ids), c.missCount+1
	for index, page := range pages {
		entries[index].incoming, c.entryCount = page, c.entryCount+len(page.Links)
	}
	for index, found := range windows {
		entries[index].windows = found
		for position := range found {
			c.entryCount += len(found[position].LinkTargets)
		}
	}
	return nil
}

// listIncomingLinks returns a page for each of queries, with about getEdgeLimit links in all.
func (l *linkWorker) listIncomingLinks(
	ctx context.Context, queries []assembly.LinkQuery, arrivals model.TimeRange,
) ([]assembly.LinkPage, error) {
	return l.config.Index.ListIncomingLinks(ctx, queries, arrivals, l.getEdgeLimit()/len(queries)+1)
}

// prepareCache empties the cache if it does not cover reach, or if it is full and lacks one of ids.
func (l *linkWorker) prepareCache(ids []model.TraceID, reach model.TimeRange) {
	// A member with one link has a weight of 2 in a plan, and 3 entries.
	c := &l.cache
	isFull := c.entryCount-c.predictedCount >= l.getPlanLimit()*3/2
	isMissing := func(id model.TraceID) bool { return c.traces[id] == nil }
	if c.traces == nil || reach.From < c.from || isFull && slices.ContainsFunc(ids, isMissing) {
		*c = lookupCache{traces: map[model.TraceID]*cachedTrace{}, missCount: c.missCount}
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

// listLinkedIDs returns up to limit cached sources of the links to id, and as many targets of each of its windows.
func (c *lookupCache) listLinkedIDs(id model.TraceID, limit int) (ids []model.TraceID) {
	cached := c.traces[id]
	if cached == nil {
		return nil
	}
	incoming := cached.incoming.Links
	for _, link := range incoming[:min(len(incoming), limit)] {
		ids = append(ids, link.Source)
	}
	for _, found := range cached.windows {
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
		cached := l.cache.traces[query.Target]
		if cached != nil && query.Next == (assembly.Continuation{}) && arrivals.From == l.cache.from {
			pages[index] = cached.incoming
		} else {
			missing, indexes = append(missing, query), append(indexes, index)
		}
	}
	if len(missing) > 0 {
		lookups.Go(func() error {
			results, err := l.listIncomingLinks(ctx, missing, arrivals)
			for offset, page := range results {
				pages[indexes[offset]] = page
			}
			return err
		})
	}
	return pages
}
