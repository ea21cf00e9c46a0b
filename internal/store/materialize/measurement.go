package materialize

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A group that exceeds guaranteedGroupSize gets its third and further links only from the budget. Storing a member
// costs many times as much as looking it up, so a group is measured by following its links alone before it takes those.
// The result is a lower bound. A group that it misses only keeps more members, up to guaranteedGroupSize.

// errMeasurementFull ends a measurement of more groups than fit in memory together.
var errMeasurementFull = errors.New("the measurement exceeds the plan's weight limit")

// measurement is an edgeVisitor that counts the traces in the reach of some groups.
type measurement struct {
	*traversal
	numbers map[model.TraceKey]int
	reached map[registry.RecordKey]*reachedSet
	next    *level
	// weight counts the numbers and the visits.
	weight int
}

// reachedSet has the numbers of the count traces that one group has reached.
type reachedSet struct {
	numberSet
	count int
}

// measureGroups sets isLarge for the groups whose additions have third or further links to follow. It truncates those
// that are large if their bucket's budget is spent.
func (t *traversal) measureGroups(ctx context.Context, additions []addition) {
	frontiers := map[registry.RecordKey][]addition{}
	for _, added := range additions {
		if t.needsMeasurement(&added) {
			frontiers[added.record] = append(frontiers[added.record], added)
		}
	}
	// Groups of similar age are the most likely to share traces.
	records := slices.SortedFunc(maps.Keys(frontiers), func(a, b registry.RecordKey) int {
		return cmp.Or(t.groups[a].header.Representative.Compare(t.groups[b].header.Representative), a.Compare(b))
	})
	for batchSize := len(records); len(records) > 0; {
		batch := records[:min(batchSize, len(records))]
		m := t.newMeasurement(batch, frontiers)
		// Any other error is a failed lookup, which only lowers the result.
		if errors.Is(m.followLevels(ctx), errMeasurementFull) {
			batchSize = max(min(len(batch)/2, t.planLimit/guaranteedGroupSize), 1)
			continue
		}
		for _, record := range batch {
			t.recordSize(record, m.reached[record].count)
		}
		records = records[len(batch):]
		batchSize = max(len(batch)*t.planLimit/m.weight, 1)
	}
}

func (t *traversal) needsMeasurement(added *addition) bool {
	if added.isLeaf || added.queue == registry.DirectLinks || !t.hasSecondLinks(added.record) {
		return false
	}
	_, isMeasured := t.isLarge[added.record]
	return !isMeasured && !t.isKnownLarge(added.group, added.record)
}

func (t *traversal) recordSize(record registry.RecordKey, traceCount int) {
	t.isLarge[record] = traceCount > guaranteedGroupSize
	if t.isLarge[record] && t.isBudgetSpent(record.Bucket) {
		t.truncateGroup(t.groups[record], record)
	}
}

// newMeasurement returns a measurement of the groups of records that starts at their frontiers.
func (t *traversal) newMeasurement(
	records []registry.RecordKey, frontiers map[registry.RecordKey][]addition,
) *measurement {
	m := &measurement{
		traversal: t, numbers: map[model.TraceKey]int{}, reached: map[registry.RecordKey]*reachedSet{}, next: &level{},
	}
	for _, record := range records {
		set := &reachedSet{}
		m.reached[record] = set
		for _, added := range frontiers[record] {
			for _, entry := range t.plan.traces.entries[added.from:added.to] {
				m.countTrace(set, added.visit, &neighbor{window: entry.window})
			}
		}
	}
	return m
}

func (m *measurement) followLevels(ctx context.Context) error {
	for path := m.newDescent(); len(m.next.nodes) > 0; {
		current := m.next
		current.visitor, current.queue, current.hasLinkTargets = m, registry.IndirectLinks, true
		current.nodes = slices.DeleteFunc(current.nodes, func(n *node) bool { return !current.isNodeOpen(n) })
		m.next = &level{}
		if err := path.followLevel(ctx, current); err != nil {
			return err
		}
	}
	return nil
}

func (m *measurement) isOpen(v visit, _ registry.Queue) bool {
	return m.reached[v.record].count <= guaranteedGroupSize
}

func (m *measurement) visitEdges(_ context.Context, _ registry.Queue, edges []edgeSet) error {
	for _, edge := range edges {
		for _, v := range edge.node.visits {
			g, set := m.groups[v.record], m.reached[v.record]
			for index := 0; index < len(edge.neighbors) && set.count <= guaranteedGroupSize; index++ {
				if candidate := &edge.neighbors[index]; m.isInReach(g, v, edge.node.trace, candidate) {
					m.countTrace(set, v, candidate)
				}
			}
			if m.weight > 2*m.planLimit && len(m.reached) > 1 {
				return errMeasurementFull
			}
		}
	}
	return nil
}

// countTrace adds trace to set, the group of v, and to the next level unless it is a leaf or in set already.
func (m *measurement) countTrace(set *reachedSet, v visit, trace *neighbor) {
	number, isKnown := m.numbers[trace.getKey()]
	if !isKnown {
		number = len(m.numbers)
		m.numbers[trace.getKey()] = number
		m.weight++
	}
	if set.hasNumber(number) {
		return
	}
	set.addNumber(number)
	set.count++
	if !trace.isLeaf {
		m.next.addVisit(trace.getKey(), v).linkTargets = trace.LinkTargets
		m.weight++
	}
}
