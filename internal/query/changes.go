package query

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// getChanges starts again if a bucket expires during the read, because the default baseline has the oldest one.
func (r *reader) getChanges(ctx context.Context) (any, error) {
	return repeatAfterExpiry(func() (any, error) {
		changes, err := r.compareRanges(ctx)
		if err == nil {
			err = r.confirmRetained(ctx, model.Time(min(changes.From.UnixMilli(), changes.BaselineFrom.UnixMilli())))
		}
		return changes, err
	})
}

func (r *reader) compareRanges(ctx context.Context) (*api.Changes, error) {
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	settings, retained := r.state.Settings, r.getRetainedRange(summary)
	end := r.parameters.getTime("to", retained.To)
	lastSealed := min(settings.GetBucket(summary.sealedTo).From, end) - 1
	for slices.Contains(summary.unsealedStarts, settings.GetBucket(lastSealed).From) {
		lastSealed = lastSealed.Add(-settings.Bucket)
	}
	defaultStart := min(max(lastSealed, retained.From), end)
	current := r.parameters.getBucketRange("", model.TimeRange{From: defaultStart, To: end}, settings)
	current = r.clampToRetained(current, summary)
	baseline := r.parameters.getBucketRange("baseline_",
		model.TimeRange{From: min(retained.From, current.From), To: current.From}, settings)
	baseline = r.clampToRetained(baseline, summary)
	selection, isBrief := parseChangeSelection(r.parameters), r.parameters.getFlag("brief")
	if r.parameters.err != nil {
		return nil, r.parameters.err
	}
	changes := &api.Changes{
		From: current.From.UTC(), To: current.To.UTC(), BaselineFrom: baseline.From.UTC(), BaselineTo: baseline.To.UTC(),
		IsFinal: summary.isSealed(current) && summary.isSealed(baseline),
		// A flow that is absent from unsealed buckets may only be undecided, or due later in the bucket.
		HasSealedBucket: summary.hasSealedBucket(
			model.TimeRange{From: max(current.From, retained.From), To: current.To}, settings),
		HasIdentityChanged: slices.ContainsFunc(r.state.Identity, func(rules *model.IdentityRules) bool {
			return rules.From >= max(min(baseline.To, current.From+1), 1) && rules.From < max(current.To, baseline.To)
		}),
		Shifted: []api.ShiftedFlow{}, Causes: []api.Cause{},
	}
	for _, times := range []model.TimeRange{current, baseline} {
		if err := r.visitBuckets(ctx, times, func(bucket api.Bucket) error {
			changes.MayHaveLostSpans = changes.MayHaveLostSpans || bucket.MayHaveLostSpans
			return nil
		}); err != nil {
			return nil, err
		}
	}
	if isBrief {
		_, err = r.listChangedFlows(ctx, changes, selection, current, baseline)
		return changes, err
	}
	finishShifts, stopShifts := r.startStep(ctx, shiftsMemory, func(ctx context.Context, r *reader) (err error) {
		changes.Shifted, changes.ShiftedCount, err = r.findShifts(ctx, selection, current, baseline)
		return err
	})
	defer stopShifts()
	added, err := r.listChangedFlows(ctx, changes, selection, current, baseline)
	if err != nil {
		return nil, err
	}
	if changes.Causes, err = r.findCauses(ctx, added, current, baseline); err != nil {
		return nil, err
	}
	return changes, finishShifts()
}

// listChangedFlows sets the new, possibly partial and vanished flows of changes, and returns the list of the new ones.
func (r *reader) listChangedFlows(
	ctx context.Context, changes *api.Changes, selection *changeSelection, current, baseline model.TimeRange,
) (*changeList, error) {
	// The flows of earlier identity settings have vanished with those settings, not in the range.
	comparableFrom := r.state.Identity.GetRules(baseline.To - 1).From
	added, vanished, partial := r.newChangeList(selection), r.newChangeList(selection), r.newChangeList(selection)
	source := r.newChangeSource(selection, current, baseline)
	err := scanShards(ctx, r, unorderedScan, source, func(change flowChange) error {
		switch {
		case change.kind == newFlow:
			return added.addFlow(ctx, change)
		case change.kind == partialFlow:
			return partial.addFlow(ctx, change)
		case changes.HasSealedBucket && change.newest.Bucket >= comparableFrom:
			return vanished.addFlow(ctx, change)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if changes.New, changes.NewCount, err = added.readPage(ctx, true); err != nil {
		return nil, err
	}
	if changes.PossiblyPartial, changes.PossiblyPartialCount, err = partial.readPage(ctx, true); err != nil {
		return nil, err
	}
	changes.Vanished, changes.VanishedCount, err = vanished.readPage(ctx, false)
	return added, err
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
	// shape is registry.Flow.Shape.
	shape []byte
}

func (r *reader) newChangeSource(selection *changeSelection, current, baseline model.TimeRange) pageSource[flowChange] {
	source := r.Registry.VisitFlows
	if !selection.labels.IsEmpty() {
		source = r.Registry.VisitFlowsWithShapes
	}
	return convertPages(source, func(ctx context.Context, flows []registry.Flow) ([]flowChange, error) {
		return r.listFlowChanges(ctx, flows, current, baseline)
	})
}

// listFlowChanges is safe for concurrent use. A marked record of the baseline counts only if its flow has an
// unmarked one by then.
func (r *reader) listFlowChanges(
	ctx context.Context, flows []registry.Flow, current, baseline model.TimeRange,
) (changes []flowChange, err error) {
	flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool { return !flow.IsAnnounced })
	isKnown, err := r.findUnmarked(ctx, flows, model.TimeRange{To: baseline.To})
	if err != nil {
		return nil, err
	}
	unknown := flows[:0]
	for index := range flows {
		firstWhole := flows[index].FirstWhole
		isKnown[index] = (isKnown[index] || firstWhole != 0 && firstWhole < baseline.To) &&
			r.getPresence(&flows[index], baseline).bucketCount > 0
		if isPresent := r.getPresence(&flows[index], current).bucketCount > 0; isKnown[index] && !isPresent {
			changes = append(changes, flowChange{r.getPresence(&flows[index], baseline), vanishedFlow, flows[index].Shape})
		} else if !isKnown[index] && isPresent {
			unknown = append(unknown, flows[index])
		}
	}
	isNew, err := r.findUnmarked(ctx, unknown, current)
	if err != nil {
		return nil, err
	}
	remaining := unknown[:0]
	for index, flow := range unknown {
		if isNew[index] {
			changes = append(changes, flowChange{r.getPresence(&flow, current), newFlow, flow.Shape})
		} else {
			remaining = append(remaining, flow)
		}
	}
	isPartial, err := r.findPossiblyPartial(ctx, remaining, current)
	for index := range isPartial {
		if flow := &remaining[index]; isPartial[index] {
			changes = append(changes, flowChange{r.getPresence(flow, current), partialFlow, flow.Shape})
		}
	}
	return changes, err
}
