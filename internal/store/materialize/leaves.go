package materialize

import (
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A leaf is a neighbor whose links all join it with the node from which it was reached, its parent. The producers of a
// batch and the sources of a hub are leaves. That is decided once for all groups of the parent, which then take the
// leaf without following it. Otherwise each of n groups would need a task for each of a hub's n sources.

// markLeaves sets isLeaf in the neighbors of edges.
func (t *traversal) markLeaves(edges []edgeSet) error {
	var candidates []*neighbor
	var parentEdges []registry.Edge
	for _, edge := range edges {
		t.markCachedLeaves(edge)
		for index := 0; index < len(edge.neighbors) && len(t.provisional.buckets) > 0; index++ {
			if leaf := &edge.neighbors[index]; leaf.isLeaf && t.filter.mayContain(leaf.id) {
				candidates = append(candidates, leaf)
				parentEdges = append(parentEdges, registry.Edge{From: leaf.getKey(), To: edge.node.trace})
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	return t.lease.Read(func(snapshot *registry.Snapshot) {
		for index, hasOtherEdge := range snapshot.SelectBranchingEdges(t.provisional.buckets, parentEdges) {
			candidates[index].isLeaf = !hasOtherEdge
		}
	})
}

// markCachedLeaves sets isLeaf in the neighbors of edge as far as the cache shows that, apart from provisional edges.
func (t *traversal) markCachedLeaves(edge edgeSet) {
	parent := edge.node.trace
	isCached := !slices.ContainsFunc(edge.node.visits,
		func(v visit) bool { return v.anchor.Add(-t.settings.Lookback) < t.cache.from })
	isLater := func(w assembly.Window) bool { return w.Start > parent.Start }
	isNewest := t.cache.hasID(parent.ID) && !slices.ContainsFunc(t.cache.windows[parent.ID], isLater)
	for index := range edge.neighbors {
		candidate := &edge.neighbors[index]
		if candidate.isLeaf = false; !isCached || candidate.Window == nil || candidate.getKey() == parent {
			continue
		}
		// If the ID of parent opens a nearer window, the watch of watchLeafLinks adds it.
		meansParent := t.getUnambiguousStarts(candidate.Start).Contains(parent.Start) ||
			isNewest && parent.Start < candidate.Start
		isOtherTarget := func(target model.TraceID) bool { return target != parent.ID || !meansParent }
		candidate.isLeaf = !slices.ContainsFunc(candidate.LinkTargets, isOtherTarget) &&
			!t.hasOtherSource(candidate.id, parent)
	}
}

// hasOtherSource reports whether a window other than parent may link to id.
func (t *traversal) hasOtherSource(id model.TraceID, parent model.TraceKey) bool {
	incoming, isCached := t.cache.incoming[id]
	arrivals := model.TimeRange{From: parent.Start, To: parent.Start.Add(t.settings.Window)}
	return !isCached || incoming.Next != nil || slices.ContainsFunc(incoming.Links,
		func(link assembly.IncomingLink) bool {
			return link.Source != parent.ID || !arrivals.Contains(link.Arrival)
		})
}

// watchLeafLinks plans the watch that following leaf would plan for record, if the ID of parent can still open a
// window that the links of leaf would mean.
func (t *traversal) watchLeafLinks(record registry.RecordKey, leaf *neighbor, parent model.TraceKey) {
	deadline := min(leaf.Start+(leaf.Start-parent.Start)-1, leaf.Start.Add(t.settings.Lookback))
	if len(leaf.LinkTargets) > 0 && deadline >= max(t.cursor, parent.Start.Add(t.settings.Window+t.settings.Lookback)) {
		t.plan.addWatch(registry.Watch{Record: record, Target: parent.ID, Deadline: deadline, Queue: registry.IndirectLinks})
	}
}
