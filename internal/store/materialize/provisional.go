package materialize

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A link to a window that is more than a lookback old can wait for a nearer window for longer than a bucket. A deferred
// task would retain all stream data meanwhile. So the link is recorded as pending, and its source is added to a
// provisional group, which grows like any other and also records its edges. If the link becomes final, the groups of
// its target take the source, and reach the traces behind it over those edges.

// maxProvisionalTraces limits a provisional group, which one command deletes.
const maxProvisionalTraces = 100_000

// provisionalState is a traversal's view of the shard's provisional groups.
type provisionalState struct {
	// buckets lists the groups that existed when the traversal began.
	buckets []model.Time
	// anchor is registry.ShardState.ProvisionalAnchor, with the planned changes applied.
	anchor model.Time
}

func readProvisionalState(snapshot *registry.Snapshot) provisionalState {
	state := provisionalState{anchor: snapshot.State.ProvisionalAnchor}
	if snapshot.State.ProvisionalFrom != 0 {
		state.buckets = snapshot.ListProvisionalBuckets()
	}
	return state
}

func (t *traversal) isProvisionalGroupFull(header *registry.Header) bool {
	return header.IsTruncated || header.MemberCount >= maxProvisionalTraces || isGroupFull(header.MemberCount, t.limits)
}

// addPendingLink plans the link from source to target as pending, unless it must be followed now or be deferred.
func (t *traversal) addPendingLink(
	snapshot *registry.Snapshot, target model.TraceKey, source *neighbor, anchor model.Time,
) (isPending bool) {
	if source.isPending {
		return true
	}
	// After a backlog, the provisional members may have been followed with less reach than source has.
	if source.finalAt == 0 || source.Start.Sub(target.Start) <= t.settings.Lookback ||
		t.getReadTo() >= t.getWaitLimit(source.Start) || source.Start < t.provisional.anchor {
		return false
	}
	bucket := t.settings.GetBucket(source.Start).From
	record := registry.GetProvisionalKey(bucket)
	t.loadGroups(snapshot, []registry.RecordKey{record})
	g := t.groups[record]
	if g.header == nil {
		g.header = registry.NewProvisionalHeader(record)
	}
	if !t.isMember(snapshot, g, record, source.number) {
		if t.isProvisionalGroupFull(g.header) {
			return false
		}
		t.admitProvisionalMember(addition{group: g, visit: visit{record: record, anchor: anchor}}, source)
	}
	t.plan.addEdge(&t.plan.Links.Provisional.Pending, registry.Edge{Bucket: bucket, From: target, To: source.getKey()})
	source.isPending = true
	return true
}

// admitProvisionalMember is admitMember for a provisional group. A full one stops growing, and a deferred task then
// keeps the remaining traces recoverable until every pending link of its bucket is decided.
func (t *traversal) admitProvisionalMember(added addition, candidate *neighbor) {
	if !t.isProvisionalGroupFull(added.group.header) {
		t.addMember(added, candidate)
		t.provisional.anchor = max(t.provisional.anchor, added.anchor)
		t.plan.Links.Provisional.Anchor = t.provisional.anchor
		return
	}
	t.truncateGroup(added.group, added.record)
	bucket := added.record.GetBucketStart()
	t.plan.Links.Tasks = appendMember(t.plan.Links.Tasks, registry.Task{
		ID:  registry.TaskID{Queue: registry.DeferredIndirectLinks, Anchor: max(added.anchor, bucket)},
		Due: t.getDueCursor(t.getWaitLimit(bucket)),
	}, registry.Member{Record: added.record, Trace: candidate.getKey()})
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
	for nodes := current.nodes; len(nodes)+len(remaining) > 0 && len(t.provisional.buckets) > 0; {
		var edges []edgeSet
		var ids []model.TraceID
		err := t.lease.Read(func(snapshot *registry.Snapshot) {
			var traces []model.TraceKey
			for len(nodes)+len(remaining) > 0 && len(traces) < t.getEdgeLimit() {
				if count := min(len(remaining), t.getEdgeLimit()-len(traces)); count > 0 {
					edges, ids = append(edges, edgeSet{node: source, neighbors: make([]neighbor, count)}), append(ids, source.trace.ID)
					traces, remaining = append(traces, remaining[:count]...), remaining[count:]
				} else if source, nodes = nodes[0], nodes[1:]; t.filter.mayContain(source.trace.ID) {
					remaining = snapshot.ListProvisionalNeighbors(t.provisional.buckets, source.trace)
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
			err = t.admitEdges(ctx, current.queue, edges)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// decidePendingLinks drops the pending links whose target has opened a nearer window in the range of the scan, and
// turns those that have become final into edges, which the groups of their targets then follow.
func (s *linkScan) decidePendingLinks(ctx context.Context) error {
	for next := []byte(nil); ; {
		var links []registry.Edge
		err := s.shard.Read(func(snapshot *registry.Snapshot) {
			links, next = snapshot.ListPendingLinks(next, maxBatchLinks)
		})
		if err != nil || len(links) == 0 {
			return err
		}
		// Earlier scans have covered the time before s.starts, in which the source may have been released.
		var queries []assembly.Link
		queryIndexes := map[model.TraceID]int{}
		for _, link := range links {
			if _, isPresent := queryIndexes[link.From.ID]; !isPresent {
				queryIndexes[link.From.ID] = len(queries)
				queries = append(queries, assembly.Link{Target: link.From.ID, SourceStart: s.starts.From})
			}
		}
		starts, err := s.findNearestStarts(ctx, queries, s.getReadToAt(s.starts.To))
		for err == nil && len(links) > 0 {
			err = s.shard.Read(func(snapshot *registry.Snapshot) {
				for ; len(links) > 0 && s.memberCount < maxScanMembers; links = links[1:] {
					s.decidePendingLink(snapshot, links[0], starts[queryIndexes[links[0].From.ID]])
				}
			})
			if err == nil {
				err = s.commitTasks(ctx, maxScanMembers)
			}
		}
		if err != nil || next == nil {
			return err
		}
	}
}

// decidePendingLink handles one link, whose target has a window at otherStart unless that is zero.
func (s *linkScan) decidePendingLink(snapshot *registry.Snapshot, link registry.Edge, otherStart model.Time) {
	target, source := link.From, link.To
	finalAt := source.Start + (source.Start - target.Start)
	hasNearerWindow := otherStart > target.Start && otherStart < finalAt
	if !hasNearerWindow && s.getReadToAt(s.starts.To) < min(finalAt, s.getWaitLimit(source.Start)) {
		return
	}
	s.provisional.Decided = append(s.provisional.Decided, link)
	if s.memberCount++; hasNearerWindow {
		return
	}
	s.provisional.Edges = append(s.provisional.Edges, link)
	if s.decidedTarget == target { // The links of a bucket are in order of target.
		return
	}
	s.decidedTarget = target
	memberships := slices.DeleteFunc(snapshot.AppendMemberships(nil, snapshot.LookupTraces([]model.TraceID{target.ID})[0]),
		func(m registry.Membership) bool { return m.Member.Trace != target || m.Member.Record.IsProvisional() })
	// The deferred task of a full provisional group can finish first, so these tasks take over its reach.
	anchor := min(s.starts.From, getLowestLinkAnchor(&snapshot.State))
	for member, queue := range s.selectGrowingGroups(snapshot, memberships) {
		s.addTask(registry.TaskID{Queue: queue, Anchor: anchor}, registry.FollowLinks, member)
	}
}
