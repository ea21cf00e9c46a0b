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
	plan      plan
	// planLimit is getPlanLimit.
	planLimit int
	// committedWeight is the sum of the weights of the earlier plans.
	committedWeight int
	// hasCommitted is true if a plan has committed since the current batch of groups began.
	hasCommitted bool
	// provisionalBuckets lists the provisional groups that existed when the traversal began.
	provisionalBuckets []model.Time
	// lease serves all reads of the shard, and is released before each commit.
	lease *registry.SnapshotLease
}

func newTraversal(l *linkWorker, maxAnchor model.Time, provisionalBuckets []model.Time) *traversal {
	return &traversal{
		linkWorker: l, limits: l.config.Metadata.GetState().Limits, maxAnchor: maxAnchor, plan: newPlan(),
		groups:             map[registry.RecordKey]*group{},
		provisionalBuckets: provisionalBuckets,
		planLimit:          l.getPlanLimit(), lease: l.shard.NewSnapshotLease(),
	}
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
				t.filter.AddID(member.Trace.ID)
			}
		}
		finished = append(finished, tasks[index].ID)
	}
	batcher, groupCount := newGroupBatcher(tasks), t.sample.getFirstBatchSize(t.planLimit)
	for isFrontier && groupCount < batcher.countRemainingGroups() {
		var err error
		if groupCount, err = t.runBatch(ctx, batcher, groupCount); err != nil {
			return err
		}
	}
	t.hasCommitted, groupCount = false, batcher.countRemainingGroups()
	previousWeight := t.getTotalWeight()
	defer func() { t.sample.addBatch(groupCount, t.getTotalWeight()-previousWeight) }()
	if err := t.runQueues(ctx, batcher.takeBatch(groupCount), isFrontier); err != nil {
		return err
	}
	var err error
	if isFrontier {
		err = t.followAdditions(ctx)
	}
	if err != nil && t.hasCommitted {
		return err
	}
	// A failed lookup leaves the plan valid. Committing it saves the levels that were followed.
	t.plan.Finished = finished
	return errors.Join(err, t.commitPlan(ctx))
}

// runBatch follows the next groupCount groups of batcher, and returns the number of groups that fit in the plan next.
func (t *traversal) runBatch(ctx context.Context, batcher *groupBatcher, groupCount int) (int, error) {
	previousWeight := t.getTotalWeight()
	t.hasCommitted = false
	err := t.runQueues(ctx, batcher.takeBatch(groupCount), true)
	if err == nil {
		err = t.followAdditions(ctx)
	}
	if err != nil {
		return 0, err
	}
	groupWeight := t.sample.addBatch(groupCount, t.getTotalWeight()-previousWeight)
	// Groups that exceed a plan are followed together, because those of a hub then share each plan.
	if t.hasCommitted || t.plan.followedCount < len(t.plan.additions) {
		return batcher.countRemainingGroups(), t.commitPlan(ctx)
	}
	if t.plan.weight > t.planLimit*3/4 {
		err = t.commitPlan(ctx)
	}
	return t.sample.getBatchSize(groupWeight, t.planLimit-t.plan.weight), err
}

func (t *traversal) getTotalWeight() int { return t.committedWeight + t.plan.weight }

// runQueues performs tasks. A plan takes all its second links before any further one. Otherwise members that
// enforceBudgets removes could displace guaranteed ones.
func (t *traversal) runQueues(ctx context.Context, tasks []registry.Task, isFrontier bool) error {
	for _, queue := range []registry.Queue{registry.DirectLinks, registry.SecondLinks, registry.IndirectLinks} {
		if queue == registry.SecondLinks && isFrontier && !t.hasCommitted {
			if err := t.followNextLevel(ctx, t.newDescent(), queue); err != nil {
				return err
			}
		}
		for _, action := range []registry.Action{registry.AddMember, registry.FollowIncoming, registry.FollowLinks} {
			if err := t.runAction(ctx, tasks, queue, action); err != nil {
				return err
			}
		}
	}
	return nil
}

// followAdditions follows the links of the planned members, level by level, until the plan commits. A
// level of a long chain then costs no fetch and no commit, and no lookup if it was predicted.
func (t *traversal) followAdditions(ctx context.Context) error {
	firstLookup, path := t.cache.missCount, t.newDescent()
	for t.cache.missCount-firstLookup < maxPlanLookups && !t.hasCommitted &&
		t.plan.followedCount < len(t.plan.additions) {
		if err := t.followNextLevel(ctx, path, registry.IndirectLinks); err != nil {
			return err
		}
	}
	return nil
}

// followNextLevel follows the links, which are of queue, of the additions that the plan has not followed.
func (t *traversal) followNextLevel(ctx context.Context, path *descent, queue registry.Queue) error {
	next, end := &level{visitor: t, queue: queue, hasLinkTargets: true}, len(t.plan.additions)
	t.measureGroups(ctx, t.plan.additions[t.plan.followedCount:])
	for _, added := range t.plan.additions[t.plan.followedCount:] {
		if !added.isLeaf && canGrow(added.group.header, queue, t.limits) {
			for _, entry := range t.plan.traces.entries[added.from:added.to] {
				next.addVisit(entry.getKey(), added.visit).linkTargets = entry.LinkTargets
			}
		}
	}
	t.plan.closedCount = end
	err := path.followLevel(ctx, next)
	if err == nil && !t.hasCommitted {
		t.plan.followedCount = end
	}
	return err
}

// runAction performs those of tasks that are in queue and have action.
func (t *traversal) runAction(
	ctx context.Context, tasks []registry.Task, queue registry.Queue, action registry.Action,
) error {
	current, from := &level{visitor: t, queue: queue}, t.cursor
	for _, task := range tasks {
		if taskQueue, taskAction := task.GetLinkWork(); taskQueue != queue || taskAction != action {
			continue
		}
		// Most representatives have no links, so their headers are read only when one is found.
		if queue != registry.DirectLinks {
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
	return t.submitEdges(ctx, current, edges)
}
