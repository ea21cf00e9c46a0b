package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const guaranteedGroupSize = registry.GuaranteedGroupSize

// group is a record's header with the planned changes applied.
type group struct {
	// header is nil if the record has expired or is provisional.
	header *registry.Header
	// postponed is the group's part of linkWorker.postponed. header.MemberCount includes it.
	postponed []model.TraceKey
	groupPlan
}

// groupPlan is one group's part of the current plan.
type groupPlan struct {
	// planned has the table's numbers of the plannedCount additions.
	planned      numberSet
	plannedCount int
	// growth is nil while the plan does not change the group.
	growth *registry.Growth
}

// isMember reports whether g, the group of record, has the window with number, committed, postponed or planned.
func (t *traversal) isMember(snapshot *registry.Snapshot, g *group, record registry.RecordKey, number int) bool {
	entry := &t.plan.traces.entries[number]
	starts := model.TimeRange{From: entry.Start, To: entry.Start + 1}
	return g.planned.hasNumber(number) || g.header.Representative == entry.getKey() ||
		slices.Contains(g.postponed, entry.getKey()) ||
		g.header.MemberCount > 1+g.plannedCount && snapshot.IsMember(record, entry.placements, starts)
}

// canGrow reports whether links of queue can still add members to the group of header. A truncated group takes only
// direct links, and second links up to guaranteedGroupSize.
func canGrow(header *registry.Header, queue registry.Queue, limits model.Limits) bool {
	return header != nil && (!header.IsTruncated || isGuaranteed(header, queue) ||
		queue == registry.DirectLinks && !isGroupFull(header.MemberCount, limits))
}

// isGuaranteed reports whether the group of header takes an indirect member over a link of queue whatever the budget.
func isGuaranteed(header *registry.Header, queue registry.Queue) bool {
	return queue == registry.SecondLinks && header.MemberCount < guaranteedGroupSize
}

func isGroupFull(memberCount int, limits model.Limits) bool {
	return memberCount >= max(limits.MaxGroupTraces, guaranteedGroupSize)
}

// isOpen is canGrow for the group of v, or true if that group is not loaded.
func (t *traversal) isOpen(v visit, queue registry.Queue) bool {
	g := t.groups[v.record]
	return g == nil || canGrow(g.header, queue, t.limits)
}

// loadGroups loads those of records, which may have duplicates, that are not loaded.
func (t *traversal) loadGroups(snapshot *registry.Snapshot, records []registry.RecordKey) {
	var missing []registry.RecordKey
	for _, record := range records {
		if t.groups[record] == nil {
			t.groups[record], missing = &group{}, append(missing, record)
		}
	}
	for index, header := range snapshot.GetHeaders(missing) {
		if g := t.groups[missing[index]]; header != nil && !t.isClosed(missing[index]) &&
			!missing[index].IsProvisional() {
			g.header, g.postponed = header, t.postponed[missing[index]]
			header.MemberCount += len(g.postponed)
		}
	}
}

// visitEdges plans the addition of each edge's neighbors to the groups that visit its node. It
// commits the plan whenever it is full.
func (t *traversal) visitEdges(ctx context.Context, queue registry.Queue, edges []edgeSet) error {
	for visitIndex, neighborIndex := 0, 0; len(edges) > 0; {
		err := t.lease.Read(func(snapshot *registry.Snapshot) {
			for t.prepareEdges(snapshot, edges); len(edges) > 0 && !t.isPlanFull(); {
				n, neighbors := edges[0].node, edges[0].neighbors
				neighborIndex += t.admitNeighbors(snapshot, queue, n.trace, n.visits[visitIndex], neighbors[neighborIndex:])
				if neighborIndex == len(neighbors) {
					visitIndex, neighborIndex = visitIndex+1, 0
				}
				if visitIndex == len(n.visits) {
					edges, visitIndex = edges[1:], 0
				}
			}
		})
		// The table can also fill with windows that no group takes.
		if err == nil && (t.isPlanFull() || len(t.plan.traces.entries) > 2*t.planLimit) {
			err = t.commitPlan(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// admitNeighbors plans the addition of the neighbors of trace to the group of v. It returns the
// number of neighbors that it handled before the plan was full.
func (t *traversal) admitNeighbors(
	snapshot *registry.Snapshot, queue registry.Queue, trace model.TraceKey, v visit, neighbors []neighbor,
) int {
	g := t.groups[v.record]
	for index := range neighbors {
		candidate := &neighbors[index]
		if !canGrow(g.header, queue, t.limits) {
			break
		}
		if t.isPlanFull() {
			return index
		}
		t.planWatch(v.record, queue, candidate.id, candidate.watchedStarts)
		if t.isInReach(g, v, trace, candidate) && !t.isMember(snapshot, g, v.record, candidate.number) {
			t.admitMember(addition{group: g, visit: v, queue: queue, isLeaf: candidate.isLeaf}, trace, candidate)
		}
	}
	return len(neighbors)
}

// isInReach reports whether g, the group of v, may take candidate as a neighbor of trace.
func (t *traversal) isInReach(g *group, v visit, trace model.TraceKey, candidate *neighbor) bool {
	newest := max(g.header.Representative.Start, trace.Start)
	if !candidate.isStored {
		newest = max(newest, v.anchor)
	}
	return candidate.Window != nil && candidate.Start >= newest.Add(-t.settings.Lookback)
}

// admitMember plans candidate, a neighbor of parent, for the group of added. It plans the truncation of that group
// instead if a limit excludes candidate.
func (t *traversal) admitMember(added addition, parent model.TraceKey, candidate *neighbor) {
	g := added.group
	added.isBudgeted = added.queue != registry.DirectLinks && t.isKnownLarge(g, added.record)
	added.isGuaranteed = isGuaranteed(g.header, added.queue)
	if isGroupFull(g.header.MemberCount, t.limits) ||
		added.isBudgeted && !added.isGuaranteed && t.isBudgetSpent(added.record.Bucket) {
		t.truncateGroup(g, added.record)
		return
	}
	t.addMember(added, candidate)
	if added.isLeaf {
		t.watchLeafLinks(&added, candidate, parent)
	}
}

func (t *traversal) truncateGroup(g *group, record registry.RecordKey) {
	g.header.IsTruncated, t.plan.editGrowth(g, record).IsTruncated = true, true
}
