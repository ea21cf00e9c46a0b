package materialize

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxBatchLinks limits the links that one lookup resolves.
const maxBatchLinks = 8192

// getEdgeLimit returns the number of links that are admitted together. Their traces take a third of a plan, so that all
// groups of a hub share it. Otherwise each group would fill a plan of its own with the same traces.
func (s *Service) getEdgeLimit() int { return min(s.getPlanLimit()/6, maxBatchLinks) }

// neighbor is the other end of a link. Its Window is nil if none has opened.
type neighbor struct {
	window
	// cached, unless nil, is the entry that has the window.
	cached *cachedTrace
	// watchedStarts has the starts of the future windows that the link would mean.
	watchedStarts model.TimeRange
	// isStored is true if the window was read from the shard, so that it need not be recoverable from the streams.
	isStored bool
	// prepareEdges sets number, the window's in the plan's table, and markLeaves sets isLeaf.
	number int
	isLeaf bool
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
	// A trace from before the reach is pinned, or was added over a provisional edge, and all its links are such edges.
	from := t.getReach(current).From
	nodes := slices.DeleteFunc(slices.Clone(current.nodes), func(n *node) bool {
		return n.trace.Start < from && current.queue != registry.DirectLinks ||
			len(n.linkTargets) == 0 && n.location == registry.Location{}
	})
	// lists has the link targets of the first of nodes, and locations the locations of the others.
	lists, locations := listTargetSources(nodes, current.hasLinkTargets)
	// targets holds the remaining link targets of source.
	var source *node
	var targets []model.TraceID
	for len(nodes)+len(targets) > 0 {
		var edges []edgeSet
		var ids []model.TraceID
		for len(nodes)+len(targets) > 0 && len(ids) < t.getEdgeLimit() {
			if len(targets) > 0 {
				count := min(len(targets), t.getEdgeLimit()-len(ids))
				edges = append(edges, edgeSet{node: source, neighbors: make([]neighbor, count)})
				ids, targets = append(ids, targets[:count]...), targets[count:]
				continue
			}
			if len(lists) == 0 {
				err := t.lease.Read(func(s *registry.Snapshot) { lists = s.ListLinkTargets(locations, t.getEdgeLimit()) })
				if err != nil {
					return err
				}
				locations = locations[len(lists):]
			}
			source, targets, nodes, lists = nodes[0], lists[0], nodes[1:], lists[1:]
			if !current.isNodeOpen(source) {
				targets = nil
			}
		}
		if err := t.admitTargets(ctx, current, edges, ids); err != nil {
			return err
		}
	}
	return nil
}

// listTargetSources returns the link targets of each of nodes, or else its location.
func listTargetSources(nodes []*node, hasLinkTargets bool) (lists [][]model.TraceID, locations []registry.Location) {
	for _, n := range nodes {
		if hasLinkTargets {
			lists = append(lists, n.linkTargets)
		} else {
			locations = append(locations, n.location)
		}
	}
	return lists, locations
}

// locateNodes sets the location of each node of current whose link targets must be read from there.
func (t *traversal) locateNodes(current *level) error {
	if current.hasLinkTargets {
		return nil
	}
	return t.lease.Read(func(snapshot *registry.Snapshot) {
		traces, records := make([]model.TraceKey, 0, len(current.nodes)), make([]registry.RecordKey, len(current.nodes))
		for index, n := range current.nodes {
			// The newest record is the last to expire.
			records[index] = slices.MaxFunc(n.visits, func(a, b visit) int { return a.record.Compare(b.record) }).record
		}
		var hasLinks []bool
		if current.queue == registry.DirectLinks {
			// These are representatives, most of which have no links.
			hasLinks = snapshot.SelectLinkingRecords(records)
		}
		for index, n := range current.nodes {
			if hasLinks == nil || hasLinks[index] {
				traces = append(traces, n.trace)
			}
		}
		for index, placements := range snapshot.LookupWindows(traces) {
			current.index[traces[index]].location, _ = placements.Locate(traces[index].Start)
		}
	})
}

// admitTargets resolves ids into the neighbors of edges, which have one empty neighbor for each, and admits them.
func (t *traversal) admitTargets(ctx context.Context, current *level, edges []edgeSet, ids []model.TraceID) error {
	entries, err := t.lookupNeighbors(ctx, ids, t.getReach(current))
	if err != nil {
		return err
	}
	for index, edge := range edges {
		neighbors := edge.neighbors[:0]
		for position, id := range ids[:len(edge.neighbors)] {
			neighbors = t.appendTargets(neighbors, edge.node.trace.Start, id, entries[position])
		}
		edges[index].neighbors, ids, entries = neighbors, ids[len(edge.neighbors):], entries[len(edge.neighbors):]
	}
	return t.submitEdges(ctx, current, edges)
}

// followIncoming adds the traces with a link to one of current's traces that arrived at or after from.
// It stops reading the links to a trace when none of its groups can take them now. Unless it is nil,
// followFirst runs before it adds any trace, during the round trip for the first pages.
func (t *traversal) followIncoming(
	ctx context.Context, current *level, from model.Time, followFirst func(context.Context, *level) error,
) (err error) {
	arrivals, isAvailable := t.clampRange(model.TimeRange{From: from, To: t.getReadTo()})
	nodes, queries := slices.Clone(current.nodes), make([]assembly.LinkQuery, 0, len(current.nodes))
	for _, n := range nodes {
		queries = append(queries, assembly.LinkQuery{Target: n.trace.ID})
	}
	for ; len(nodes) > 0; followFirst = nil {
		var lookups errgroup.Group
		var pages []assembly.LinkPage
		if isAvailable {
			pages = t.requestIncomingLinks(ctx, &lookups, queries, arrivals)
		}
		if followFirst != nil {
			err = followFirst(ctx, current)
		}
		if err = cmp.Or(err, lookups.Wait()); err != nil || !isAvailable {
			return err
		}
		if err = t.admitSources(ctx, current, nodes, pages); err != nil {
			return err
		}
		unfinished := nodes[:0]
		queries = queries[:0]
		for index, n := range nodes {
			next := pages[index].Next
			if next != nil && current.isNodeOpen(n) {
				unfinished = append(unfinished, n)
				queries = append(queries, assembly.LinkQuery{Target: n.trace.ID, Next: *next})
			}
		}
		nodes = unfinished
	}
	return nil
}

// admitSources admits the sources of the links in pages, which has one page for each of nodes. A link
// counts if it arrived in a window of its source, and means the node's window of its target.
func (t *traversal) admitSources(ctx context.Context, current *level, nodes []*node, pages []assembly.LinkPage) error {
	var sources, targets []model.TraceID
	for index, page := range pages {
		for _, link := range page.Links {
			sources = append(sources, link.Source)
		}
		// markLeaves needs the windows of a target whose sources may mean another window too.
		if target := nodes[index].trace; len(page.Links) > 0 &&
			(page.Links[0].Arrival < target.Start || target.Start.Add(t.getWindowGap()) < t.cursor) {
			targets = append(targets, target.ID)
		}
	}
	entries, err := t.lookupNeighbors(ctx, append(sources, targets...), t.getReach(current))
	if err != nil {
		return err
	}
	edges, neighbors := make([]edgeSet, 0, min(len(pages), len(sources))), make([]neighbor, 0, len(sources))
	for index, page := range pages {
		first := len(neighbors)
		for position, link := range page.Links {
			starts := model.TimeRange{From: link.Arrival.Add(-t.settings.Window) + 1, To: link.Arrival + 1}
			source := findWindow(link.Source, entries[position].windows, starts)
			if source.Window != nil && source.id != nodes[index].trace.ID {
				neighbors = append(neighbors, neighbor{window: source, cached: entries[position]})
			}
		}
		if entries = entries[len(page.Links):]; len(neighbors) > first {
			edges = append(edges, edgeSet{node: nodes[index], neighbors: slices.Clip(neighbors[first:])})
		}
	}
	if err := t.confirmSources(ctx, current, edges); err != nil {
		return err
	}
	return t.submitEdges(ctx, current, edges)
}
