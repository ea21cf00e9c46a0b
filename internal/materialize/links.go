package materialize

import (
	"context"

	"flowdedup/internal/model"
	"flowdedup/internal/registry"
)

// maxBatchMembers limits the members of the tasks that one traversal takes.
const maxBatchMembers = 4096

// linkWorker grows the groups of one shard. It is their only writer: if another has committed, its
// next commit fails on the version.
type linkWorker struct {
	*worker
	shardID model.Shard
	version uint64
	// cursor is registry.ShardState.LinkCursor. A traversal considers the windows that opened before it.
	cursor model.Time
	filter memberFilter
	// isAfterScan is true if the last step advanced the cursor.
	isAfterScan bool
}

func (w *worker) runLinks(ctx context.Context) error {
	links := &linkWorker{worker: w}
	err := w.shard.Read(func(snapshot *registry.Snapshot) {
		state := &snapshot.State
		links.shardID, links.version, links.cursor = state.Progress.Shard, state.LinkVersion, state.LinkCursor
	})
	for err == nil {
		var step func(context.Context) error
		err = w.shard.WaitUntil(ctx, func(state *registry.ShardState) bool {
			step = links.selectStep(state)
			return step != nil
		})
		if err == nil {
			err = step(ctx)
		}
	}
	return err
}

// selectStep returns the most urgent work, or nil. The cursor advances only when every activated
// group is fully traversed. Otherwise a member could be reached first by a task with a later anchor,
// which would not follow its oldest links.
func (l *linkWorker) selectStep(state *registry.ShardState) func(context.Context) error {
	hasTasks := func(queue registry.Queue) bool { return state.QueueHeads[queue] < l.cursor }
	reported := state.Progress.Reported
	var queues []registry.Queue
	switch {
	case hasTasks(registry.DirectLinks) || hasTasks(registry.IndirectLinks):
		queues = []registry.Queue{registry.DirectLinks, registry.IndirectLinks}
	case hasTasks(registry.CompleteRepresentatives):
		queues = []registry.Queue{registry.CompleteRepresentatives}
	case hasTasks(registry.IncompleteRepresentatives) && (l.isAfterScan || l.cursor == reported):
		queues = []registry.Queue{registry.IncompleteRepresentatives}
	case l.cursor < reported:
		return func(ctx context.Context) error { return l.advanceCursor(ctx, reported) }
	default:
		return nil
	}
	return func(ctx context.Context) error { return l.traverseQueues(ctx, queues) }
}

func (l *linkWorker) traverseQueues(ctx context.Context, queues []registry.Queue) error {
	l.isAfterScan = false
	var tasks []registry.Task
	remaining := maxBatchMembers
	err := l.shard.Read(func(snapshot *registry.Snapshot) {
		for index := 0; index < len(queues) && remaining > 0; index++ {
			for _, task := range snapshot.ListTasks(queues[index], l.cursor, remaining) {
				tasks, remaining = append(tasks, task), remaining-len(task.Members)
			}
		}
	})
	if err != nil {
		return err
	}
	return newTraversal(l).runTasks(ctx, tasks, remaining > 0)
}

// commitOutcome commits outcome, whose Links is set, under the worker's version.
func (l *linkWorker) commitOutcome(ctx context.Context, writer *registry.Writer, outcome registry.Outcome) error {
	outcome.Links.Version = l.version
	l.version++
	return writer.Commit(ctx, outcome)
}
