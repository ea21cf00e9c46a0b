package materialize

import (
	"context"
	"fmt"

	"flowdedup/internal/model"
	"flowdedup/internal/registry"
)

const (
	// maxBatchClaims limits the claims of one queue in a batch, so that the batch's rows fit in one Raft command.
	maxBatchClaims = 12 << 10
	// maxBacklogBatchClaims limits a batch that covers several intervals. The cursor advances only at the
	// end of a batch, and refusal, stall detection and the release of streams all follow the cursor.
	maxBacklogBatchClaims = 256
	// A batch of complete flows takes up to maxShapesPerFlow incomplete shapes for each, while the shard has at most
	// maxSharedBacklogIntervals to store.
	maxShapesPerFlow          = 3
	maxSharedBacklogIntervals = 2
)

// runClaims stores the winning claims of one queue. It takes an interval only when every partition
// has reported it, so all shards fetch from the same requests at about the same time. The worker for
// incomplete shapes gets only those that were not stored together with their interval's complete flows.
func (w *worker) runClaims(ctx context.Context, isComplete bool) error {
	queue := registry.GetClaimQueue(isComplete)
	getLimit := func(state *registry.ShardState) model.Time {
		if isComplete {
			return state.Progress.Reported
		}
		return state.Progress.CompleteCursor
	}
	hasWork := func(state *registry.ShardState) bool {
		// The reports of each interval change state, so a worker notices the end of a deferral.
		isDeferred := !isComplete && w.config.Metadata.GetState().DefersIncompleteShapes
		return !isDeferred && state.QueueHeads[queue] < getLimit(state)
	}
	return w.runBatches(ctx, hasWork, func(snapshot *registry.Snapshot) ([]registry.Task, model.Time) {
		limit := getLimit(&snapshot.State)
		tasks := w.selectBatch(snapshot, queue, limit)
		if isComplete && len(tasks) > 0 {
			tasks = w.appendIncompleteTasks(snapshot, tasks)
		}
		return tasks, limit
	})
}

// runLargeClaims stores the claims that runClaims has passed on, one at a time. They hold back neither the other
// claims nor Progress.CompleteCursor, so that a trace which takes minutes causes no refusal and no failover.
func (w *worker) runLargeClaims(ctx context.Context) error {
	hasWork := func(state *registry.ShardState) bool {
		return state.QueueHeads[registry.LargeClaims] < state.Progress.Reported
	}
	return w.runBatches(ctx, hasWork, func(snapshot *registry.Snapshot) ([]registry.Task, model.Time) {
		limit := snapshot.State.Progress.Reported
		return snapshot.ListTasks(registry.LargeClaims, limit, 1), limit
	})
}

// runBatches passes the results of selectTasks to storeClaims whenever hasWork is true, until an error occurs.
func (w *worker) runBatches(
	ctx context.Context, hasWork func(*registry.ShardState) bool,
	selectTasks func(*registry.Snapshot) (tasks []registry.Task, limit model.Time),
) error {
	for {
		if err := w.shard.WaitUntil(ctx, hasWork); err != nil {
			return err
		}
		var tasks []registry.Task
		var limit model.Time
		err := w.shard.Read(func(snapshot *registry.Snapshot) { tasks, limit = selectTasks(snapshot) })
		if err == nil && len(tasks) > 0 {
			err = w.storeClaims(ctx, tasks, limit)
		}
		if err != nil {
			return err
		}
	}
}

// selectBatch returns tasks of queue before limit: those of the oldest interval, or of several small ones.
func (w *worker) selectBatch(snapshot *registry.Snapshot, queue registry.Queue, limit model.Time) []registry.Task {
	tasks := snapshot.ListTasks(queue, limit, maxBacklogBatchClaims)
	if len(tasks) == 0 {
		return nil
	}
	if oldest := w.settings.GetInterval(tasks[0].ID.Anchor); oldest.Contains(tasks[len(tasks)-1].ID.Anchor) {
		return snapshot.ListTasks(queue, min(limit, oldest.To), maxBatchClaims)
	}
	return tasks
}

// appendIncompleteTasks adds the incomplete shapes of the intervals of tasks, which are in the same requests. They
// must not cause refusal, so it omits them if the shard is behind or if they far outnumber the complete flows.
func (w *worker) appendIncompleteTasks(snapshot *registry.Snapshot, tasks []registry.Task) []registry.Task {
	first, last := tasks[0].ID.Anchor, tasks[len(tasks)-1].ID.Anchor
	hasOlderShapes := snapshot.State.QueueHeads[registry.IncompleteClaims] < first
	isBehind := snapshot.State.Progress.Reported > first.Add(maxSharedBacklogIntervals*w.settings.ReportInterval)
	if hasOlderShapes || isBehind || w.config.Metadata.GetState().DefersIncompleteShapes {
		return tasks
	}
	limit := min(maxShapesPerFlow*countMembers(tasks), maxBatchClaims)
	if shapes := snapshot.ListTasks(registry.IncompleteClaims, last+1, limit+1); countMembers(shapes) <= limit {
		return append(tasks, shapes...)
	}
	return tasks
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

// storeClaims creates the records of tasks and finishes them. If spans of a claimed trace were
// lost, it marks the bucket and searches the windows that opened before limit for another trace.
func (w *worker) storeClaims(ctx context.Context, tasks []registry.Task, limit model.Time) error {
	var outcome registry.Outcome
	var claims, lost []registry.Member
	for _, task := range tasks {
		outcome.Finished, claims = append(outcome.Finished, task.ID), append(claims, task.Members...)
	}
	first := tasks[0].ID
	if len(claims) >= maxBacklogBatchClaims {
		w.waitForOtherShards(ctx, first)
	}
	table, err := w.lookupMembers(ctx, claims)
	if err != nil {
		return err
	}
	windows, found := make([]window, 0, len(claims)), claims[:0]
	for _, claim := range claims {
		claimed := table.getWindow(claim.Trace)
		if claimed.Window == nil || claimed.Fingerprint != claim.Record.Fingerprint {
			if claim.Trace.ID != (model.TraceID{}) {
				w.lostTraces.Inc()
			}
			lost = append(lost, claim)
			continue
		}
		windows, found = append(windows, claimed), append(found, claim)
	}
	writer := w.shard.NewWriter(getNewestStart(windows), outcome.Finished...)
	largeIndexes, err := w.storeClaimedTraces(ctx, first.Queue, writer, windows, func(index int, trace *storedTrace) {
		if claim := found[index]; trace == nil {
			lost = append(lost, claim)
		} else {
			writer.PutRepresentative(newRepresentative(claim, windows[index], trace))
		}
	})
	for _, index := range largeIndexes {
		id := registry.TaskID{Queue: registry.LargeClaims, Anchor: first.Anchor}
		outcome.Claims = append(outcome.Claims, registry.Task{ID: id, Members: found[index : index+1]})
	}
	if err == nil && len(lost) > 0 {
		err = w.replaceClaims(ctx, &outcome, lost, limit)
	}
	if err != nil {
		return err
	}
	return writer.Commit(ctx, outcome)
}

// storeClaimedTraces is fetcher.storeTraces for the claims of queue.
func (w *worker) storeClaimedTraces(
	ctx context.Context, queue registry.Queue, writer *registry.Writer, windows []window, visit traceVisitor,
) (largeIndexes []int, err error) {
	if queue == registry.CompleteClaims {
		return w.completeFetcher.storeTraces(ctx, writer, windows, visit)
	}
	if queue == registry.IncompleteClaims {
		return w.incompleteFetcher.storeTraces(ctx, writer, windows, visit)
	}
	for index, source := range windows {
		trace, err := w.storeLargeTrace(ctx, writer, source, true)
		if err != nil {
			return nil, err
		}
		visit(index, trace)
	}
	return nil, nil
}

func newRepresentative(claim registry.Member, source window, trace *storedTrace) registry.Representative {
	return registry.Representative{
		Record: claim.Record, Trace: registry.StoredTrace{TraceKey: claim.Trace, Location: trace.location},
		IsComplete: source.IsComplete, SpanCount: trace.spanCount, LinkTargets: source.LinkTargets, Shape: trace.shape,
	}
}
