package materialize

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A large linked trace can take minutes to store, so a job stores it apart from the link worker. If that takes too
// long, the plan commits with a task in place of the member, which is then postponed. Its group counts it against the
// limits and does not admit it again. The task's anchor keeps the traces around it recoverable, and its links are
// followed again once it has joined, because the scans have not matched it meanwhile.

// largeJobTimeout is the time for which a plan waits for its large traces.
const largeJobTimeout = 10 * time.Second

// largeJob stores the spans of large linked traces. A shard has at most one.
type largeJob struct {
	// lifetime ends when the job has set the other fields.
	lifetime context.Context
	// traces has an entry for each trace of the job, which is nil if spans are lost.
	traces map[model.TraceKey]*storedTrace
	err    error
}

// startLargeJob requires that the shard has no job. The job ends with ctx, and so outlives a restart of the worker.
func (w *worker) startLargeJob(ctx context.Context, windows []window) {
	lifetime, finish := context.WithCancel(context.WithoutCancel(ctx))
	job := &largeJob{lifetime: lifetime, traces: map[model.TraceKey]*storedTrace{}}
	w.largeJob = job
	go func() {
		defer finish()
		writer := w.shard.NewLargeMemberWriter(getNewestStart(windows))
		for _, source := range windows {
			if job.traces[source.getKey()], job.err = w.storeLargeTrace(ctx, writer, source, false); job.err != nil {
				return
			}
		}
		job.err = writer.Commit(ctx, registry.Outcome{})
	}()
}

// takeLargeJob waits until the shard's job has ended, and removes and returns it. It returns nil if there is none.
func (w *worker) takeLargeJob() *largeJob {
	job := w.largeJob
	if w.largeJob = nil; job != nil {
		<-job.lifetime.Done()
	}
	return job
}

func (w *worker) isLargeJobRunning() bool {
	return w.largeJob != nil && w.largeJob.lifetime.Err() == nil
}

// storeLargeAdditions stores the entries with numbers in the plan's table, and passes each number to visit. It sets
// isPostponed in the entries that it does not wait for.
func (t *traversal) storeLargeAdditions(
	ctx context.Context, writer *registry.Writer, numbers []int, visit traceVisitor,
) error {
	entries := t.plan.traces.entries
	if len(numbers) == 0 || !t.canPostpone(numbers) {
		for _, number := range numbers {
			trace, err := t.storeLargeTrace(ctx, writer, entries[number].window, false)
			if err != nil {
				return err
			}
			visit(number, trace)
		}
		return nil
	}
	var finished largeJob
	if t.largeJob == nil && len(t.postponed) == 0 {
		windows := make([]window, len(numbers))
		for index, number := range numbers {
			windows[index] = entries[number].window
		}
		if t.startLargeJob(ctx, windows); host.Sleep(t.largeJob.lifetime, largeJobTimeout) != nil {
			finished = *t.takeLargeJob()
		}
	}
	for _, number := range numbers {
		trace, isFinished := finished.traces[entries[number].getKey()]
		entries[number].isPostponed = !isFinished
		visit(number, trace)
	}
	return finished.err
}

// canPostpone reports whether tasks can replace the additions of the entries with numbers, which it sorts. They must
// fit in the plan's command.
func (t *traversal) canPostpone(numbers []int) bool {
	slices.Sort(numbers)
	memberCount := 0
	for _, added := range t.plan.additions {
		from, _ := slices.BinarySearch(numbers, added.from)
		to, _ := slices.BinarySearch(numbers, added.to)
		memberCount += to - from
	}
	return memberCount <= maxScanMembers
}

// postponeMember plans a task in place of the member of added with number.
func (t *traversal) postponeMember(added addition, number int) {
	entry, g := &t.plan.traces.entries[number], added.group
	member := registry.Member{Record: added.record, Trace: entry.getKey()}
	// Every path to the member has both of these traces. added.anchor can be that of an earlier task (see maxAnchor), and
	// tasks that inherit it from each other would stop the shard's cursor.
	newest := max(g.header.Representative.Start, entry.Start)
	anchor := max(added.anchor, t.settings.GetInterval(newest).From)
	t.plan.largeTasks[number] = appendMember(t.plan.largeTasks[number], registry.NewLargeMemberTask(anchor), member)
	if added.isBudgeted {
		g.growth.BudgetedCount++
	}
	g.postponed = append(g.postponed, member.Trace)
	t.postponed[added.record] = g.postponed
}

// loadPostponed sets postponed from the shard's tasks, and returns those.
func (l *linkWorker) loadPostponed() (tasks []registry.Task, err error) {
	err = l.shard.Read(func(snapshot *registry.Snapshot) { tasks = snapshot.ListLargeMemberTasks() })
	l.postponed = map[registry.RecordKey][]model.TraceKey{}
	for _, task := range tasks {
		for _, member := range task.Members {
			l.postponed[member.Record] = append(l.postponed[member.Record], member.Trace)
		}
	}
	return tasks, err
}

// advancePostponed adds the postponed members that a finished job has stored, and starts a job for the oldest other.
func (l *linkWorker) advancePostponed(ctx context.Context) error {
	if l.isLargeJobRunning() || l.largeJob == nil && len(l.postponed) == 0 {
		return nil
	}
	if job := l.takeLargeJob(); job != nil {
		if err := l.finishLargeTasks(ctx, job); err != nil {
			return err
		}
	}
	tasks, err := l.loadPostponed()
	if err != nil || len(tasks) == 0 {
		return err
	}
	table, err := l.lookupMembers(ctx, tasks[0].Members[:1])
	if err != nil {
		return err
	}
	trace := tasks[0].Members[0].Trace
	if source := table.getWindow(trace); source.Window != nil {
		l.startLargeJob(ctx, []window{source})
		return nil
	}
	l.lostTraces.Inc()
	if err := l.finishLargeTasks(ctx, &largeJob{traces: map[model.TraceKey]*storedTrace{trace: nil}}); err != nil {
		return err
	}
	return l.advancePostponed(ctx)
}

// finishLargeTasks finishes the tasks for the traces of job, which has ended.
func (l *linkWorker) finishLargeTasks(ctx context.Context, job *largeJob) error {
	if job.err != nil {
		return job.err
	}
	tasks, err := l.loadPostponed()
	for ; err == nil && len(tasks) > 0; tasks = tasks[1:] {
		if trace, isFinished := job.traces[tasks[0].Members[0].Trace]; isFinished {
			err = l.finishLargeTask(ctx, tasks[0], trace)
		}
	}
	return err
}

// finishLargeTask adds the members of task to their groups, unless trace is nil, and enqueues their links.
func (l *linkWorker) finishLargeTask(ctx context.Context, task registry.Task, trace *storedTrace) error {
	links, key := &registry.LinkUpdate{}, task.Members[0].Trace
	outcome := registry.Outcome{Links: links, Finished: []registry.TaskID{task.ID}}
	if trace == nil || l.isNearLoss(l.config.Metadata.GetState().Losses, key.Start) {
		err := l.shard.Read(func(snapshot *registry.Snapshot) {
			for _, member := range task.Members {
				if member.Record.Bucket >= snapshot.State.ExpiredBefore {
					l.markLoss(&outcome, member.Record.Bucket)
				}
			}
		})
		if err != nil {
			return err
		}
	}
	if trace != nil {
		l.filter.AddID(key.ID)
		links.Traces = registry.StoredTraces{{TraceKey: key, Location: trace.location}}
		if err := l.addLargeMembers(links, task); err != nil {
			return err
		}
	}
	return l.commitOutcome(ctx, l.shard.NewWriter(l.cursor), outcome)
}

// addLargeMembers adds the only trace of links to the group of each member of task, with a task for its links.
func (l *linkWorker) addLargeMembers(links *registry.LinkUpdate, task registry.Task) error {
	memberships := make([]registry.Membership, len(task.Members))
	for index, member := range task.Members {
		growth := registry.Growth{Record: member.Record}
		growth.Traces.AddIndex(0)
		memberships[index].Member, links.Growths = member, append(links.Growths, growth)
	}
	return l.shard.Read(func(snapshot *registry.Snapshot) {
		for index, queue := range listLinkQueues(snapshot, memberships, getHeaders(snapshot, memberships), links.Traces) {
			links.Tasks = l.appendLinkTask(links.Tasks, queue, task.ID.Anchor, registry.FollowLinks, task.Members[index])
		}
	})
}
