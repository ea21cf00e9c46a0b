package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// claimBatch is the tasks of one queue that commit together.
type claimBatch struct {
	outcome registry.Outcome
	writer  *registry.Writer
	// lost lists the claims whose traces have lost spans.
	lost []registry.Member
}

// claimFetch is the claims of the batches that share one fetch. Its slices have equal lengths.
type claimFetch struct {
	claims  []registry.Member
	windows []window
	batches []*claimBatch
}

func (f *claimFetch) getWriter(index int) *registry.Writer { return f.batches[index].writer }

func (f *claimFetch) addTrace(index int, trace *storedTrace) {
	if claim, batch := f.claims[index], f.batches[index]; trace == nil {
		batch.lost = append(batch.lost, claim)
	} else {
		batch.writer.PutRepresentative(newRepresentative(claim, f.windows[index], trace))
	}
}

// storeSelectedClaims is storeClaims for the results of selectBatches, of which any may be empty.
func (w *worker) storeSelectedClaims(
	ctx context.Context, selectBatches func(*registry.Snapshot) (taskLists [][]registry.Task, limit model.Time),
) error {
	var taskLists [][]registry.Task
	var limit model.Time
	err := w.shard.Read(func(snapshot *registry.Snapshot) { taskLists, limit = selectBatches(snapshot) })
	taskLists = slices.DeleteFunc(taskLists, func(tasks []registry.Task) bool { return len(tasks) == 0 })
	if err != nil || len(taskLists) == 0 {
		return err
	}
	return w.storeClaims(ctx, taskLists, limit)
}

// storeClaims fetches the traces of taskLists together, and then commits each list in turn. If spans of a claimed
// trace were lost, it marks the bucket and searches the windows that opened before limit for another trace.
func (w *worker) storeClaims(ctx context.Context, taskLists [][]registry.Task, limit model.Time) error {
	var claims []registry.Member
	for _, task := range slices.Concat(taskLists...) {
		claims = append(claims, task.Members...)
	}
	first := taskLists[0][0].ID
	if len(claims) >= minSharedTraces {
		w.waitForOtherShards(ctx, first)
	}
	table, err := w.lookupMembers(ctx, claims)
	if err != nil {
		return err
	}
	fetch, batches := &claimFetch{claims: claims[:0]}, make([]*claimBatch, len(taskLists))
	for index, tasks := range taskLists {
		batches[index] = w.addBatch(fetch, tasks, table)
	}
	largeIndexes, err := w.storeClaimedTraces(ctx, first.Queue, fetch)
	for _, index := range largeIndexes {
		outcome := &fetch.batches[index].outcome
		id := registry.TaskID{Queue: registry.LargeClaims, Anchor: outcome.Finished[0].Anchor}
		outcome.Claims = append(outcome.Claims, registry.Task{ID: id, Members: fetch.claims[index : index+1]})
	}
	for _, batch := range batches {
		if err == nil && len(batch.lost) > 0 {
			err = w.replaceClaims(ctx, &batch.outcome, batch.lost, limit)
		}
		if err == nil {
			err = batch.writer.Commit(ctx, batch.outcome)
		}
	}
	return err
}

// addBatch adds the claims of tasks whose windows are in table to fetch.
func (w *worker) addBatch(fetch *claimFetch, tasks []registry.Task, table windowTable) *claimBatch {
	batch, firstIndex := &claimBatch{}, len(fetch.windows)
	for _, task := range tasks {
		batch.outcome.Finished = append(batch.outcome.Finished, task.ID)
		for _, claim := range task.Members {
			claimed := table.getWindow(claim.Trace)
			if claimed.Window != nil && claimed.Fingerprint == claim.Record.Fingerprint {
				fetch.claims, fetch.windows = append(fetch.claims, claim), append(fetch.windows, claimed)
				fetch.batches = append(fetch.batches, batch)
				continue
			}
			if claim.Trace.ID != (model.TraceID{}) {
				w.lostTraces.Inc()
			}
			batch.lost = append(batch.lost, claim)
		}
	}
	batch.writer = w.shard.NewWriter(getNewestStart(fetch.windows[firstIndex:]), batch.outcome.Finished...)
	return batch
}

// storeClaimedTraces is fetcher.storeTraces for a fetch whose first batch is from queue.
func (w *worker) storeClaimedTraces(
	ctx context.Context, queue registry.Queue, fetch *claimFetch,
) (largeIndexes []int, err error) {
	if queue == registry.CompleteClaims {
		return w.completeFetcher.storeTraces(ctx, fetch.windows, fetch.getWriter, fetch.addTrace)
	}
	if queue == registry.IncompleteClaims {
		return w.incompleteFetcher.storeTraces(ctx, fetch.windows, fetch.getWriter, fetch.addTrace)
	}
	for index, source := range fetch.windows {
		trace, err := w.storeLargeTrace(ctx, fetch.getWriter(index), source, true)
		if err != nil {
			return nil, err
		}
		fetch.addTrace(index, trace)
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
