package materialize

import (
	"context"
	"iter"
	"maps"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/store/registry"
)

const (
	// maxScanMembers limits the task members that one command of a scan carries.
	maxScanMembers = 16 << 10
	// maxScanLookups limits the targets of one lookup, which reads each filter of the trace index at most once.
	maxScanLookups = 16 << 10
	// maxConcurrentScans limits the buckets whose first targets are read together. They are matched in order.
	maxConcurrentScans = 4
)

// linkScan finds the stored members that are linked with the windows of one range, and enqueues
// tasks for them. These become eligible when the link cursor has moved, so an interrupted scan is
// repeated first.
type linkScan struct {
	*linkWorker
	starts model.TimeRange
	limits model.Limits
	// seenTargets removes most repeated targets. A repeat only wastes work.
	seenTargets map[model.TraceID]bool
	tasks       []registry.Task
	memberCount int
	// Only finishWaitingLinks sets finished and provisional.
	finished    []registry.TaskID
	provisional registry.ProvisionalUpdate
}

// newLinkScan returns a scan of the windows that opened between the link cursor and to.
func (l *linkWorker) newLinkScan(to model.Time) *linkScan {
	return &linkScan{
		linkWorker: l, starts: model.TimeRange{From: l.cursor, To: to},
		limits: l.config.Metadata.GetState().Limits, seenTargets: map[model.TraceID]bool{},
	}
}

// advanceCursor scans the windows that opened between the link cursor and to, and moves the cursor to to.
func (l *linkWorker) advanceCursor(ctx context.Context, to model.Time) error {
	scan := l.newLinkScan(to)
	if starts, isAvailable := l.clampRange(scan.starts); isAvailable {
		if err := scan.matchBuckets(ctx, starts); err != nil {
			return err
		}
	}
	if err := scan.matchWatches(ctx); err != nil {
		return err
	}
	l.cursor, l.cache, l.isLarge = to, lookupCache{}, map[registry.RecordKey]bool{}
	maps.DeleteFunc(l.spentBudgets, func(bucket model.Time, _ int) bool {
		return bucket.Add(l.settings.Bucket+l.settings.Lookback) < scan.starts.From
	})
	return scan.commitTasks(ctx, 0)
}

// matchBuckets enqueues the members to which the windows that opened in starts link. A task's anchor is in the bucket
// of the first such window, so that it delays no earlier bucket of a backlog. A stop of the cluster counts as
// one bucket.
func (s *linkScan) matchBuckets(ctx context.Context, starts model.TimeRange) error {
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxConcurrentScans)
	// A build of the filter does not change the hashes of this copy.
	filter, previous := s.filter, make(chan struct{})
	close(previous)
	for from := s.starts.From; starts.From < starts.To; from = starts.From {
		lastBucket := s.settings.GetBucket(s.config.Metadata.GetState().Expiry.SkipGap(starts.From))
		part := model.TimeRange{From: starts.From, To: min(lastBucket.To, starts.To)}
		anchor, predecessor, done := from, previous, make(chan struct{})
		scans.Go(func() error {
			err := s.config.Index.VisitLinkTargets(ctx, part, filter.MayContain, func(targets []model.TraceID) error {
				if err := notify.Wait(ctx, predecessor); err != nil {
					return err
				}
				return s.matchTargets(ctx, anchor, targets)
			})
			if err == nil {
				err = notify.Wait(ctx, predecessor)
			}
			if err == nil {
				close(done)
			}
			return err
		})
		starts.From, previous = part.To, done
	}
	return scans.Wait()
}

// matchTargets enqueues the members whose trace IDs are in targets.
func (s *linkScan) matchTargets(ctx context.Context, anchor model.Time, targets []model.TraceID) error {
	for len(targets) > 0 {
		// The lookups of one part may build the filter for the next.
		var ids []model.TraceID
		for ; len(targets) > 0 && len(ids) < maxScanLookups; targets = targets[1:] {
			if len(s.seenTargets) >= s.getPlanLimit() {
				clear(s.seenTargets)
			}
			if target := targets[0]; s.filter.MayContain(target) && !s.seenTargets[target] {
				s.seenTargets[target], ids = true, append(ids, target)
			}
		}
		if err := s.matchDistinctTargets(ctx, anchor, ids); err != nil {
			return err
		}
	}
	return nil
}

func (s *linkScan) matchDistinctTargets(ctx context.Context, anchor model.Time, ids []model.TraceID) error {
	for len(ids) > 0 {
		err := s.shard.Read(func(snapshot *registry.Snapshot) {
			var memberships []registry.Membership
			for _, placements := range s.lookupTraces(snapshot, ids) {
				memberships, ids = snapshot.AppendMemberships(memberships, placements), ids[1:]
				if len(memberships) >= maxScanMembers {
					break
				}
			}
			for member, queue := range s.selectGrowingGroups(snapshot, memberships) {
				s.addTask(queue, anchor, registry.FollowIncoming, member)
			}
		})
		if err == nil {
			err = s.commitTasks(ctx, maxScanMembers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectGrowingGroups yields those of memberships whose groups can take a neighbor now, with the queue for that task.
func (s *linkScan) selectGrowingGroups(
	snapshot *registry.Snapshot, memberships []registry.Membership,
) iter.Seq2[registry.Member, registry.Queue] {
	return func(yield func(registry.Member, registry.Queue) bool) {
		headers := getHeaders(snapshot, memberships)
		for index, queue := range listLinkQueues(snapshot, memberships, headers, nil) {
			header, member := headers[index], memberships[index].Member
			// The traversal of a group that is activated later covers this range itself.
			if canGrow(header, queue, s.limits) && !member.Record.IsProvisional() && snapshot.IsActivated(header) &&
				!yield(member, queue) {
				return
			}
		}
	}
}

// matchWatches enqueues the windows that the members' earlier links were waiting for.
func (s *linkScan) matchWatches(ctx context.Context) error {
	for next := []byte(nil); ; {
		var watches []registry.Watch
		err := s.shard.Read(func(snapshot *registry.Snapshot) {
			watches, next = snapshot.ListWatches(next, s.starts.To, s.getEdgeLimit())
		})
		if err != nil {
			return err
		}
		ids := make([]model.TraceID, len(watches))
		for index, watch := range watches {
			ids[index] = watch.Target
		}
		table, err := s.lookupWindows(ctx, ids, s.starts)
		if err != nil {
			return err
		}
		for _, watch := range watches {
			for _, target := range table[watch.Target] {
				if target.Start <= watch.Deadline {
					member := registry.Member{Record: watch.Record, Trace: model.TraceKey{ID: watch.Target, Start: target.Start}}
					s.addTask(watch.Queue, s.starts.From, registry.AddMember, member)
				}
			}
		}
		if err := s.commitTasks(ctx, maxScanMembers); err != nil || next == nil {
			return err
		}
	}
}

func (s *linkScan) addTask(queue registry.Queue, anchor model.Time, action registry.Action, member registry.Member) {
	s.tasks = s.appendLinkTask(s.tasks, queue, anchor, action, member)
	s.memberCount++
}

// commitTasks commits the collected tasks and the worker's cursor, if the tasks have at least
// minMemberCount members.
func (s *linkScan) commitTasks(ctx context.Context, minMemberCount int) error {
	if s.memberCount < minMemberCount {
		return nil
	}
	// One trace can be in any number of groups. Its tasks are repeatable, so they need not commit together.
	for index := range s.tasks {
		for task := &s.tasks[index]; len(task.Members) > 2*maxScanMembers; task.Members = task.Members[maxScanMembers:] {
			part := *task
			part.Members = part.Members[:maxScanMembers]
			outcome := registry.Outcome{Links: &registry.LinkUpdate{Tasks: []registry.Task{part}}}
			if err := s.commitOutcome(ctx, s.shard.NewWriter(s.cursor), outcome); err != nil {
				return err
			}
		}
	}
	outcome := registry.Outcome{Links: &registry.LinkUpdate{Tasks: s.tasks, Cursor: s.cursor}, Finished: s.finished}
	outcome.Links.Provisional = s.provisional
	s.tasks, s.finished, s.provisional, s.memberCount = nil, nil, registry.ProvisionalUpdate{}, 0
	return s.commitOutcome(ctx, s.shard.NewWriter(s.cursor), outcome)
}
