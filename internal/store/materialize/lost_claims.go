package materialize

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxSearchedFlows limits the flows in one search, each of which is sent to every partition.
const maxSearchedFlows = 512

// selectTasksThroughLoss returns the prefix of tasks that ends with the first bucket of lost. The replacement of a lost
// claim must be stored no later than its flow's later records, which derive FirstSeen from it.
func (w *worker) selectTasksThroughLoss(tasks []registry.Task, lost []registry.Member) []registry.Task {
	first := slices.MinFunc(lost, func(a, b registry.Member) int { return cmp.Compare(a.Record.Bucket, b.Record.Bucket) })
	end := w.settings.GetBucket(first.Record.Bucket).To
	if count := slices.IndexFunc(tasks, func(task registry.Task) bool { return task.ID.Anchor >= end }); count > 0 {
		return tasks[:count]
	}
	return tasks
}

// replaceClaims adds to outcome a new claim for each lost claim of outcome.Finished. A trace can win
// with a request that was never acknowledged and had only one copy, and the loss of that copy must not
// cost the flow its representative. Every window that opened before limit is closed.
func (w *worker) replaceClaims(
	ctx context.Context, outcome *registry.Outcome, lost []registry.Member, limit model.Time,
) error {
	claimsByBucket := map[model.Time][]registry.Member{}
	for _, claim := range lost {
		claimsByBucket[claim.Record.Bucket] = append(claimsByBucket[claim.Record.Bucket], claim)
	}
	first := outcome.Finished[0]
	replaced := registry.Task{ID: first}
	deferred := registry.Task{ID: registry.TaskID{Queue: first.Queue, Anchor: limit}}
	for bucket, claims := range claimsByBucket {
		w.markLoss(outcome, bucket)
		bucketEnd := w.settings.GetBucket(bucket).To
		starts := model.TimeRange{From: max(first.Anchor, bucket), To: min(limit, bucketEnd)}
		for chunk := range slices.Chunk(claims, maxSearchedFlows) {
			intact, err := w.findIntactTraces(ctx, chunk, starts)
			if err != nil {
				return err
			}
			for _, claim := range chunk {
				if trace, isFound := intact[claim.Record.Fingerprint]; isFound {
					replaced.Members = append(replaced.Members, registry.Member{Record: claim.Record, Trace: trace})
				} else if limit < bucketEnd {
					// No trace has the zero ID, so this claim counts as lost and continues the search at limit.
					claim.Trace = model.TraceKey{Start: limit}
					deferred.Members = append(deferred.Members, claim)
				}
			}
		}
	}
	outcome.Claims = append(outcome.Claims, replaced, deferred)
	return nil
}

// findIntactTraces returns the first trace without lost spans that opened in starts, for each flow of claims.
func (w *worker) findIntactTraces(
	ctx context.Context, claims []registry.Member, starts model.TimeRange,
) (intact assembly.Occurrences, err error) {
	intact, candidates := assembly.Occurrences{}, assembly.Occurrences{}
	for _, claim := range claims {
		candidates[claim.Record.Fingerprint] = model.TraceKey{}
	}
	starts, isAvailable := w.clampRange(starts)
	for isAvailable && len(candidates) > 0 && err == nil {
		if candidates, err = w.config.Index.FindNextOccurrences(ctx, candidates, starts); err == nil {
			err = w.moveIntactTraces(ctx, candidates, intact, starts)
		}
	}
	return intact, err
}

// moveIntactTraces moves the candidates whose spans can all be fetched to intact.
func (w *worker) moveIntactTraces(
	ctx context.Context, candidates, intact assembly.Occurrences, starts model.TimeRange,
) error {
	var ids []model.TraceID
	for _, trace := range candidates {
		ids = append(ids, trace.ID)
	}
	table, err := w.lookupWindows(ctx, ids, starts)
	if err != nil {
		return err
	}
	for flow, trace := range candidates {
		// A partition that is replayed after the loss can have other windows than before.
		found := table.getWindow(trace)
		if found.Window == nil || found.Fingerprint != flow {
			continue
		}
		merger := w.newTraceMerger(found, false)
		if merged, err := merger.fetchChunks(ctx, func([]byte) error { return nil }); err != nil {
			return err
		} else if merged != nil {
			intact[flow] = trace
			delete(candidates, flow)
		}
	}
	return nil
}

func (w *worker) markLoss(outcome *registry.Outcome, bucket model.Time) {
	if !slices.Contains(outcome.LossyBuckets, bucket) {
		outcome.LossyBuckets = append(outcome.LossyBuckets, bucket)
		w.logger.Warn("bucket may have lost spans", "bucket", bucket)
	}
}
