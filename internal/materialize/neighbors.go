package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/model"
	"flowdedup/internal/registry"
)

// maxBatchLinks limits the links that one lookup resolves.
const maxBatchLinks = 8192

// neighbor is the other end of a link. Its Window is nil if none has opened.
type neighbor struct {
	window
	// watchDeadline, if not zero, is the latest start of a future window that the link would mean.
	watchDeadline model.Time
}

// edgeSet joins node with each of neighbors.
type edgeSet struct {
	node      *node
	neighbors []neighbor
}

// followOutgoing adds the targets of the links of current's traces.
func (t *traversal) followOutgoing(ctx context.Context, current *level) error {
	if err := t.locateNodes(current); err != nil {
		return err
	}
	nodes := current.nodes
	// targets holds the remaining link targets of source.
	var source *node
	var targets []model.TraceID
	for len(nodes)+len(targets) > 0 {
		var edges []edgeSet
		var ids []model.TraceID
		err := t.shard.Read(func(snapshot *registry.Snapshot) {
			for len(nodes)+len(targets) > 0 && len(ids) < maxBatchLinks {
				if len(targets) == 0 {
					source, nodes, targets = nodes[0], nodes[1:], nodes[0].linkTargets
					if !current.hasLinkTargets {
						targets = snapshot.ListLinkTargets(source.location)
					}
					continue
				}
				count := min(len(targets), maxBatchLinks-len(ids))
				edges = append(edges, edgeSet{node: source, neighbors: make([]neighbor, count)})
				ids, targets = append(ids, targets[:count]...), targets[count:]
			}
		})
		if err == nil {
			err = t.admitTargets(ctx, current, edges, ids)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// locateNodes sets the location of each node of current, if its link targets must be read from there.
func (t *traversal) locateNodes(current *level) error {
	if current.hasLinkTargets {
		return nil
	}
	members := make([]registry.Member, len(current.nodes))
	for index, n := range current.nodes {
		// The newest record is the last to expire.
		newest := slices.MaxFunc(n.visits, func(a, b visit) int { return a.record.Compare(b.record) })
		members[index] = registry.Member{Record: newest.record, Trace: n.trace}
	}
	return t.shard.Read(func(snapshot *registry.Snapshot) {
		for index, location := range snapshot.LocateMembers(members) {
			current.nodes[index].location = location
		}
	})
}

// admitTargets resolves ids into the neighbors of edges, in order, and admits them.
func (t *traversal) admitTargets(ctx context.Context, current *level, edges []edgeSet, ids []model.TraceID) error {
	table, err := t.lookupWindows(ctx, ids, t.getReach(current))
	if err != nil {
		return err
	}
	for _, edge := range edges {
		for index := range edge.neighbors {
			edge.neighbors[index], ids = t.resolveLink(edge.node.trace.Start, ids[0], table), ids[1:]
		}
	}
	return t.admitEdges(ctx, current.queue, edges)
}

// resolveLink returns the nearest window of target for a link in a trace that opened at source.
func (t *traversal) resolveLink(source model.Time, target model.TraceID, table windowTable) neighbor {
	latest := source.Add(t.settings.Lookback)
	result, nextStart := neighbor{window: window{id: target}, watchDeadline: latest}, t.cursor
	windows := table[target]
	for index, candidate := range windows {
		if result.Window == nil || isNearer(source, candidate.Start, result.Start) {
			result.Window = &windows[index]
		}
	}
	if result.Window != nil {
		result.watchDeadline = min(latest, source+(source-result.Start)-1)
		nextStart = max(nextStart, result.Start.Add(t.settings.Window+t.settings.Lookback))
		if result.Start > latest {
			result.Window = nil
		}
	}
	if result.watchDeadline < nextStart {
		result.watchDeadline = 0
	}
	return result
}

// isNearer reports whether a link in a trace that opened at source prefers the window at start to
// the one at other.
func isNearer(source, start, other model.Time) bool {
	distance, otherDistance := start.Sub(source).Abs(), other.Sub(source).Abs()
	return distance < otherDistance || (distance == otherDistance && start < other)
}

// followIncoming adds the traces with a link to one of current's traces that arrived at or after from.
// It stops reading the links to a trace when none of its groups can grow.
func (t *traversal) followIncoming(ctx context.Context, current *level, from model.Time) error {
	arrivals, isAvailable := t.clampRange(model.TimeRange{From: from, To: t.cursor.Add(t.settings.Window) - 1})
	nodes, queries := slices.Clone(current.nodes), make([]assembly.LinkQuery, 0, len(current.nodes))
	for _, n := range nodes {
		queries = append(queries, assembly.LinkQuery{Target: n.trace.ID})
	}
	for isAvailable && len(nodes) > 0 {
		pages, err := t.config.Index.ListIncomingLinks(ctx, queries, arrivals, maxBatchLinks/len(nodes)+1)
		if err == nil {
			err = t.admitSources(ctx, current, nodes, pages)
		}
		if err != nil {
			return err
		}
		unfinished := nodes[:0]
		queries = queries[:0]
		isOpen := func(v visit) bool { return t.isOpen(v, current.queue) }
		for index, n := range nodes {
			if next := pages[index].Next; next != nil && slices.ContainsFunc(n.visits, isOpen) {
				unfinished = append(unfinished, n)
				queries = append(queries, assembly.LinkQuery{Target: n.trace.ID, Next: *next})
			}
		}
		nodes = unfinished
	}
	return nil
}

// admitSources admits the sources of the links in pages, which has one page for each of nodes. A link
// counts if it arrived in a window of its source, and no other window of its target is nearer.
func (t *traversal) admitSources(ctx context.Context, current *level, nodes []*node, pages []assembly.LinkPage) error {
	// Windows of one ID are more than a window and a lookback apart, and a link arrives within a
	// window of its source's start. Up to this distance, no other window can be nearer.
	unambiguousDistance := (t.settings.Lookback - t.settings.Window) / 2
	var ids []model.TraceID
	for index, page := range pages {
		for _, link := range page.Links {
			ids = append(ids, link.Source)
			if target := nodes[index].trace; link.Arrival.Sub(target.Start).Abs() > unambiguousDistance {
				ids = append(ids, target.ID)
			}
		}
	}
	table, err := t.lookupWindows(ctx, ids, t.getReach(current))
	if err != nil {
		return err
	}
	var edges []edgeSet
	for index, page := range pages {
		edge, target := edgeSet{node: nodes[index]}, nodes[index].trace
		for _, link := range page.Links {
			starts := model.TimeRange{From: link.Arrival.Add(-t.settings.Window) + 1, To: link.Arrival + 1}
			source := table.findWindow(link.Source, starts)
			isPreferred := func(other assembly.Window) bool { return isNearer(source.Start, other.Start, target.Start) }
			if source.Window != nil && source.id != target.ID && !slices.ContainsFunc(table[target.ID], isPreferred) {
				edge.neighbors = append(edge.neighbors, neighbor{window: source})
			}
		}
		if len(edge.neighbors) > 0 {
			edges = append(edges, edge)
		}
	}
	return t.admitEdges(ctx, current.queue, edges)
}
