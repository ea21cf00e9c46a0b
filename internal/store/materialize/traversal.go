package materialize

import (
	"context"
	"errors"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxPlanLookups limits the sequential lookups that a change of leader makes a traversal repeat.
const maxPlanLookups = 4096

// traversal runs one batch of link tasks, breadth first and for all their groups together, so that a
// trace is looked up once however many groups have it.
type traversal struct {
	*linkWorker
	limits model.Limits
	// maxAnchor is the lowest anchor of the shard's link tasks. A member is followed only when it is added, and the
	// task of a postponed member may reach it later on an older path, so every visit gets the reach of that path.
	maxAnchor model.Time
	groups    map[registry.RecordKey]*group
	// isBudgetSpent is true for the buckets in which a reservation was not granted in full.
	isBudgetSpent map[model.Time]bool
	plan          plan
	// planLimit is getPlanLimit.
	planLimit   int
	commitCount int
	// provisionalBuckets lists the provisional groups that existed when the traversal began.
	provisionalBuckets []model.Time
	// lease serves all reads of the shard, and is released before each commit.
	lease *registry.SnapshotLease
}

// level is a set of traces whose links are followed together.
type level struct {
	queue registry.Queue
	nodes []*node
	index map[model.TraceKey]*node
	// anchor is the lowest anchor of the visits.
	anchor model.Time
	// hasLinkTargets is true if node.linkTargets is set. Otherwise they are read from the stored traces.
	hasLinkTargets bool
}

// node is a trace in a level, with the groups that have reached it.
type node struct {
	trace       model.TraceKey
	visits      []visit
	linkTargets []model.TraceID
	location    registry.Location
}

// visit is a group that has reached a trace, with the anchor of the task through which it did.
type visit struct {
	record registry.RecordKey
	anchor model.Time
}

func newTraversal(l *linkWorker, maxAnchor model.Time, provisionalBuckets []model.Time) *traversal {
	return &traversal{
		linkWorker: l, limits: l.config.Metadata.GetState().Limits, maxAnchor: maxAnchor, plan: newPlan(),
		groups: map[registry.RecordKey]*group{}, isBudgetSpent: map[model.Time]bool{},
		provisionalBuckets: provisionalBuckets,
		planLimit:          l.getPlanLimit(), lease: l.shard.NewSnapshotLease(),
	}
}

func (l *level) addVisit(trace model.TraceKey, v visit) *node {
	if l.index == nil {
		l.index, l.anchor = map[model.TraceKey]*node{}, v.anchor
	}
	n := l.index[trace]
	if n == nil {
		n = &node{trace: trace}
		l.index[trace], l.nodes = n, append(l.nodes, n)
	}
	n.visits, l.anchor = append(n.visits, v), min(l.anchor, v.anchor)
	return n
}

// runTasks performs and finishes tasks. If they are all the eligible tasks of their groups, which
// isFrontier states, it continues with the added members.
func (t *traversal) runTasks(ctx context.Context, tasks []registry.Task, isFrontier bool) error {
	defer t.lease.Release()
	var finished []registry.TaskID
	for index := range tasks {
		if task := &tasks[index]; task.ID.Queue.HasRepresentatives() {
			t.plan.Links.Activated = append(t.plan.Links.Activated, task.ID)
			task.ID = task.ID.GetActivatedID()
			for _, member := range task.Members {
				t.filter.addID(member.Trace.ID)
			}
		}
		finished = append(finished, tasks[index].ID)
	}
	for _, queue := range []registry.Queue{registry.DirectLinks, registry.IndirectLinks} {
		for _, action := range []registry.Action{registry.AddMember, registry.FollowIncoming, registry.FollowLinks} {
			if err := t.runAction(ctx, tasks, queue, action); err != nil {
				return err
			}
		}
	}
	var err error
	if isFrontier {
		err = t.followAdditions(ctx)
	}
	if err != nil && t.commitCount > 0 {
		return err
	}
	// A failed lookup leaves the plan valid. Committing it saves the levels that were followed.
	t.plan.Finished = finished
	return errors.Join(err, t.commitPlan(ctx))
}

// followAdditions follows the links of the planned members, level by level, until the plan commits. A
// level of a long chain then costs no fetch and no commit, and no lookup if it was predicted.
func (t *traversal) followAdditions(ctx context.Context) error {
	firstLookup, predictedAt, previous := t.cache.missCount, t.cache.missCount, &level{}
	for t.cache.missCount-firstLookup < maxPlanLookups && t.commitCount == 0 &&
		t.plan.followedCount < len(t.plan.additions) {
		t.config.Gate.YieldToRequests()
		next, end := &level{queue: registry.IndirectLinks, hasLinkTargets: true}, len(t.plan.additions)
		for _, added := range t.plan.additions[t.plan.followedCount:] {
			if !added.isLeaf && canGrow(added.group.header, next.queue, t.limits) {
				for _, entry := range t.plan.traces.entries[added.from:added.to] {
					next.addVisit(entry.getKey(), added.visit).linkTargets = entry.LinkTargets
				}
			}
		}
		t.plan.closedCount = end
		if len(next.nodes) > 0 && t.cache.missCount-predictedAt >= t.getPredictionCost() {
			if err := t.prefetchLevels(ctx, previous, next); err != nil {
				return err
			}
			predictedAt = t.cache.missCount
		}
		if err := t.followLinks(ctx, next); err != nil {
			return err
		}
		if previous = next; t.commitCount == 0 {
			t.plan.followedCount = end
		}
	}
	return nil
}

// runAction performs those of tasks that are in queue and have action.
func (t *traversal) runAction(
	ctx context.Context, tasks []registry.Task, queue registry.Queue, action registry.Action,
) error {
	current, from := &level{queue: queue}, t.cursor
	for _, task := range tasks {
		if task.ID.Queue != queue || task.Action != action {
			continue
		}
		// Most representatives have no links, so their headers are read only when one is found.
		if queue == registry.IndirectLinks {
			records := make([]registry.RecordKey, len(task.Members))
			for index, member := range task.Members {
				records[index] = member.Record
			}
			if err := t.lease.Read(func(snapshot *registry.Snapshot) { t.loadGroups(snapshot, records) }); err != nil {
				return err
			}
		}
		from = min(from, task.ID.Anchor)
		for _, member := range task.Members {
			if v := (visit{record: member.Record, anchor: min(task.ID.Anchor, t.maxAnchor)}); t.isOpen(v, queue) {
				current.addVisit(member.Trace, v)
			}
		}
	}
	switch {
	case len(current.nodes) == 0:
		return nil
	case action == registry.AddMember:
		return t.addNodes(ctx, current)
	case action == registry.FollowIncoming:
		return t.followIncoming(ctx, current, from, nil)
	default:
		return t.followLinks(ctx, current)
	}
}

// getReach returns the starts of the windows that current can add.
func (t *traversal) getReach(current *level) model.TimeRange {
	return model.TimeRange{From: current.anchor.Add(-t.settings.Lookback), To: t.cursor}
}

// addNodes adds each trace of current to the groups that visit it.
func (t *traversal) addNodes(ctx context.Context, current *level) error {
	ids := make([]model.TraceID, len(current.nodes))
	for index, n := range current.nodes {
		ids[index] = n.trace.ID
	}
	table, err := t.lookupWindows(ctx, ids, t.getReach(current))
	if err != nil {
		return err
	}
	edges := make([]edgeSet, len(current.nodes))
	err = t.lease.Read(func(snapshot *registry.Snapshot) {
		for index, n := range current.nodes {
			added := neighbor{window: table.getWindow(n.trace)}
			if added.Window == nil {
				added = readStoredNeighbors(snapshot, []model.TraceKey{n.trace})[0]
			}
			edges[index] = edgeSet{node: n, neighbors: []neighbor{added}}
		}
	})
	if err != nil {
		return err
	}
	return t.admitEdges(ctx, current.queue, edges)
}

func (t *traversal) followLinks(ctx context.Context, current *level) error {
	if len(current.nodes) == 0 {
		return nil
	}
	if err := t.followProvisionalEdges(ctx, current); err != nil {
		return err
	}
	return t.followIncoming(ctx, current, t.getReach(current).From, t.followOutgoing)
}
