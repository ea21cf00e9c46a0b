package materialize

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// In format version 5 a link meant its target's nearest window, and waited until no nearer one could open. It waited in
// a deferred task, or as a pending link whose source and connected traces were stored in a provisional group, with
// their edges. The streams of those traces may be released. The window of each waiting link is its target's latest, so
// a link worker ends the waits when it starts. The groups of the targets then reach the stored traces over those edges.

// finishWaitingLinks turns the waiting links that a leader of format version 5 has left into tasks.
func (l *linkWorker) finishWaitingLinks(ctx context.Context) error {
	scan := l.newLinkScan(l.cursor)
	if err := scan.finishPendingLinks(ctx); err != nil {
		return err
	}
	if err := scan.resumeTasks(ctx, registry.DeferredDirectLinks, registry.DirectLinks); err != nil {
		return err
	}
	return scan.resumeTasks(ctx, registry.DeferredIndirectLinks, registry.IndirectLinks)
}

// finishPendingLinks turns each pending link into an edge, which the groups of its target then follow.
func (s *linkScan) finishPendingLinks(ctx context.Context) error {
	var previousTarget model.TraceKey
	for {
		err := s.shard.Read(func(snapshot *registry.Snapshot) {
			if snapshot.State.ProvisionalFrom == 0 {
				return
			}
			// The provisional groups stop growing. With this anchor, a leader of version 5 adds no link to them either.
			for _, bucket := range snapshot.ListProvisionalBuckets() {
				if anchor := bucket.Add(s.settings.Bucket); anchor > snapshot.State.ProvisionalAnchor {
					s.provisional.Anchor, s.memberCount = anchor, 1
				}
			}
			for _, link := range snapshot.ListPendingLinks(maxScanMembers) {
				if s.memberCount > maxScanMembers {
					break
				}
				s.provisional.Edges, s.memberCount = append(s.provisional.Edges, link), s.memberCount+1
				// The links of a bucket are in order of target.
				if link.From != previousTarget {
					previousTarget = link.From
					s.addTargetTasks(snapshot, link.From)
				}
			}
			s.provisional.Decided = s.provisional.Edges
		})
		if err != nil || s.memberCount == 0 {
			return err
		}
		if err := s.commitTasks(ctx, 0); err != nil {
			return err
		}
	}
}

// addTargetTasks makes the groups of target follow its links again.
func (s *linkScan) addTargetTasks(snapshot *registry.Snapshot, target model.TraceKey) {
	memberships := snapshot.AppendMemberships(nil, snapshot.LookupTraces([]model.TraceID{target.ID})[0])
	memberships = slices.DeleteFunc(memberships, func(m registry.Membership) bool { return m.Member.Trace != target })
	// The tasks of provisional groups finish without effect, so these take over their reach.
	anchor := min(s.cursor, snapshot.State.GetLowestLinkAnchor())
	for member, queue := range s.selectGrowingGroups(snapshot, memberships) {
		s.addTask(queue, anchor, registry.FollowLinks, member)
	}
}

// resumeTasks moves the waiting tasks of deferredQueue to queue.
func (s *linkScan) resumeTasks(ctx context.Context, deferredQueue, queue registry.Queue) error {
	for {
		err := s.shard.Read(func(snapshot *registry.Snapshot) {
			for _, task := range snapshot.ListWaitingTasks(deferredQueue, maxScanMembers) {
				s.finished, s.memberCount = append(s.finished, task.ID), s.memberCount+len(task.Members)
				id := registry.TaskID{Queue: queue, Anchor: task.ID.Anchor}
				s.tasks = append(s.tasks, registry.Task{ID: id, Action: task.Action, Members: task.Members})
			}
		})
		if err != nil || len(s.finished) == 0 {
			return err
		}
		if err := s.commitTasks(ctx, 0); err != nil {
			return err
		}
	}
}

// replaceVersion5Actions replaces each action of tasks that only format version 5 has by one that includes it.
func replaceVersion5Actions(tasks []registry.Task) {
	for index := range tasks {
		if tasks[index].Action == registry.FollowAllIncoming {
			tasks[index].Action = registry.FollowLinks
		}
	}
}

// readStoredNeighbors returns traces as the shard has stored them. A Window is nil if the shard has not.
func readStoredNeighbors(snapshot *registry.Snapshot, traces []model.TraceKey) []neighbor {
	neighbors, locations := make([]neighbor, len(traces)), make([]registry.Location, len(traces))
	for index, placements := range snapshot.LookupWindows(traces) {
		locations[index], neighbors[index].isStored = placements.Locate(traces[index].Start)
	}
	for index, targets := range snapshot.ListLinkTargets(locations, math.MaxInt) {
		if trace := traces[index]; neighbors[index].isStored {
			neighbors[index].window = window{id: trace.ID, Window: &assembly.Window{Start: trace.Start, LinkTargets: targets}}
		}
	}
	return neighbors
}

// followProvisionalEdges adds the traces that the edges of provisional groups join with current's traces.
func (t *traversal) followProvisionalEdges(ctx context.Context, current *level) error {
	// remaining holds the neighbors of source that are not in a batch yet.
	var source *node
	var remaining []model.TraceKey
	for nodes := current.nodes; len(nodes)+len(remaining) > 0 && len(t.provisionalBuckets) > 0; {
		var edges []edgeSet
		var ids []model.TraceID
		err := t.lease.Read(func(snapshot *registry.Snapshot) {
			var traces []model.TraceKey
			for len(nodes)+len(remaining) > 0 && len(traces) < t.getEdgeLimit() {
				if count := min(len(remaining), t.getEdgeLimit()-len(traces)); count > 0 {
					edges, ids = append(edges, edgeSet{node: source, neighbors: make([]neighbor, count)}), append(ids, source.trace.ID)
					traces, remaining = append(traces, remaining[:count]...), remaining[count:]
				} else if source, nodes = nodes[0], nodes[1:]; t.filter.MayContain(source.trace.ID) {
					remaining = snapshot.ListProvisionalNeighbors(t.provisionalBuckets, source.trace)
				}
			}
			neighbors := readStoredNeighbors(snapshot, traces)
			for _, edge := range edges {
				neighbors = neighbors[copy(edge.neighbors, neighbors):]
			}
			for _, trace := range traces {
				ids = append(ids, trace.ID)
			}
		})
		if err == nil {
			_, err = t.lookupNeighbors(ctx, ids, t.getReach(current)) // It fills the cache for markLeaves.
		}
		if err == nil {
			err = t.submitEdges(ctx, current, edges)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// unmarkProvisionalLeaves clears isLeaf in the neighbors of edges that have another edge in a provisional group.
func (t *traversal) unmarkProvisionalLeaves(edges []edgeSet) error {
	if len(t.provisionalBuckets) == 0 {
		return nil
	}
	var candidates []*neighbor
	var parentEdges []registry.Edge
	for _, edge := range edges {
		for index := range edge.neighbors {
			if leaf := &edge.neighbors[index]; leaf.isLeaf && t.filter.MayContain(leaf.id) {
				candidates = append(candidates, leaf)
				parentEdges = append(parentEdges, registry.Edge{From: leaf.getKey(), To: edge.node.trace})
			}
		}
	}
	return t.lease.Read(func(snapshot *registry.Snapshot) {
		for index, hasOtherEdge := range snapshot.SelectBranchingEdges(t.provisionalBuckets, parentEdges) {
			candidates[index].isLeaf = !hasOtherEdge
		}
	})
}

// hasSecondLinks reports whether the group of record can be truncated below guaranteedGroupSize, and so distinguishes
// registry.SecondLinks. A leader of format version 5 would add none of those to it.
func (w *worker) hasSecondLinks(record registry.RecordKey) bool {
	state := w.config.Metadata.GetState()
	return state.AllowsFormat(model.FormatVersion6) && record.Bucket >= state.Version6From
}

// getStoredQueue returns the queue to write into a task or a watch of record for links of queue.
func (w *worker) getStoredQueue(record registry.RecordKey, queue registry.Queue) registry.Queue {
	if queue == registry.SecondLinks && !w.hasSecondLinks(record) {
		return registry.IndirectLinks
	}
	return queue
}
