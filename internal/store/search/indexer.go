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
// for their representatives, because only those have a deadline.
func RunIndexer(ctx context.Context, shard *registry.Shard, view state.View, recent *RecentTerms) error {
	var first uint64
	entryCount := 0
	err := shard.Read(func(snapshot *registry.Snapshot) { first = findFirstUnindexed(snapshot) })
	for ; err == nil; first += segmentLength {
		var isLast bool
		err = shard.WaitUntil(ctx, func(current *registry.ShardState) bool {
			isLast = current.NextSequence < first+2*segmentLength
			return current.NextSequence >= first+segmentLength &&
				current.Progress.CompleteCursor == current.Progress.Reported &&
				view.GetState().AllowsFormat(model.FormatVersion6)
		})
		if err == nil {
			builder := &pageBuilder{entries: make([]uint64, 0, entryCount+entryCount/4)}
			err = indexSegment(ctx, shard, builder, first, recent)
			entryCount = len(builder.entries)
		}
		if isLast {
			recent.dropOldTraces()
		}
	}
	return err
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
	ctx context.Context, shard *registry.Shard, builder *pageBuilder, first uint64, recent *RecentTerms,
) error {
	segment := registry.SearchSegment{First: first, End: first + segmentLength}
	// An erasure finds its traces through the index.
	err := shard.ReadUnerased(ctx, func(snapshot *registry.Snapshot) {
		segment.Starts = addTerms(builder, snapshot, first, recent)
	})
	if err != nil {
		return err
	}
	segment.Unindexed = builder.unindexed
	return shard.CommitSearchSegment(ctx, segment, builder.buildPages())
}

// addTerms returns the range of the window starts of the segment that begins at first.
func addTerms(builder *pageBuilder, snapshot *registry.Snapshot, first uint64, recent *RecentTerms) model.TimeRange {
	starts := model.TimeRange{From: math.MaxInt64}
	var missing []model.TraceKey
	var groups []int
	for index, trace := range snapshot.ListAddedTraces(first, first+segmentLength) {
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
	snapshot.VisitTraces(missing, func(index int, trace stored.Trace) error {
		addTerm := func(hash uint64) { builder.addTerm(term(hash), groups[index]) }
		return trace.VisitStoredParts(maxPartSize, func(part []byte) error {
			filter.VisitTerms(part, addTerm)
			return nil
		})
	})
	return starts
}
