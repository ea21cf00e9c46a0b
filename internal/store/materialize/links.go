package materialize

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/memberfilter"
	"flowdedup/internal/store/registry"
)

const (
	// maxBatchMembers limits the members of the tasks that one traversal takes.
	maxBatchMembers = 8192
	// intervalsPerScan is the usual step of the link cursor. Linked traces are spread over many requests,
	// and a longer step reads each of them fewer times.
	intervalsPerScan = 4
	// linkLagTolerance is the time that a step of the link cursor may take before links count as behind.
	linkLagTolerance = 20 * time.Second
)

// AreLinksBehind reports whether a shard that this node leads has a backlog of links. It does not block.
func (s *Service) AreLinksBehind() bool {
	return s.config.Registry.GetLinkLag() > (intervalsPerScan+1)*s.settings.ReportInterval+linkLagTolerance
}

// GetLinkBacklog returns state.NodeStatus.LinkBacklog. It does not block.
func (s *Service) GetLinkBacklog() time.Duration {
	// The tasks of a step have its start as their anchor, and should be finished when the next step is due.
	lag := s.config.Registry.GetLinkTaskLag()
	if lag <= (2*intervalsPerScan+1)*s.settings.ReportInterval+linkLagTolerance {
		return 0
	}
	return lag
}

// linkWorker grows the groups of one shard. It is their only writer: if another has committed, its
// next commit fails on the version.
type linkWorker struct {
	*worker
	shardID model.Shard
	version uint64
	// editError is that of a commit of editGroups, whose outcome is then unknown.
	editError error
	// cursor is registry.ShardState.LinkCursor. A traversal considers the windows that opened before it.
	cursor    model.Time
	filter    memberfilter.Filter
	cache     lookupCache
	predictor predictor
	sample    groupSample
	// postponed has the large members that wait in a task, by record.
	postponed map[registry.RecordKey][]model.TraceKey
	// isLarge has the result for each group that was measured since the cursor moved.
	isLarge map[registry.RecordKey]bool
	// spentBudgets has, for recent buckets, the limit under which a reservation was not granted in full.
	spentBudgets map[model.Time]int
}

func (w *worker) runLinks(ctx context.Context) error {
	links := &linkWorker{worker: w, isLarge: map[registry.RecordKey]bool{}, spentBudgets: map[model.Time]int{}}
	err := w.shard.Read(func(snapshot *registry.Snapshot) {
		state := &snapshot.State
		links.shardID, links.version, links.cursor = state.Progress.Shard, state.LinkVersion, state.LinkCursor
	})
	if err == nil {
		err = links.finishWaitingLinks(ctx)
	}
	if err == nil {
		_, err = links.loadPostponed()
	}
	for err == nil {
		if err = links.advancePostponed(ctx); err == nil {
			err = links.runStep(ctx)
		}
	}
	return err
}

// runStep waits for work and does one batch of it. The cursor advances only when every activated group
// is fully traversed. Otherwise a member could be reached first by a task with a later anchor, which
// would not follow its oldest links.
func (l *linkWorker) runStep(ctx context.Context) error {
	var hasTasks bool
	var target model.Time
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	if l.largeJob != nil {
		defer context.AfterFunc(l.largeJob.lifetime, cancel)()
	}
	err := l.waitWhileIdle(waitContext, func(state *registry.ShardState) bool {
		heads := &state.QueueHeads
		head := min(heads[registry.DirectLinks], heads[registry.IndirectLinks], heads[registry.CompleteRepresentatives],
			heads[registry.LargeRepresentatives])
		// A backlog of kept traces or of incomplete shapes must not delay the groups of complete flows.
		if target = l.getTarget(state); target <= l.cursor {
			head = min(head, heads[registry.KeptRepresentatives], heads[registry.IncompleteRepresentatives])
		}
		hasTasks = head < l.cursor
		return hasTasks || target > l.cursor
	})
	switch {
	case waitContext.Err() != nil && l.editError == nil:
		return ctx.Err()
	case err != nil:
		return err
	case hasTasks:
		return l.traverseQueues(ctx)
	default:
		return l.advanceCursor(ctx, target)
	}
}

// getTarget returns the time to which the cursor can advance. It follows the stored representatives, so
// that their groups and the older ones grow in one traversal. It waits for incomplete shapes too, but
// for one interval at most.
func (l *linkWorker) getTarget(state *registry.ShardState) model.Time {
	complete, interval := state.Progress.CompleteCursor, l.settings.ReportInterval
	stored := min(complete, max(state.QueueHeads[registry.IncompleteClaims], complete.Add(-interval)))
	bucket := l.settings.GetBucket(stored).From
	return bucket + (stored - bucket).Truncate(intervalsPerScan*interval)
}

func (l *linkWorker) traverseQueues(ctx context.Context) error {
	var tasks []registry.Task
	var maxAnchor model.Time
	var provisionalBuckets []model.Time
	remaining, isFrontier := maxBatchMembers, false
	err := l.shard.Read(func(snapshot *registry.Snapshot) {
		maxAnchor = snapshot.State.GetLowestLinkAnchor()
		provisionalBuckets = snapshot.ListProvisionalBuckets()
		takeTasks := func(queue registry.Queue) bool {
			for _, task := range snapshot.ListTasks(queue, l.getAnchorLimit(queue, &snapshot.State), remaining) {
				tasks, remaining = append(tasks, task), remaining-len(task.Members)
			}
			return remaining > 0
		}
		isFrontier = l.hasEarlierRepresentatives(&snapshot.State) ||
			takeTasks(registry.DirectLinks) && takeTasks(registry.IndirectLinks)
		if isFrontier && takeTasks(registry.CompleteRepresentatives) && takeTasks(registry.LargeRepresentatives) {
			// The groups of flows wait for a whole traversal, so it has one task of kept traces, and only without theirs.
			if len(tasks) == 0 {
				tasks = snapshot.ListTasks(registry.KeptRepresentatives, l.cursor, 1)
			}
			takeTasks(registry.IncompleteRepresentatives)
		}
	})
	if err != nil {
		return err
	}
	replaceVersion5Actions(tasks)
	return newTraversal(l, maxAnchor, provisionalBuckets).runTasks(ctx, tasks, isFrontier)
}

// hasEarlierRepresentatives reports whether the representatives that a traversal would activate next are of a bucket
// before that of every link task. They then go first. No link task has their groups.
func (l *linkWorker) hasEarlierRepresentatives(state *registry.ShardState) bool {
	heads := &state.QueueHeads
	oldest := min(heads[registry.CompleteRepresentatives], l.cursor)
	return oldest < l.cursor &&
		l.settings.GetBucket(oldest).To <= min(heads[registry.DirectLinks], heads[registry.IndirectLinks])
}

// getAnchorLimit returns the anchor before which a traversal takes the tasks of queue. It activates the representatives
// of one bucket only, so that no bucket of a backlog waits for the groups of a later one.
func (l *linkWorker) getAnchorLimit(queue registry.Queue, state *registry.ShardState) model.Time {
	if !queue.HasRepresentatives() {
		return l.cursor
	}
	return min(l.cursor, l.settings.GetBucket(min(state.QueueHeads[queue], l.cursor)).To)
}

// commitOutcome commits outcome, whose Links is set, under the worker's version.
func (l *linkWorker) commitOutcome(ctx context.Context, writer *registry.Writer, outcome registry.Outcome) error {
	if err := l.linkCommitLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.linkCommitLock.Release(1)
	outcome.Links.Growths = slices.DeleteFunc(outcome.Links.Growths, func(growth registry.Growth) bool {
		return l.isClosed(growth.Record)
	})
	outcome.Links.Version = l.version
	l.version++
	return writer.Commit(ctx, outcome)
}

// getFilterLimit returns the number of IDs for which the shard's part of the memory budget suffices.
func (w *worker) getFilterLimit() int {
	return max(int(w.config.MemoryBudget/2/int64(w.ledShardCount.Load())), memberfilter.MinLimit)
}
