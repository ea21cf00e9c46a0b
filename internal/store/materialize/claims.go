package materialize

import (
	"context"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	// maxBatchClaims limits the claims in a batch, so that the batch's rows fit in one Raft command.
	maxBatchClaims = 12 << 10
	// maxBacklogBatchClaims limits a batch that covers several intervals. The cursor advances only at the
	// end of a batch, and refusal, stall detection and the release of streams all follow the cursor.
	maxBacklogBatchClaims = 256
)

// getClaimLimit returns the anchor before which the claims of queue are due.
//
// Complete flows wait until every partition has reported their interval, so that all shards fetch from the same
// requests at about the same time. Incomplete shapes trail them by as much as they trail the reports: the shapes come
// right after the flows of their interval, and get less of the node as a backlog of flows grows.
func getClaimLimit(queue registry.Queue, state *registry.ShardState) model.Time {
	if progress := state.Progress; queue == registry.IncompleteClaims {
		return progress.CompleteCursor - (progress.Reported - progress.CompleteCursor)
	}
	return state.Progress.Reported
}

// runClaims stores the winning claims of queue, until an error occurs.
func (w *worker) runClaims(ctx context.Context, queue registry.Queue) error {
	hasWork := func(state *registry.ShardState) bool { return state.QueueHeads[queue] < getClaimLimit(queue, state) }
	for {
		var tasks []registry.Task
		var limit model.Time
		err := w.shard.WaitUntil(ctx, hasWork)
		if err == nil {
			err = w.shard.Read(func(snapshot *registry.Snapshot) {
				limit = getClaimLimit(queue, &snapshot.State)
				tasks = w.selectBatch(snapshot, queue, limit)
			})
		}
		if err == nil {
			err = w.runBatch(ctx, tasks, limit)
		}
		if err != nil {
			return err
		}
	}
}

// runBatch takes the result of selectBatch.
func (w *worker) runBatch(ctx context.Context, tasks []registry.Task, limit model.Time) (err error) {
	var claims, parentChecks []registry.Task
	for _, task := range tasks {
		if task.ID.Queue != registry.IncompleteClaims || task.Action < registry.CheckExternalParent {
			claims = append(claims, task)
		} else if task.Action == registry.CheckExternalParent {
			parentChecks = append(parentChecks, task)
		}
	}
	if len(claims) > 0 {
		err = w.storeClaims(ctx, claims, limit, 0)
	}
	if err == nil && len(parentChecks) > 0 {
		err = w.checkExternalParents(ctx, parentChecks)
	}
	if len(tasks) > 0 && len(claims)+len(parentChecks) == 0 {
		err = w.finishFragmentChecks(ctx, tasks)
	}
	return err
}

// joinTasks returns the members of tasks, and an outcome that finishes them.
func joinTasks(tasks []registry.Task) (members []registry.Member, outcome registry.Outcome) {
	members = make([]registry.Member, 0, countMembers(tasks))
	for _, task := range tasks {
		members, outcome.Finished = append(members, task.Members...), append(outcome.Finished, task.ID)
	}
	return members, outcome
}

// selectBatch returns tasks of queue before limit: those of the oldest interval, or of several small ones. All shards
// thus divide a backlog at the same times, unless their claims are too few to share requests.
func (w *worker) selectBatch(snapshot *registry.Snapshot, queue registry.Queue, limit model.Time) []registry.Task {
	if head := snapshot.State.QueueHeads[queue]; head < limit {
		// checkExternalParents for one bucket decides whether a flow is new in the next. See also getAnchorLimit.
		limit = min(limit, w.settings.GetBucket(head).To)
	}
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

func countMembers(tasks []registry.Task) (count int) {
	for _, task := range tasks {
		count += len(task.Members)
	}
	return count
}
