package materialize

import (
	"context"
	"fmt"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	// maxBatchClaims limits the claims of one queue in a batch, so that the batch's rows fit in one Raft command.
	maxBatchClaims = 12 << 10
	// maxBacklogBatchClaims limits a batch that covers several intervals. The cursor advances only at the
	// end of a batch, and refusal, stall detection and the release of streams all follow the cursor.
	maxBacklogBatchClaims = 256
	// The fetch of a batch of complete flows takes up to maxShapesPerFlow incomplete shapes for each. In a backlog,
	// the other shapes wait for the fetches of the next maxSharingIntervals intervals.
	maxShapesPerFlow    = 3
	maxSharingIntervals = 2
)

// runCompleteClaims stores the winning claims of complete flows. It takes an interval only when every partition has
// reported it, so all shards fetch from the same requests at about the same time. The interval's incomplete shapes
// are in those requests too, so they share the fetch, and are committed after the complete flows.
func (w *worker) runCompleteClaims(ctx context.Context) error {
	hasWork := func(state *registry.ShardState) bool { return state.Progress.CompleteCursor < state.Progress.Reported }
	return w.runBatches(ctx, hasWork, func() error {
		takesShapes := !w.config.Metadata.GetState().DefersIncompleteShapes && w.incompleteLock.TryAcquire(1)
		if takesShapes {
			defer w.incompleteLock.Release(1)
		}
		return w.storeSelectedClaims(ctx, func(snapshot *registry.Snapshot) ([][]registry.Task, model.Time) {
			limit := snapshot.State.Progress.Reported
			batches := [][]registry.Task{w.selectBatch(snapshot, registry.CompleteClaims, limit)}
			if takesShapes && len(batches[0]) > 0 {
				batches = append(batches, w.selectSharedShapes(snapshot, batches[0]))
			}
			return batches, limit
		})
	})
}

// runIncompleteClaims stores the incomplete shapes that runCompleteClaims leaves.
func (w *worker) runIncompleteClaims(ctx context.Context) error {
	getLimit := func(state *registry.ShardState) model.Time {
		if cursor := state.Progress.CompleteCursor; cursor < state.Progress.Reported {
			return cursor.Add(-maxSharingIntervals * w.settings.ReportInterval)
		}
		return state.Progress.Reported
	}
	hasWork := func(state *registry.ShardState) bool {
		// The reports of each interval change state, so the worker notices the end of a deferral.
		return !w.config.Metadata.GetState().DefersIncompleteShapes &&
			state.QueueHeads[registry.IncompleteClaims] < getLimit(state)
	}
	return w.runBatches(ctx, hasWork, func() error {
		if err := w.incompleteLock.Acquire(ctx, 1); err != nil {
			return err
		}
		defer w.incompleteLock.Release(1)
		return w.storeSelectedClaims(ctx, func(snapshot *registry.Snapshot) ([][]registry.Task, model.Time) {
			limit := getLimit(&snapshot.State)
			return [][]registry.Task{w.selectBatch(snapshot, registry.IncompleteClaims, limit)}, limit
		})
	})
}

// runLargeClaims stores the claims that runClaims has passed on, one at a time. They hold back neither the other
// claims nor Progress.CompleteCursor, so that a trace which takes minutes causes no refusal and no failover.
func (w *worker) runLargeClaims(ctx context.Context) error {
	hasWork := func(state *registry.ShardState) bool {
		return state.QueueHeads[registry.LargeClaims] < state.Progress.Reported
	}
	return w.runBatches(ctx, hasWork, func() error {
		return w.storeSelectedClaims(ctx, func(snapshot *registry.Snapshot) ([][]registry.Task, model.Time) {
			limit := snapshot.State.Progress.Reported
			return [][]registry.Task{snapshot.ListTasks(registry.LargeClaims, limit, 1)}, limit
		})
	})
}

// runBatches calls storeBatch whenever hasWork is true, until an error occurs.
func (w *worker) runBatches(
	ctx context.Context, hasWork func(*registry.ShardState) bool, storeBatch func() error,
) (err error) {
	for err == nil {
		if err = w.shard.WaitUntil(ctx, hasWork); err == nil {
			err = storeBatch()
		}
	}
	return err
}

// selectBatch returns tasks of queue before limit: those of the oldest interval, or of several small ones. All shards
// thus divide a backlog at the same times, unless their claims are too few to share requests.
func (w *worker) selectBatch(snapshot *registry.Snapshot, queue registry.Queue, limit model.Time) []registry.Task {
	tasks, end := snapshot.ListTasks(queue, limit, maxBacklogBatchClaims), model.Time(0)
	for from, to, isSmall := 0, 0, true; from < len(tasks) && isSmall; from = to {
		interval := w.settings.GetInterval(tasks[from].ID.Anchor)
		for to < len(tasks) && interval.Contains(tasks[to].ID.Anchor) {
			to++
		}
		if isSmall = countMembers(tasks[from:to]) < minSharedTraces; isSmall || from == 0 {
			end = interval.To
		}
	}
	return snapshot.ListTasks(queue, min(limit, end), maxBatchClaims)
}

// selectSharedShapes returns the oldest incomplete shapes of the intervals that are finished with completeTasks. They
// must not cause refusal, so their number is limited, and there are none if the oldest are in much older requests.
func (w *worker) selectSharedShapes(snapshot *registry.Snapshot, completeTasks []registry.Task) []registry.Task {
	earliest := completeTasks[0].ID.Anchor.Add(-maxSharingIntervals * w.settings.ReportInterval)
	if snapshot.State.QueueHeads[registry.IncompleteClaims] < earliest {
		return nil
	}
	flowCount, end := countMembers(completeTasks), completeTasks[len(completeTasks)-1].ID.Anchor
	if hasWholeIntervals := flowCount < maxBatchClaims; hasWholeIntervals {
		end++
	}
	limit := min(maxShapesPerFlow*flowCount, maxBatchClaims)
	shapes := snapshot.ListTasks(registry.IncompleteClaims, end, limit)
	if countMembers(shapes) > limit {
		return shapes[:len(shapes)-1]
	}
	return shapes
}

func countMembers(tasks []registry.Task) (count int) {
	for _, task := range tasks {
		count += len(task.Members)
	}
	return count
}

// waitForOtherShards waits, for half a report interval at most, until all shards have stored the claims before first.
// Leaders that drifted apart in a backlog would each make the holders decompress every request again.
func (w *worker) waitForOtherShards(ctx context.Context, first registry.TaskID) {
	// A failure costs only that sharing.
	_, _, _ = w.barriers.Do(fmt.Sprint(first.Queue, first.Anchor), func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, w.settings.ReportInterval/2)
		defer cancel()
		return nil, w.config.Shards.WaitForClaims(ctx, first.Queue, first.Anchor)
	})
}
