package materialize

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// level is a set of traces whose links are followed together.
type level struct {
	visitor edgeVisitor
	// queue is that of the links: DirectLinks, SecondLinks or IndirectLinks.
	queue registry.Queue
	nodes []*node
	index map[model.TraceKey]*node
	// unused is allocated for the next nodes.
	unused []node
	// anchor is the lowest anchor of the visits.
	anchor model.Time
	// hasLinkTargets is true if node.linkTargets is set. Otherwise they are read from the stored traces.
	hasLinkTargets bool
}

// edgeVisitor receives the links of a level.
type edgeVisitor interface {
	// isOpen reports whether the group of v can take further links of queue.
	isOpen(v visit, queue registry.Queue) bool
	visitEdges(ctx context.Context, queue registry.Queue, edges []edgeSet) error
}

// node is a trace in a level, with the groups that have reached it.
type node struct {
	trace       model.TraceKey
	visits      []visit
	linkTargets []model.TraceID
	location    registry.Location
	// firstVisit holds visits while that has one element.
	firstVisit [1]visit
}

// visit is a group that has reached a trace, with the anchor of the task through which it did.
type visit struct {
	record registry.RecordKey
	anchor model.Time
}

func (l *level) addVisit(trace model.TraceKey, v visit) *node {
	if l.index == nil {
		l.index, l.anchor = map[model.TraceKey]*node{}, v.anchor
	}
	n := l.index[trace]
	if n == nil {
		if len(l.unused) == 0 {
			l.unused = make([]node, len(l.nodes)/2+1)
		}
		n, l.unused = &l.unused[0], l.unused[1:]
		n.trace, n.visits = trace, n.firstVisit[:0]
		l.index[trace], l.nodes = n, append(l.nodes, n)
	}
	n.visits, l.anchor = append(n.visits, v), min(l.anchor, v.anchor)
	return n
}

// isNodeOpen reports whether a group that visits n can take further links.
func (l *level) isNodeOpen(n *node) bool {
	return slices.ContainsFunc(n.visits, func(v visit) bool { return l.visitor.isOpen(v, l.queue) })
}

// getReach returns the starts of the windows that current can add.
func (t *traversal) getReach(current *level) model.TimeRange {
	return model.TimeRange{From: current.anchor.Add(-t.settings.Lookback), To: t.cursor}
}

// submitEdges passes edges to the visitor of current, with their leaves marked.
func (t *traversal) submitEdges(ctx context.Context, current *level, edges []edgeSet) error {
	if err := t.markLeaves(edges); err != nil {
		return err
	}
	return current.visitor.visitEdges(ctx, current.queue, edges)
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

// descent follows successive levels, and predicts the next ones once their lookups have cost as much as that.
type descent struct {
	*traversal
	previous *level
	// predictedAt is lookupCache.missCount after the last prediction.
	predictedAt int
}

func (t *traversal) newDescent() *descent {
	return &descent{traversal: t, previous: &level{}, predictedAt: t.cache.missCount}
}

func (d *descent) followLevel(ctx context.Context, next *level) error {
	d.config.Gate.YieldToRequests()
	if len(next.nodes) > 0 && d.cache.missCount-d.predictedAt >= d.getPredictionCost() {
		if err := d.prefetchLevels(ctx, d.previous, next); err != nil {
			return err
		}
		d.predictedAt = d.cache.missCount
	}
	d.previous = next
	return d.followLinks(ctx, next)
}
