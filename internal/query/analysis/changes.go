package analysis

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/records"
)

func (r *reader) getChanges(ctx context.Context) (any, error) { return r.readChanges(ctx) }

// readChanges starts again if a bucket expires during the read, because the default baseline has the oldest one.
func (r *reader) readChanges(ctx context.Context) (*api.Changes, error) {
	return records.RepeatAfterExpiry(func() (*api.Changes, error) {
		changes, err := r.compareRanges(ctx)
		if err == nil {
			err = r.ConfirmRetained(ctx, model.Time(min(changes.From.UnixMilli(), changes.BaselineFrom.UnixMilli())))
		}
		return changes, err
	})
}

func (r *reader) compareRanges(ctx context.Context) (*api.Changes, error) {
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	settings, retained := r.State.Settings, r.GetRetainedRange(summary)
	end := r.Parameters.GetTime("to", retained.To)
	lastSealed := min(settings.GetBucket(summary.SealedTo).From, end) - 1
	for slices.Contains(summary.UnsealedStarts, settings.GetBucket(lastSealed).From) {
		lastSealed = lastSealed.Add(-settings.Bucket)
	}
	defaultStart := min(max(lastSealed, retained.From), end)
	current := r.Parameters.GetBucketRange("", model.TimeRange{From: defaultStart, To: end}, settings)
	current = r.ClampToRetained(current, summary)
	baseline := r.Parameters.GetBucketRange("baseline_",
		model.TimeRange{From: min(retained.From, current.From), To: current.From}, settings)
	baseline = r.ClampToRetained(baseline, summary)
	selection, isBrief := parseChangeSelection(r.Parameters), r.Parameters.GetFlag("brief")
	if r.Parameters.Err != nil {
		return nil, r.Parameters.Err
	}
	changes := &api.Changes{
		From: current.From.UTC(), To: current.To.UTC(), BaselineFrom: baseline.From.UTC(), BaselineTo: baseline.To.UTC(),
		IsFinal: summary.IsSealed(current) && summary.IsSealed(baseline),
		// A flow that is absent from unsealed buckets may only be undecided, or due later in the bucket.
		HasSealedBucket: summary.HasSealedBucket(
			model.TimeRange{From: max(current.From, retained.From), To: current.To}, settings),
		HasIdentityChanged: slices.ContainsFunc(r.State.Identity, func(rules *model.IdentityRules) bool {
			return rules.From >= max(min(baseline.To, current.From+1), 1) && rules.From < max(current.To, baseline.To)
		}),
		Shifted: []api.ShiftedFlow{}, Surges: []api.SurgedFlow{}, Causes: []api.Cause{},
	}
	for _, times := range []model.TimeRange{current, baseline} {
		if err := r.VisitBuckets(ctx, times, func(bucket api.Bucket) error {
			changes.MayHaveLostSpans = changes.MayHaveLostSpans || bucket.MayHaveLostSpans
			return nil
		}); err != nil {
			return nil, err
		}
	}
	if isBrief {
		_, err = r.listChangedFlows(ctx, changes, selection, comparedRanges{current, baseline})
		return changes, err
	}
	finishTrends, stopTrends := r.startStep(ctx, trendsMemory, func(ctx context.Context, r *reader) error {
		return r.findTrends(ctx, changes, selection, comparedRanges{current, baseline})
	})
	defer stopTrends()
	added, err := r.listChangedFlows(ctx, changes, selection, comparedRanges{current, baseline})
	if err != nil {
		return nil, err
	}
	changes.Causes, err = r.findCauses(ctx, added, current, baseline)
	if err != nil {
		return nil, err
	}
	if err := r.setServiceVersions(ctx, changes); err != nil {
		return nil, err
	}
	return changes, finishTrends()
}

// listChangedFlows sets the lists and counts of changes other than its causes and trends, and returns the new
// flows and then the subsets, up to rankedBlockSize together.
func (r *reader) listChangedFlows(
	ctx context.Context, changes *api.Changes, selection *changeSelection, ranges comparedRanges,
) ([]records.Presence, error) {
	// The flows of earlier identity settings have vanished with those settings, not in the range.
	comparableFrom := r.State.Identity.GetRules(ranges.baseline.To - 1).From
	incomplete, countOnly := r.newIncompleteSearch(ranges), &changeSelection{labels: selection.labels, limit: 1}
	lists := map[changeKind]*changeList{
		newFlow: r.newChangeList(selection), subsetFlow: r.newChangeList(selection), vanishedFlow: r.newChangeList(selection),
		unjudgedFlow: r.newChangeList(countOnly), incompleteShape: r.newChangeList(countOnly),
	}
	lists[firstIncompleteShape] = lists[incompleteShape]
	source := r.newChangeSource(selection, ranges)
	err := query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, func(change flowChange) error {
		if change.kind == vanishedFlow && (!changes.HasSealedBucket || change.Newest.Bucket < comparableFrom) {
			return nil
		}
		if change.kind == firstIncompleteShape {
			if err := incomplete.addCandidate(ctx, change); err != nil {
				return err
			}
		}
		return lists[change.kind].addFlow(ctx, change)
	})
	if err == nil {
		err = r.readFlowLists(ctx, changes, lists, ranges.current)
	}
	if err != nil {
		return nil, err
	}
	changes.NewIncomplete, changes.NewIncompleteCount, err = incomplete.listShapes(ctx, selection)
	if err != nil {
		return nil, err
	}
	incompleteCount, err := lists[incompleteShape].countFlows(ctx)
	// An unsealed bucket can gain shapes between the scans.
	changes.OtherIncompleteCount = max(incompleteCount-changes.NewIncompleteCount, 0)
	added := slices.Concat(lists[newFlow].top.ListItems(), lists[subsetFlow].top.ListItems())
	return query.TakePrefix(added, rankedBlockSize), err
}

// readFlowLists sets the new, subset, unjudged and vanished flows of changes.
func (r *reader) readFlowLists(
	ctx context.Context, changes *api.Changes, lists map[changeKind]*changeList, current model.TimeRange,
) (err error) {
	changes.New, changes.NewCount, err = lists[newFlow].readPage(ctx, true)
	if err != nil {
		return err
	}
	changes.Vanished, changes.VanishedCount, err = lists[vanishedFlow].readPage(ctx, false)
	if err != nil {
		return err
	}
	changes.UnjudgedCount, err = lists[unjudgedFlow].countFlows(ctx)
	if err != nil {
		return err
	}
	subsets, subsetCount, err := lists[subsetFlow].readPage(ctx, true)
	if err != nil {
		return err
	}
	changes.SubsetCount = subsetCount
	changes.Subsets, err = r.describeSubsets(ctx, subsets, current)
	return err
}
