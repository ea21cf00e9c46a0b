package materialize

import (
	"context"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxWaitAfterBucket is how long after the end of its path's bucket a link waits for a nearer window. The rest of
// the 2-minute deadline is for one step of the link cursor (20 s) and for the lag that a failure may cause (55 s).
const maxWaitAfterBucket = 45 * time.Second

// deferral is a member with links in one direction whose targets can still open a nearer window, or that wait for
// the direct links of its group. Its task follows those links again at Task.Due, and until then its anchor keeps the
// traces behind them recoverable.
type deferral struct {
	member registry.Member
	queue  registry.Queue
	action registry.Action
	anchor model.Time
	// finalAt is the latest time for which one of the links waits.
	finalAt model.Time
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
	anchor := t.getDeferralAnchor(v, newest)
	if t.getReadTo() >= t.getWaitLimit(anchor) {
		return false
	}
	d.addLink(anchor, candidate.finalAt)
	// The source of a link that is not final is the later of the two traces.
	if candidate.Start > d.member.Trace.Start {
		d.action, v.deferredAnchor = registry.FollowAllIncoming, d.anchor
	}
	return true
}

// getDeferralAnchor returns the latest anchor that keeps the reach of a path of v whose latest start is newest.
func (t *traversal) getDeferralAnchor(v *visit, newest model.Time) model.Time {
	// A link that arrives later can have a source that opened up to a window earlier. See isDeferredFrom.
	earliestSource := t.settings.GetInterval(newest.Add(-t.settings.Window)).From
	return max(v.anchor, t.settings.GetBucket(newest).From, earliestSource)
}

func (d *deferral) addLink(anchor, finalAt model.Time) {
	if !d.hasLinks() || anchor < d.anchor {
		d.anchor = anchor
	}
	d.finalAt = max(d.finalAt, finalAt)
}

func (d *deferral) hasLinks() bool { return d.finalAt != 0 }

// deferSource defers the links of a representative that opened after the cursor until the cursor has passed
// it, since even the windows before it are not all known. A batch of claims from a backlog can have such traces.
func (t *traversal) deferSource(queue registry.Queue, source *node) {
	start := source.trace.Start
	for _, v := range source.visits {
		t.plan.addDeferral(deferral{
			member: registry.Member{Record: v.record, Trace: source.trace}, queue: queue,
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
		task := registry.Task{
			ID:     registry.TaskID{Queue: d.queue.GetDeferredQueue(), Anchor: d.anchor},
			Action: d.action, Due: t.getDeferralDue(d),
		}
		t.plan.Links.Tasks = appendMember(t.plan.Links.Tasks, task, d.member)
	}
}

// getDeferralDue returns the Task.Due of d.
func (w *worker) getDeferralDue(d deferral) model.Time {
	// The oldest link is final by this time, and the others can then wait with a later anchor.
	oldestFinalAt := d.anchor.Add(w.settings.Window + w.settings.ReportInterval + w.settings.Lookback)
	return w.getDueCursor(min(d.finalAt, oldestFinalAt, w.getWaitLimit(d.anchor)))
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
