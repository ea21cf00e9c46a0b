package materialize

import (
	"math"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// Direct links come first, also while they wait for a nearer window. So a representative with a deferred link reserves
// capacity in its group for each of its link targets. That is an upper bound, since some of them are members already or
// never arrive. An indirect link for which only reserved capacity remains therefore waits, and truncates nothing.

// getReservationEnd returns the link cursor for which the links of record's representative wait, or zero.
func (t *traversal) getReservationEnd(snapshot *registry.Snapshot, record registry.RecordKey) model.Time {
	if t.plan.reservationEnds == nil {
		ends := map[registry.RecordKey]model.Time{}
		snapshot.VisitDeferredTasks(registry.DeferredDirectLinks, math.MaxInt64, func(task registry.Task) bool {
			for index := 0; index < len(task.Members) && task.Action == registry.FollowLinks; index++ {
				ends[task.Members[index].Record] = max(ends[task.Members[index].Record], task.Due)
			}
			return true
		})
		for _, d := range t.plan.deferrals {
			if d.queue == registry.DirectLinks && d.action == registry.FollowLinks {
				ends[d.member.Record] = max(ends[d.member.Record], t.getDeferralDue(d))
			}
		}
		t.plan.reservationEnds = ends
	}
	return t.plan.reservationEnds[record]
}

// isReservedFor reports whether the group of record has reserved capacity for candidate, which then joins as a direct
// member whichever path reaches it first.
func (t *traversal) isReservedFor(snapshot *registry.Snapshot, record registry.RecordKey, candidate *neighbor) bool {
	return t.getReservationEnd(snapshot, record) != 0 && snapshot.IsUnresolvedDirectLink(record, candidate.id)
}

// deferForReservation adds the link between d.member and candidate to d if the group of v has only reserved capacity.
// newest is the latest start that is known to be on the path.
func (t *traversal) deferForReservation(
	snapshot *registry.Snapshot, d *deferral, v *visit, candidate *neighbor, newest model.Time,
) (isDeferred bool) {
	header, end := t.groups[v.record].header, t.getReservationEnd(snapshot, v.record)
	// The edge to a stored candidate may be deleted before a deferred task is due.
	if end == 0 || candidate.isStored || isGroupFull(header.MemberCount, t.limits) ||
		!isGroupFull(header.MemberCount+header.CountDirectTargets(), t.limits) {
		return false
	}
	d.addLink(t.getDeferralAnchor(v, newest), t.getReadToAt(end))
	if candidate.getKey() == d.member.Trace {
		d.action = registry.AddMember
	} else {
		v.deferredAnchor = d.anchor
	}
	return true
}
