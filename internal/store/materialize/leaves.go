package materialize

import (
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
)

// A leaf is a neighbor whose links all join it with the node from which it was reached, its parent. The producers of a
// batch and the sources of a hub are leaves. That is decided once for all groups of the parent, which then take the
// leaf without following it. Otherwise each of n groups would need a task for each of a hub's n sources.

// markLeaves sets isLeaf in the neighbors of edges, as far as the cache shows that.
func (t *traversal) markLeaves(edges []edgeSet) error {
	for _, edge := range edges {
		parent := edge.node.trace
		isCached := !slices.ContainsFunc(edge.node.visits,
			func(v visit) bool { return v.anchor.Add(-t.settings.Lookback) < t.cache.from })
		for index := range edge.neighbors {
			candidate := &edge.neighbors[index]
			candidate.isLeaf = isCached && candidate.Window != nil && candidate.getKey() != parent &&
				!t.hasOtherTarget(candidate.window, parent) && !t.hasOtherSource(candidate, parent)
		}
	}
	return t.unmarkProvisionalLeaves(edges)
}

// hasOtherTarget reports whether a link of source may mean a window other than parent that opened before the cursor.
// The watch of watchLeafLinks covers the later ones.
func (t *traversal) hasOtherTarget(source window, parent model.TraceKey) bool {
	if len(source.LinkTargets) != 1 || source.LinkTargets[0] != parent.ID {
		return len(source.LinkTargets) > 0
	}
	starts := t.getLinkedStarts(source.Start)
	cached := t.cache.traces[parent.ID]
	if cached == nil {
		return t.mayHaveOtherWindow(parent, starts)
	}
	return slices.ContainsFunc(cached.windows,
		func(other assembly.Window) bool { return other.Start != parent.Start && starts.Contains(other.Start) })
}

// mayHaveOtherWindow reports whether the ID of trace can have opened another window in starts, before the cursor.
func (t *traversal) mayHaveOtherWindow(trace model.TraceKey, starts model.TimeRange) bool {
	gap := t.getWindowGap()
	return trace.Start.Add(-gap) >= starts.From || trace.Start.Add(gap) < min(starts.To, t.cursor)
}

// hasOtherSource reports whether a window other than parent may link to the ID of target.
func (t *traversal) hasOtherSource(target *neighbor, parent model.TraceKey) bool {
	cached := target.cached
	if cached == nil {
		cached = t.cache.traces[target.id]
	}
	arrivals := model.TimeRange{From: parent.Start, To: parent.Start.Add(t.settings.Window)}
	return cached == nil || cached.incoming.Next != nil || slices.ContainsFunc(cached.incoming.Links,
		func(link assembly.IncomingLink) bool {
			return link.Source != parent.ID || !arrivals.Contains(link.Arrival)
		})
}

// watchLeafLinks plans the watch that following leaf would plan for the group of added, if the ID of parent can still
// open a window that the links of leaf would mean.
func (t *traversal) watchLeafLinks(added *addition, leaf *neighbor, parent model.TraceKey) {
	if len(leaf.LinkTargets) > 0 {
		t.planWatch(added.record, getNextQueue(added.queue), parent.ID, t.getWatchedStarts(leaf.Start, parent.Start))
	}
}
