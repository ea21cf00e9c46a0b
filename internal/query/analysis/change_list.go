package analysis

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
)

// rankedBlockSize is the number of flows of a list whose records are read together in order to rank them.
const rankedBlockSize = 2000

// changeSelection selects the flows and the page of each list of a request for changes.
type changeSelection struct {
	labels        shape.Filter
	offset, limit int
}

func parseChangeSelection(p *query.Parameters) *changeSelection {
	return &changeSelection{
		labels: shape.Filter{Service: p.GetText("service")}, offset: p.GetCount("offset", 0), limit: p.GetLimit(100, 50_000),
	}
}

// changeList collects the selected flows of one list of api.Changes.
type changeList struct {
	*reader
	*changeSelection
	// top ends with a whole block, so that the order of the list does not depend on the page.
	top query.TopList[records.Presence]
	// unfiltered holds flows until their records are read for the filter.
	unfiltered []records.Presence
}

func (r *reader) newChangeList(selection *changeSelection) *changeList {
	blockCount := (selection.offset+selection.limit-1)/rankedBlockSize + 1
	top := query.TopList[records.Presence]{Limit: blockCount * rankedBlockSize, Compare: comparePresences}
	return &changeList{reader: r, changeSelection: selection, top: top}
}

// comparePresences orders flows by descending number of buckets, and then the newest first.
func comparePresences(left, right records.Presence) int {
	if left.BucketCount != right.BucketCount {
		return right.BucketCount - left.BucketCount
	}
	return right.Newest.Compare(left.Newest)
}

func (l *changeList) addFlow(ctx context.Context, flow flowChange) error {
	if l.labels.IsEmpty() || flow.shape != nil {
		return l.addMatch(ctx, flow.Presence, flow.shape)
	}
	l.unfiltered = append(l.unfiltered, flow.Presence)
	if len(l.unfiltered) < records.LookupBatchSize {
		return nil
	}
	return l.applyFilter(ctx)
}

func (l *changeList) applyFilter(ctx context.Context) error {
	flows := l.unfiltered
	l.unfiltered = flows[:0]
	return l.VisitKeys(ctx, listNewestKeys(flows), registry.WithoutCounts, func(record *registry.Record) error {
		flow := flows[0]
		flows = flows[1:]
		return l.addMatch(ctx, flow, record.Shape)
	})
}

func (l *changeList) addMatch(ctx context.Context, flow records.Presence, encodedShape []byte) error {
	if isMatch, err := l.MatchLabels(ctx, &l.labels, flow.Newest, encodedShape); !isMatch {
		return err
	}
	return l.top.AddItem(ctx, &l.RequestMemory, flow)
}

// countFlows returns the length of the whole list.
func (l *changeList) countFlows(ctx context.Context) (int, error) {
	err := l.applyFilter(ctx)
	return l.top.Count, err
}

func listNewestKeys(flows []records.Presence) []registry.RecordKey {
	keys := make([]registry.RecordKey, len(flows))
	for index, flow := range flows {
		keys[index] = flow.Newest
	}
	return keys
}

// rankedPresence has the counts of a flow's newest record.
type rankedPresence struct {
	records.Presence
	traceCount uint64
	isFirst    bool
}

func compareRanks(left, right rankedPresence) int {
	switch {
	case left.isFirst == right.isFirst:
		return cmp.Or(right.BucketCount-left.BucketCount, cmp.Compare(right.traceCount, left.traceCount))
	case left.isFirst:
		return -1
	}
	return 1
}

// readPage returns the page and the length of the whole list, which is in descending order of the number of buckets.
// Within each block, flows with more traces break ties, and if areFailuresFirst is set, those with errors come first.
func (l *changeList) readPage(ctx context.Context, areFailuresFirst bool) ([]api.ChangedFlow, int, error) {
	if err := l.applyFilter(ctx); err != nil {
		return nil, 0, err
	}
	candidates := skipPrefix(l.top.ListItems(), l.offset-l.offset%rankedBlockSize)
	ranked := make([]rankedPresence, 0, len(candidates))
	err := l.VisitKeys(ctx, listNewestKeys(candidates), registry.CountsOnly, func(record *registry.Record) error {
		hasFailures := areFailuresFirst && record.Counts.ErrorCount > 0
		ranked = append(ranked, rankedPresence{candidates[len(ranked)], record.Counts.TraceCount, hasFailures})
		return nil
	})
	if err != nil {
		return nil, 0, err
	}
	for block := range slices.Chunk(ranked, rankedBlockSize) {
		slices.SortStableFunc(block, compareRanks)
	}
	ranked = query.TakePrefix(skipPrefix(ranked, l.offset%rankedBlockSize), l.limit)
	keys := make([]registry.RecordKey, len(ranked))
	for index, flow := range ranked {
		keys[index] = flow.Newest
	}
	flows, err := l.DescribeKeys(ctx, keys)
	if err != nil {
		return nil, 0, err
	}
	page := make([]api.ChangedFlow, len(flows))
	for index, flow := range flows {
		page[index] = api.ChangedFlow{
			Flow: flow, BucketCount: ranked[index].BucketCount, ServiceVersions: []api.ServiceVersion{},
		}
	}
	return page, l.top.Count, l.setFirstArrivals(ctx, page)
}

func (r *reader) setFirstArrivals(ctx context.Context, flows []api.ChangedFlow) error {
	keys := make([]registry.RecordKey, len(flows))
	for index, flow := range flows {
		keys[index] = registry.RecordKey{Bucket: model.Time(flow.FirstSeen.UnixMilli()), Fingerprint: flow.Fingerprint}
	}
	arrivals, err := r.ListArrivals(ctx, keys)
	for index, arrival := range arrivals {
		flows[index].FirstArrival = arrival
	}
	return err
}

func skipPrefix[Element any](elements []Element, count int) []Element {
	return elements[min(count, len(elements)):]
}
