package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// guaranteedGroupSize is the size up to which no limit truncates a group.
const guaranteedGroupSize = 1000

// maxCachedMembers is the size up to which a traversal keeps the members of a group in memory.
const maxCachedMembers = 256

// group is a record's header with the planned changes applied.
type group struct {
	// header is nil if the record has expired.
	header *registry.Header
	// members lists the committed members, or is nil if there are more than maxCachedMembers.
	members []model.TraceKey
}

func (g *group) cacheMember(trace model.TraceKey) {
	if g.members != nil && len(g.members) < maxCachedMembers {
		g.members = append(g.members, trace)
	} else {
		g.members = nil
	}
}

// isMember reports whether g has member, committed or planned.
func (t *traversal) isMember(snapshot *registry.Snapshot, g *group, member registry.Member) bool {
	return t.plan.isAdded[member] || slices.Contains(g.members, member.Trace) ||
		(g.members == nil && snapshot.IsMember(member))
}

// canGrow reports whether tasks of queue can still add members to the group of header. A truncated
// group takes only direct links.
func canGrow(header *registry.Header, queue registry.Queue, limits model.Limits) bool {
	return header != nil &&
		(!header.IsTruncated || (queue == registry.DirectLinks && !isGroupFull(header.MemberCount, limits)))
}

func isGroupFull(memberCount int, limits model.Limits) bool {
	return memberCount >= max(limits.MaxGroupTraces, guaranteedGroupSize)
}

// isOpen is canGrow for the group of v, or true if that group is not loaded.
func (t *traversal) isOpen(v visit, queue registry.Queue) bool {
	g := t.groups[v.record]
	return g == nil || canGrow(g.header, queue, t.limits)
}

func (t *traversal) loadGroups(members []registry.Member) error {
	return t.shard.Read(func(snapshot *registry.Snapshot) {
		for _, member := range members {
			t.loadGroup(snapshot, member.Record)
		}
	})
}

func (t *traversal) loadGroup(snapshot *registry.Snapshot, record registry.RecordKey) *group {
	g := t.groups[record]
	if g == nil {
		g = &group{header: snapshot.GetHeader(record)}
		if g.header != nil && g.header.MemberCount <= maxCachedMembers {
			if members := snapshot.ListFirstMembers(record, g.header); len(members) == g.header.MemberCount {
				g.members = members
			}
		}
		t.groups[record] = g
	}
	return g
}

// admitEdges plans the addition of each edge's neighbors to the groups that visit its node. It
// commits the plan whenever it is full.
func (t *traversal) admitEdges(ctx context.Context, queue registry.Queue, edges []edgeSet) error {
	for visitIndex, neighborIndex := 0, 0; len(edges) > 0; {
		err := t.shard.Read(func(snapshot *registry.Snapshot) {
			for len(edges) > 0 && !t.isPlanFull() {
				n, neighbors := edges[0].node, edges[0].neighbors
				neighborIndex += t.admitNeighbors(snapshot, queue, n.trace, &n.visits[visitIndex], neighbors[neighborIndex:])
				if neighborIndex == len(neighbors) {
					visitIndex, neighborIndex = visitIndex+1, 0
				}
				if visitIndex == len(n.visits) {
					edges, visitIndex = edges[1:], 0
				}
			}
		})
		if err == nil && t.isPlanFull() {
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
	snapshot *registry.Snapshot, queue registry.Queue, trace model.TraceKey, v *visit, neighbors []neighbor,
) int {
	g, handledCount := t.loadGroup(snapshot, v.record), len(neighbors)
	deferred := deferral{member: registry.Member{Record: v.record, Trace: trace}, queue: queue}
	for index, candidate := range neighbors {
		if !canGrow(g.header, queue, t.limits) {
			break
		}
		if t.isPlanFull() {
			handledCount = index
			break
		}
		if candidate.watchDeadline != 0 {
			t.plan.addWatch(registry.Watch{
				Record: v.record, Target: candidate.id, Deadline: candidate.watchDeadline, Queue: queue,
			})
		}
		if candidate.Window != nil {
			t.admitNeighbor(snapshot, g, v, candidate, &deferred)
		}
	}
	if deferred.linkCount > 0 {
		t.plan.addDeferral(deferred)
	}
	return handledCount
}

// admitNeighbor follows the link between deferred.member and candidate for the group g of v, or makes it wait.
// deferred collects the waiting links of that member, so that they share one task.
func (t *traversal) admitNeighbor(
	snapshot *registry.Snapshot, g *group, v *visit, candidate neighbor, deferred *deferral,
) {
	trace := deferred.member.Trace
	newest := max(g.header.Representative.Start, trace.Start)
	if !candidate.isStored {
		newest = max(newest, v.anchor)
	}
	if candidate.Start < newest.Add(-t.settings.Lookback) {
		return
	}
	added := addition{window: candidate.window, visit: visit{record: v.record, anchor: v.anchor}}
	// The members of a provisional group need not be connected, so it records the links between them too.
	isMember, needsEdge := t.isMember(snapshot, g, added.getMember()), v.record.IsProvisional() && trace != added.getKey()
	if (isMember && !needsEdge) || t.addPendingLink(snapshot, trace, candidate, v.anchor) ||
		t.deferLink(deferred, v, candidate, max(newest, candidate.Start)) {
		return
	}
	if needsEdge {
		edge := registry.Edge{Bucket: v.record.GetBucketStart(), From: trace, To: added.getKey()}
		t.plan.addEdge(&t.plan.Links.Provisional.Edges, edge)
	}
	if !isMember {
		t.admitMember(snapshot, g.header, deferred.queue, added)
	}
}

// admitMember plans added, or the truncation of its group if a limit excludes it.
func (t *traversal) admitMember(
	snapshot *registry.Snapshot, header *registry.Header, queue registry.Queue, added addition,
) {
	if added.record.IsProvisional() {
		t.admitProvisionalMember(header, added)
		return
	}
	memberCount := header.MemberCount
	if added.isBudgeted = queue == registry.IndirectLinks && memberCount >= guaranteedGroupSize; added.isBudgeted {
		memberCount += t.countReserved(snapshot, added.record)
	}
	if isGroupFull(memberCount, t.limits) || (added.isBudgeted && t.isBudgetSpent[added.record.Bucket]) {
		t.truncateGroup(added.record)
		return
	}
	header.MemberCount++
	t.plan.addMember(added)
}

func (t *traversal) truncateGroup(record registry.RecordKey) {
	t.groups[record].header.IsTruncated = true
	t.plan.editGrowth(record).IsTruncated = true
}
