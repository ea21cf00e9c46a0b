package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/store/registry"
)

// maxKeptBatchClaims limits a batch of kept traces, which holds the shard's cursor until it commits.
const maxKeptBatchClaims = 4096

// runKeptClaims stores the traces that pins and keep rules have claimed, until an error occurs. They are due once the
// representatives of their time are stored.
func (w *worker) runKeptClaims(ctx context.Context) error {
	hasWork := func(state *registry.ShardState) bool {
		return state.QueueHeads[registry.KeptClaims] <= state.Progress.CompleteCursor
	}
	for {
		var batch claimBatch
		err := w.shard.WaitUntil(ctx, hasWork)
		if err == nil {
			err = w.shard.Read(func(snapshot *registry.Snapshot) {
				tasks := snapshot.ListTasks(registry.KeptClaims, snapshot.State.Progress.CompleteCursor+1, maxKeptBatchClaims)
				batch.claims, batch.outcome = joinTasks(tasks)
				batch.claims = snapshot.SelectUnstoredClaims(batch.claims)
			})
		}
		if err == nil {
			err = w.storeKeptClaims(ctx, &batch)
		}
		if err != nil {
			return err
		}
	}
}

func (w *worker) storeKeptClaims(ctx context.Context, batch *claimBatch) error {
	if err := w.findKeptWindows(ctx, batch); err != nil {
		return err
	}
	// No erasure has frozen the packs at the anchor of a task.
	packTime := getNewestStart(batch.windows)
	for _, task := range batch.outcome.Finished {
		packTime = max(packTime, task.Anchor)
	}
	batch.writer = w.shard.NewWriter(packTime, batch.outcome.Finished...)
	missing, err := w.config.Shards.PutKeptCopies(ctx, batch.writer, batch.lost)
	if err != nil {
		return err
	}
	w.lostTraces.Add(float64(len(missing)))
	batch.lost = missing
	largeIndexes, err := w.storeTraces(ctx, w.keptFetcher, batch.windows, batch.writer, batch.addTrace)
	if err != nil {
		return err
	}
	for _, index := range largeIndexes {
		trace, err := w.storeLargeTrace(ctx, batch.writer, batch.windows[index], false)
		if err != nil {
			return err
		}
		batch.addTrace(index, trace)
	}
	for _, claim := range batch.lost {
		w.markLoss(&batch.outcome, claim.Record.Bucket)
	}
	return batch.writer.Commit(ctx, batch.outcome)
}

// findKeptWindows sets batch.windows, and moves the claims without a window to batch.lost.
func (w *worker) findKeptWindows(ctx context.Context, batch *claimBatch) error {
	if len(batch.claims) == 0 {
		return nil
	}
	table, err := w.lookupMembers(ctx, batch.claims)
	if err != nil {
		return err
	}
	batch.claims = slices.DeleteFunc(batch.claims, func(claim registry.Member) bool {
		found := table.getWindow(claim.Trace)
		if found.Window == nil {
			batch.lost = append(batch.lost, claim)
		} else {
			found.isOnlyKept = true
			batch.windows = append(batch.windows, found)
		}
		return found.Window == nil
	})
	return nil
}
