package analysis

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/trend"
)

// surgeList collects the known failing flows whose share of their root operation's traces has surged. The flows of one
// operation are in all shards, so the shares are known only after the last page.
type surgeList struct {
	*reader
	*changeSelection
	failing    []registry.FailingFlow
	rootTraces map[uint64]registry.RangeCounts
}

type surge struct {
	Key               registry.RecordKey
	Current, Baseline trend.Share
}

func (l *surgeList) addPage(ctx context.Context, page *registry.ComparisonPage) error {
	if l.rootTraces == nil {
		l.rootTraces = map[uint64]registry.RangeCounts{}
	}
	oldRootCount := len(l.rootTraces)
	err := page.VisitRootTotals(func(root uint64, traces registry.RangeCounts) {
		sum := l.rootTraces[root]
		sum.AddCounts(traces)
		l.rootTraces[root] = sum
	})
	l.failing = append(l.failing, page.Failing...)
	return cmp.Or(err, l.RetainMemory(ctx, (len(l.rootTraces)-oldRootCount+2*len(page.Failing))*query.EntryMemory/2))
}

// listSurges puts the flows with more additional failures first.
func (l *surgeList) listSurges() (surges []surge) {
	for _, flow := range l.failing {
		traces := l.rootTraces[flow.Root]
		found := surge{
			Key:      flow.Shown.Key,
			Current:  trend.Share{Count: flow.Errors.Current, Total: traces.Current},
			Baseline: trend.Share{Count: flow.Errors.Baseline, Total: traces.Baseline},
		}
		if found.Current.HasSurged(found.Baseline) {
			surges = append(surges, found)
		}
	}
	slices.SortFunc(surges, func(left, right surge) int {
		return cmp.Or(cmp.Compare(right.Current.CountExcess(right.Baseline), left.Current.CountExcess(left.Baseline)),
			left.Key.Compare(right.Key))
	})
	return surges
}

// selectPage returns the page and the length of the whole list.
func (l *surgeList) selectPage(ctx context.Context) ([]surge, int, error) {
	var matches []surge
	getKey := func(found *surge) registry.RecordKey { return found.Key }
	err := visitMatches(ctx, l.reader, &l.labels, l.listSurges(), getKey, func(found *surge) error {
		matches = append(matches, *found)
		return nil
	})
	return query.TakePrefix(skipPrefix(matches, l.offset), l.limit), len(matches), err
}

func (r *reader) describeSurges(ctx context.Context, page []surge) ([]api.SurgedFlow, error) {
	keys := make([]registry.RecordKey, len(page))
	for index, found := range page {
		keys[index] = found.Key
	}
	flows, err := r.DescribeKeys(ctx, keys)
	surged := make([]api.SurgedFlow, len(flows))
	for index, flow := range flows {
		surged[index] = api.SurgedFlow{
			Flow: flow, Failures: convertShare(page[index].Current), BaselineFailures: convertShare(page[index].Baseline),
		}
	}
	return surged, err
}

func convertShare(share trend.Share) api.FailureShare {
	return api.FailureShare{Count: share.Count, OperationTraceCount: share.Total, Share: share.GetFraction()}
}
