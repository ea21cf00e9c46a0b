package search

import (
	"context"
	"math"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPartSize limits the spans of a large trace that are in memory at a time.
const maxPartSize = 1 << 20

// RunIndexer indexes the additions of shard, which this node leads, until an error occurs. It pauses while flows wait
// for their representatives, because only those have a deadline.
func RunIndexer(ctx context.Context, shard *registry.Shard, view state.View) error {
	var first uint64
	err := shard.Read(func(snapshot *registry.Snapshot) { first = findFirstUnindexed(snapshot) })
	for ; err == nil; first += segmentLength {
		err = shard.WaitUntil(ctx, func(current *registry.ShardState) bool {
			return current.NextSequence >= first+segmentLength &&
				current.Progress.CompleteCursor == current.Progress.Reported &&
				view.GetState().AllowsFormat(model.FormatVersion6)
		})
		if err == nil {
			err = indexSegment(ctx, shard, first)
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

func indexSegment(ctx context.Context, shard *registry.Shard, first uint64) error {
	segment := registry.SearchSegment{First: first, End: first + segmentLength}
	builder, isVisible := new(pageBuilder), false
	for !isVisible { // A snapshot can be older than the state that WaitUntil has seen.
		err := shard.Read(func(snapshot *registry.Snapshot) {
			isVisible = snapshot.State.NextSequence >= segment.End
			if isVisible {
				segment.Starts = addTerms(builder, snapshot, first)
			}
		})
		if err == nil && !isVisible {
			err = host.Sleep(ctx, state.RetryDelay)
		}
		if err != nil {
			return err
		}
	}
	segment.Unindexed = builder.unindexed
	return shard.CommitSearchSegment(ctx, segment, builder.buildPages())
}

// addTerms returns the range of the window starts of the segment that begins at first.
func addTerms(builder *pageBuilder, snapshot *registry.Snapshot, first uint64) model.TimeRange {
	traces := snapshot.ListAddedTraces(first, first+segmentLength)
	starts := model.TimeRange{From: math.MaxInt64}
	snapshot.VisitTraces(traces, func(index int, trace stored.Trace) error {
		starts.From, starts.To = min(starts.From, traces[index].Start), max(starts.To, traces[index].Start+1)
		addTerm := func(term uint64) { builder.addTerm(term, index/groupLength) }
		return trace.VisitStoredParts(maxPartSize, func(part []byte) error {
			filter.VisitTerms(part, addTerm)
			return nil
		})
	})
	return starts
}
