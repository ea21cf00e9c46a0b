package search

import (
	"context"
	"math"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPartSize limits the spans of a large trace that are in memory at a time.
const maxPartSize = 1 << 20

// RunIndexer indexes the additions of shard, which this node leads, until an error occurs. It pauses while flows wait
// for their representatives, because only those have a deadline. Every search evaluates all unindexed traces, whatever
// their size, so the end of a bucket ends a segment too.
func RunIndexer(ctx context.Context, shard *registry.Shard, view state.View, recent *RecentTerms) error {
	var first uint64
	var dueTime model.Time
	entryCount, settings := 0, view.GetState().Settings
	for {
		err := shard.Read(func(snapshot *registry.Snapshot) {
			first, dueTime = findFirstUnindexed(snapshot), settings.GetBucket(snapshot.State.Progress.Reported).To
		})
		if err != nil {
			return err
		}
		var end uint64
		var isLast bool
		err = shard.WaitUntil(ctx, func(current *registry.ShardState) bool {
			end, isLast = min(current.NextSequence, first+segmentLength), current.NextSequence < first+2*segmentLength
			return (end == first+segmentLength || end > first && current.Progress.Reported >= dueTime) &&
				current.Progress.CompleteCursor == current.Progress.Reported &&
				view.GetState().AllowsFormat(model.FormatVersion6)
		})
		if err != nil {
			return err
		}
		builder := &pageBuilder{entries: make([]uint64, 0, entryCount+entryCount/4)}
		if err := indexSegment(ctx, shard, builder, registry.SearchSegment{First: first, End: end}, recent); err != nil {
			return err
		}
		if entryCount = len(builder.entries); isLast {
			recent.dropOldTraces()
		}
	}
}

// findFirstUnindexed returns the sequence at which the next segment begins.
func findFirstUnindexed(snapshot *registry.Snapshot) uint64 {
	first := snapshot.GetFirstSequence() / segmentLength * segmentLength
	for _, newest := range snapshot.ListSearchSegments(math.MaxUint64, 1) {
		first = max(first, newest.End)
	}
	return first
}

func indexSegment(
	ctx context.Context, shard *registry.Shard, builder *pageBuilder, segment registry.SearchSegment, recent *RecentTerms,
) error {
	// An erasure finds its traces through the index.
	err := shard.ReadUnerased(ctx, func(snapshot *registry.Snapshot) {
		segment.Starts = addTerms(builder, snapshot, snapshot.ListAddedTraces(segment.First, segment.End), recent)
	})
	if err != nil {
		return err
	}
	segment.Unindexed = builder.unindexed
	return shard.CommitSearchSegment(ctx, segment, builder.buildPages())
}

// addTerms returns the range of the window starts of traces, which are the additions of a segment.
func addTerms(
	builder *pageBuilder, snapshot *registry.Snapshot, traces []model.TraceKey, recent *RecentTerms,
) model.TimeRange {
	starts := model.TimeRange{From: math.MaxInt64}
	var missing []model.TraceKey
	var groups []int
	for index, trace := range traces {
		if trace.Start == 0 {
			continue
		}
		starts.From, starts.To = min(starts.From, trace.Start), max(starts.To, trace.Start+1)
		terms, isFound := recent.takeTerms(trace)
		if !isFound {
			missing, groups = append(missing, trace), append(groups, index/groupLength)
		}
		for _, t := range terms {
			builder.addTerm(t, index/groupLength)
		}
	}
	readTerms := func(from, to int) {
		snapshot.VisitTraces(missing[from:to], func(index int, trace stored.Trace) error {
			addTerm := func(hash uint64) { builder.addTerm(term(hash), groups[from+index]) }
			return trace.VisitStoredParts(maxPartSize, func(part []byte) error {
				filter.VisitTerms(part, addTerm)
				return nil
			})
		})
	}
	if !snapshot.CatchLostBlock(func() { readTerms(0, len(missing)) }) {
		return starts
	}
	// A lost trace may match any filter, so only the searches whose ranges include it fail.
	for index := range missing {
		if snapshot.CatchLostBlock(func() { readTerms(index, index+1) }) {
			builder.unindexed |= 1 << groups[index]
		}
	}
	return starts
}
