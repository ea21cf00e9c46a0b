package query

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// minRankedFlowCount is the number of new or vanished flows whose records are read in order to rank them.
const minRankedFlowCount = 2000

func (r *reader) getChanges(ctx context.Context) (any, error) {
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	settings, retained := r.state.Settings, r.getRetainedRange(summary)
	sealedEnd := settings.GetBucket(summary.cursor).From
	end := r.parameters.getTime("to", retained.To)
	defaultStart := min(max(min(sealedEnd, end)-1, retained.From), end)
	current := r.parameters.getBucketRange("", model.TimeRange{From: defaultStart, To: end}, settings)
	baseline := r.parameters.getBucketRange("baseline_",
		model.TimeRange{From: min(retained.From, current.From), To: current.From}, settings)
	limit := r.parameters.getLimit(100, 50_000)
	if r.parameters.err != nil {
		return nil, r.parameters.err
	}
	// A flow that is absent from unsealed buckets may only be undecided, or due later in the bucket.
	hasSealedBucket := max(current.From, retained.From) < min(current.To, sealedEnd)
	added := topList[presence]{limit: max(limit, minRankedFlowCount), compare: comparePresences}
	vanished := added
	err = scanShards(ctx, r, scanConcurrency, r.Registry.VisitFlows, func(flow registry.Flow) error {
		inCurrent, inBaseline := r.getPresence(&flow, current), r.getPresence(&flow, baseline)
		switch {
		case !flow.IsAnnounced:
		case inCurrent.bucketCount > 0 && inBaseline.bucketCount == 0:
			return added.addItem(ctx, &r.requestMemory, inCurrent)
		case inCurrent.bucketCount == 0 && inBaseline.bucketCount > 0 && hasSealedBucket:
			return vanished.addItem(ctx, &r.requestMemory, inBaseline)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	changes := &api.Changes{
		From: current.From.UTC(), To: current.To.UTC(), BaselineFrom: baseline.From.UTC(), BaselineTo: baseline.To.UTC(),
		IsFinal: max(current.To, baseline.To) <= sealedEnd, HasSealedBucket: hasSealedBucket,
		NewCount: added.count, VanishedCount: vanished.count,
	}
	if changes.New, err = r.rankChangedFlows(ctx, added.listItems(), limit, true); err != nil {
		return nil, err
	}
	changes.Vanished, err = r.rankChangedFlows(ctx, vanished.listItems(), limit, false)
	return changes, err
}

// comparePresences orders flows by descending number of buckets, and then the newest first.
func comparePresences(left, right presence) int {
	if left.bucketCount != right.bucketCount {
		return right.bucketCount - left.bucketCount
	}
	return right.newest.Compare(left.newest)
}

// rankChangedFlows returns up to limit flows by descending number of buckets and of traces. If
// areFailuresFirst is set, the flows with errors among the first minRankedFlowCount precede the others.
func (r *reader) rankChangedFlows(
	ctx context.Context, candidates []presence, limit int, areFailuresFirst bool,
) ([]api.ChangedFlow, error) {
	var keys []registry.RecordKey
	for _, candidate := range candidates {
		keys = append(keys, candidate.newest)
	}
	flows, err := r.describeKeys(ctx, keys)
	changed := make([]api.ChangedFlow, len(flows))
	for index, flow := range flows {
		changed[index] = api.ChangedFlow{Flow: flow, BucketCount: candidates[index].bucketCount}
	}
	slices.SortStableFunc(changed, func(left, right api.ChangedFlow) int {
		if order := cmp.Compare(min(right.ErrorCount, 1), min(left.ErrorCount, 1)); order != 0 && areFailuresFirst {
			return order
		}
		return cmp.Or(right.BucketCount-left.BucketCount, cmp.Compare(right.OccurrenceCount, left.OccurrenceCount))
	})
	return takePrefix(changed, limit), err
}
