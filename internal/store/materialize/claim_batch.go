package materialize

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// claimBatch is the tasks of one queue that commit together.
type claimBatch struct {
	outcome registry.Outcome
	writer  *registry.Writer
	// marker is nil for large traces.
	marker *marker
	// claims and windows have equal lengths.
	claims  []registry.Member
	windows []window
	// lost lists the claims whose traces have lost spans.
	lost []registry.Member
}

func (b *claimBatch) addTrace(index int, trace *storedTrace) {
	if trace == nil {
		b.lost = append(b.lost, b.claims[index])
	} else {
		trace.mayBePartial = b.marker != nil && b.marker.mayBePartial(b.claims[index].Trace, trace.shape)
		b.writer.PutRepresentative(newRepresentative(b.claims[index], b.windows[index], trace))
	}
}

// storeClaims fetches and commits the traces of tasks. If spans of a claimed trace were lost, it marks the bucket and
// searches the windows that opened before limit for another trace. lane is zero except for large claims.
func (w *worker) storeClaims(ctx context.Context, tasks []registry.Task, limit model.Time, lane int) error {
	claims, outcome := joinTasks(tasks)
	batch, first := &claimBatch{outcome: outcome}, tasks[0].ID
	table, err := w.lookupMembers(ctx, claims)
	if err != nil {
		return err
	}
	w.findClaimedWindows(batch, claims, table)
	state, err := w.waitForMetadata(ctx, batch.claims)
	if err != nil {
		return err
	}
	getMark := func(trace model.TraceKey, encodedShape []byte) registry.Mark {
		return (&marker{state: state}).getLargeMark(tasks[0].GetMark(), trace, encodedShape)
	}
	if first.Queue != registry.LargeClaims {
		if batch.marker, err = w.newMarker(ctx, state, batch.claims); err != nil {
			return err
		}
		getMark = batch.marker.getMark
	}
	batch.writer = w.shard.NewWriter(getNewestStart(batch.windows), batch.outcome.Finished...)
	batch.writer.SetLane(lane)
	if err := batch.writer.CancelAbandonedLinks(ctx, batch.claims); err != nil {
		return err
	}
	largeIndexes, err := w.storeClaimedTraces(ctx, first.Queue, batch)
	// A trace that takes minutes holds back neither the other claims nor Progress.CompleteCursor, so it causes no
	// refusal and no failover.
	for _, index := range largeIndexes {
		claim, isAnnounced := batch.claims[index], batch.windows[index].IsComplete || batch.windows[index].HasExternalParent
		hasNovelty := registry.HasNovelty(state, claim.Trace.Start)
		task := registry.NewLargeClaim(claim, first.Anchor, getMark(claim.Trace, nil), isAnnounced, hasNovelty)
		batch.outcome.Claims = append(batch.outcome.Claims, task)
	}
	if err == nil && len(batch.lost) > 0 {
		if earlier := w.selectTasksThroughLoss(tasks, batch.lost); len(earlier) < len(tasks) {
			return w.storeClaims(ctx, earlier, limit, lane) // This abandons batch.writer, as an error does.
		}
		err = w.replaceClaims(ctx, &batch.outcome, batch.lost, limit)
	}
	if err != nil {
		return err
	}
	batch.writer.SetMarks(state, getMark)
	if first.Queue != registry.LargeClaims { // The flow's later records rely on the mark of a large claim.
		if err := batch.writer.MarkVersion5FirstRecords(); err != nil {
			return err
		}
	}
	return batch.writer.Commit(ctx, batch.outcome)
}

// findClaimedWindows moves each of claims to batch, as lost unless table has its window.
func (w *worker) findClaimedWindows(batch *claimBatch, claims []registry.Member, table windowTable) {
	batch.claims, batch.windows = claims[:0], make([]window, 0, len(claims))
	for _, claim := range claims {
		claimed := table.getWindow(claim.Trace)
		if claimed.Window != nil && claimed.Fingerprint == claim.Record.Fingerprint {
			batch.claims, batch.windows = append(batch.claims, claim), append(batch.windows, claimed)
			continue
		}
		if claim.Trace.ID != (model.TraceID{}) {
			w.lostTraces.Inc()
		}
		batch.lost = append(batch.lost, claim)
	}
}

// storeClaimedTraces is storeTraces for a batch from queue.
func (w *worker) storeClaimedTraces(
	ctx context.Context, queue registry.Queue, batch *claimBatch,
) (largeIndexes []int, err error) {
	if queue == registry.CompleteClaims {
		return w.storeTraces(ctx, w.completeFetcher, batch.windows, batch.writer, batch.addTrace)
	}
	if queue == registry.IncompleteClaims {
		return w.storeTraces(ctx, w.incompleteFetcher, batch.windows, batch.writer, batch.addTrace)
	}
	for index, source := range batch.windows {
		trace, err := w.storeLargeTrace(ctx, batch.writer, source, true)
		if err == nil && trace == nil {
			batch.addTrace(index, nil)
		} else if err == nil {
			err = batch.writer.PutLargeRepresentative(ctx, newRepresentative(batch.claims[index], source, trace))
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

func newRepresentative(claim registry.Member, source window, trace *storedTrace) registry.Representative {
	return registry.Representative{
		Record: claim.Record, Trace: registry.StoredTrace{TraceKey: claim.Trace, Location: trace.location},
		IsComplete: source.IsComplete, HasExternalParent: source.HasExternalParent,
		SpanCount: trace.spanCount, LinkTargets: source.LinkTargets, Shape: trace.shape,
	}
}
