package materialize

import (
	"context"
	"math"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxWaitAfterBucket is how long after the end of its path's bucket a link waits for a nearer window. The rest of
// the 2-minute deadline is for one step of the link cursor (20 s) and for the lag that a failure may cause (55 s).
const maxWaitAfterBucket = 45 * time.Second

// deferral is a member with links in one direction whose targets can still open a nearer window. Its task follows
// those links again at Task.Due, and until then its anchor keeps the traces behind them recoverable.
type deferral struct {
	member registry.Member
	queue  registry.Queue
	action registry.Action
	anchor model.Time
	// finalAt is the latest neighbor.finalAt of the linkCount links.
	finalAt   model.Time
	linkCount int
}

// getWaitLimit returns the time at which the links of a task with anchor stop waiting.
func (w *worker) getWaitLimit(anchor model.Time) model.Time {
	return w.settings.GetBucket(anchor).To.Add(maxWaitAfterBucket)
}

// getDueCursor returns the first link cursor at which every arrival before readTo is known.
func (w *worker) getDueCursor(readTo model.Time) model.Time {
	return w.settings.GetInterval(readTo.Add(-w.settings.Window)).To
}

// deferLink adds the link between d.member and candidate to d, unless it must be followed now. newest is the latest
// start that is known to be on the path.
func (t *traversal) deferLink(d *deferral, v *visit, candidate *neighbor, newest model.Time) (isDeferred bool) {
	if candidate.finalAt == 0 {
		return false
	}
	// A link that arrives later can have a source that opened up to a window earlier. See isDeferredFrom.
	earliestSource := t.settings.GetInterval(newest.Add(-t.settings.Window)).From
	anchor := max(v.anchor, t.settings.GetBucket(newest).From, earliestSource)
	if t.getReadTo() >= t.getWaitLimit(anchor) {
		return false
	}
	if d.linkCount == 0 || anchor < d.anchor {
		d.anchor = anchor
	}
	d.finalAt, d.linkCount = max(d.finalAt, candidate.finalAt), d.linkCount+1
	// The source of a link that is not final is the later of the two traces.
	if candidate.Start > d.member.Trace.Start {
		d.action, v.deferredAnchor = registry.FollowAllIncoming, d.anchor
	}
	return true
}

// deferSource defers the linkCount links of a representative that opened after the cursor until the cursor has passed
// it, since even the windows before it are not all known. A batch of claims from a backlog can have such traces.
func (t *traversal) deferSource(queue registry.Queue, source *node, linkCount int) {
	start := source.trace.Start
	for _, v := range source.visits {
		t.plan.addDeferral(deferral{
			member: registry.Member{Record: v.record, Trace: source.trace}, queue: queue, linkCount: linkCount,
			anchor: t.settings.GetInterval(start).From, finalAt: start.Add(t.settings.Window),
		})
	}
}

// isDeferredFrom reports whether a deferral covers the incoming links of v that arrived at or after arrival.
func (t *traversal) isDeferredFrom(v visit, arrival model.Time) bool {
	return v.deferredAnchor != 0 && v.deferredAnchor <= max(v.anchor, arrival.Add(-t.settings.Window))
}

// enqueueDeferrals adds the task of each planned deferral whose member was not dropped from the plan.
func (t *traversal) enqueueDeferrals() {
	for _, d := range t.plan.deferrals {
		if t.isDropped(d.member) {
			continue
		}
		// The oldest link is final by this time, and the others can then wait with a later anchor.
		oldestFinalAt := d.anchor.Add(t.settings.Window + t.settings.ReportInterval + t.settings.Lookback)
		readTo := min(d.finalAt, oldestFinalAt, t.getWaitLimit(d.anchor))
		task := registry.Task{
			ID:     registry.TaskID{Queue: d.queue.GetDeferredQueue(), Anchor: d.anchor},
			Action: d.action, Due: t.getDueCursor(readTo),
		}
		for range max(d.getReservedCount(), 1) {
			t.plan.Links.Tasks = appendMember(t.plan.Links.Tasks, task, d.member)
		}
	}
}

// getReservedCount returns the number of members for which d reserves capacity in its group: the targets of the
// representative's own links. The task lists its member once for each.
func (d deferral) getReservedCount() int {
	if d.queue == registry.DirectLinks && d.action == registry.FollowLinks {
		return d.linkCount
	}
	return 0
}

// countReserved returns the sum of getReservedCount over the committed and planned deferrals of record.
func (t *traversal) countReserved(snapshot *registry.Snapshot, record registry.RecordKey) int {
	if t.plan.reservedCounts == nil {
		counts := map[registry.RecordKey]int{}
		snapshot.VisitDeferredTasks(registry.DeferredDirectLinks, math.MaxInt64, func(task registry.Task) bool {
			for index := 0; index < len(task.Members) && task.Action == registry.FollowLinks; index++ {
				counts[task.Members[index].Record]++
			}
			return true
		})
		for _, d := range t.plan.deferrals {
			counts[d.member.Record] += d.getReservedCount()
		}
		t.plan.reservedCounts = counts
	}
	return t.plan.reservedCounts[record]
}

// resumeTasks moves the deferred tasks that are due at the end of the scan back to queue.
func (s *linkScan) resumeTasks(ctx context.Context, queue registry.Queue) error {
	type step struct {
		member registry.Member
		action registry.Action
	}
	for {
		// Tasks are in order of anchor, so the first of equal steps has the longest reach.
		isResumed := map[step]bool{}
		err := s.shard.Read(func(snapshot *registry.Snapshot) {
			snapshot.VisitDeferredTasks(queue.GetDeferredQueue(), s.starts.To, func(task registry.Task) bool {
				resumed := registry.Task{ID: registry.TaskID{Queue: queue, Anchor: task.ID.Anchor}, Action: task.Action}
				for _, member := range task.Members {
					if current := (step{member, task.Action}); !isResumed[current] {
						isResumed[current], s.tasks = true, appendMember(s.tasks, resumed, member)
						s.memberCount++
					}
				}
				s.finished = append(s.finished, task.ID)
				return s.memberCount < maxScanMembers
			})
		})
		if err != nil || s.memberCount < maxScanMembers {
			return err
		}
		if err := s.commitTasks(ctx, 0); err != nil {
			return err
		}
	}
}
