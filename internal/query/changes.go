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
	vanished, partial := added, added
	source := func(ctx context.Context, shard model.Shard, emit func([]flowChange) error) error {
		return r.Registry.VisitFlows(ctx, shard, func(flows []registry.Flow) error {
			page, err := r.listFlowChanges(ctx, flows, current, baseline)
			if err != nil {
				return err
			}
			return emit(page)
		})
	}
	err = scanShards(ctx, r, scanConcurrency, source, func(change flowChange) error {
		switch {
		case change.kind == newFlow:
			return added.addItem(ctx, &r.requestMemory, change.presence)
		case change.kind == partialFlow:
			return partial.addItem(ctx, &r.requestMemory, change.presence)
		case hasSealedBucket:
			return vanished.addItem(ctx, &r.requestMemory, change.presence)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	changes := &api.Changes{
		From: current.From.UTC(), To: current.To.UTC(), BaselineFrom: baseline.From.UTC(), BaselineTo: baseline.To.UTC(),
		IsFinal: max(current.To, baseline.To) <= sealedEnd, HasSealedBucket: hasSealedBucket,
		NewCount: added.count, VanishedCount: vanished.count, PossiblyPartialCount: partial.count,
	}
	if changes.New, err = r.rankChangedFlows(ctx, added.listItems(), limit, true); err != nil {
		return nil, err
	}
	if changes.PossiblyPartial, err = r.rankChangedFlows(ctx, partial.listItems(), limit, true); err != nil {
		return nil, err
	}
	changes.Vanished, err = r.rankChangedFlows(ctx, vanished.listItems(), limit, false)
	return changes, err
}

type changeKind int

const (
	newFlow changeKind = iota
	// partialFlow has only marked records, in both ranges.
	partialFlow
	vanishedFlow
)

// flowChange is a flow with its presence in the range that has it.
type flowChange struct {
	presence
	kind changeKind
}

// listFlowChanges is safe for concurrent use. Only an unmarked record shows that the baseline has a flow.
func (r *reader) listFlowChanges(
	ctx context.Context, flows []registry.Flow, current, baseline model.TimeRange,
) (changes []flowChange, err error) {
	flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool { return !flow.IsAnnounced })
	isKnown, err := r.findUnmarked(ctx, flows, baseline)
	if err != nil {
		return nil, err
	}
	unknown := flows[:0]
	for index := range flows {
		if isPresent := r.getPresence(&flows[index], current).bucketCount > 0; isKnown[index] && !isPresent {
			changes = append(changes, flowChange{r.getPresence(&flows[index], baseline), vanishedFlow})
		} else if !isKnown[index] && isPresent {
			unknown = append(unknown, flows[index])
		}
	}
	isNew, err := r.findUnmarked(ctx, unknown, current)
	for index := range isNew {
		change := flowChange{r.getPresence(&unknown[index], current), partialFlow}
		if isNew[index] {
			change.kind = newFlow
		}
		changes = append(changes, change)
	}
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
