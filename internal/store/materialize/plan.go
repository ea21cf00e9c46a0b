package materialize

import (
	"context"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// The limit of a plan's weight grows with the memory budget, by one for each budgetPerWeight bytes.
const (
	minPlanWeight   = 6 << 10
	maxPlanWeight   = 128 << 10
	budgetPerWeight = 4 << 10
)

// getPlanLimit returns the weight at which a plan commits. It bounds the plan's memory, and the time for which applying
// it occupies the shard. Each further plan of one cursor step reads most of that step's requests again.
func (s *Service) getPlanLimit() int {
	return int(min(max(s.config.MemoryBudget/budgetPerWeight, minPlanWeight), maxPlanWeight))
}

// plan is the part of a traversal that is not committed. It commits atomically.
type plan struct {
	registry.Outcome
	traces traceTable
	// placements caches lookupPlacements. Only a commit of the plan adds members to a group.
	placements map[model.TraceID]registry.Placements
	// additions is in breadth-first order. The plan has followed the links of the first followedCount, and no longer
	// extends the first closedCount.
	additions                  []addition
	followedCount, closedCount int
	// groups lists those that have a growth.
	groups []*group
	// largeTasks has the tasks of the postponed members, by their number in the table.
	largeTasks map[int][]registry.Task
	// weight counts the planned members, their links and the watches.
	weight int
}

// addition is the planned members of a group whose numbers in the table are in [from, to).
type addition struct {
	group *group
	visit
	from, to int
	// queue is that of the links over which the members join.
	queue registry.Queue
	// If isBudgeted, the members count against the budget. It can exclude them unless isGuaranteed.
	isBudgeted, isGuaranteed bool
	isLeaf                   bool
}

func newPlan() plan {
	return plan{
		Outcome: registry.Outcome{Links: &registry.LinkUpdate{}}, traces: traceTable{numbers: map[model.TraceKey]int{}},
		placements: map[model.TraceID]registry.Placements{}, largeTasks: map[int][]registry.Task{},
	}
}

func (t *traversal) isPlanFull() bool { return t.plan.weight >= t.planLimit }

// addMember plans candidate as a member with the other fields of added.
func (t *traversal) addMember(added addition, candidate *neighbor) {
	p := &t.plan
	g, entry, last := added.group, &p.traces.entries[candidate.number], len(p.additions)-1
	p.editGrowth(g, added.record)
	g.planned.addNumber(candidate.number)
	g.header.MemberCount, g.plannedCount = g.header.MemberCount+1, g.plannedCount+1
	isExtension := last >= p.closedCount && p.additions[last].isContinuedBy(&added, candidate.number)
	if isExtension {
		p.additions[last].to++
	} else {
		added.from, added.to = candidate.number, candidate.number+1
		p.additions = append(p.additions, added)
	}
	// A further group's leaf takes no memory, row or task, so all groups of a hub fit in one plan. The weight of
	// every 16th budgeted member bounds those that enforceBudgets drops.
	isSampled := added.isBudgeted && !added.isGuaranteed && candidate.number%16 == 0
	if isFree := isExtension && entry.isAdmitted && added.isLeaf && !isSampled; !isFree {
		p.weight += 1 + len(candidate.LinkTargets)
	}
	entry.isAdmitted = true
}

func (a *addition) isContinuedBy(next *addition, number int) bool {
	return a.group == next.group && a.to == number && a.anchor == next.anchor && a.queue == next.queue &&
		a.isBudgeted == next.isBudgeted && a.isGuaranteed == next.isGuaranteed && a.isLeaf == next.isLeaf
}

// planWatch makes the group of record take the windows of target that open in starts, as links of queue.
func (t *traversal) planWatch(
	record registry.RecordKey, queue registry.Queue, target model.TraceID, starts model.TimeRange,
) {
	if starts.From >= starts.To {
		return
	}
	p := &t.plan
	watch := registry.Watch{
		Record: record, Target: target, From: starts.From, Deadline: starts.To - 1, Queue: t.getStoredQueue(record, queue),
	}
	if count := len(p.Links.Watches); count > 0 {
		if last := &p.Links.Watches[count-1]; last.Record == watch.Record && last.Target == watch.Target &&
			last.Queue == watch.Queue {
			last.From, last.Deadline = min(last.From, watch.From), max(last.Deadline, watch.Deadline)
			return
		}
	}
	p.Links.Watches = append(p.Links.Watches, watch)
	p.weight++
}

// editGrowth returns the growth of g, the group of record.
func (p *plan) editGrowth(g *group, record registry.RecordKey) *registry.Growth {
	if g.growth == nil {
		g.growth, p.groups = &registry.Growth{Record: record}, append(p.groups, g)
	}
	return g.growth
}

// commitPlan stores the planned traces and members, enqueues those whose links remain to be
// followed, and starts an empty plan.
func (t *traversal) commitPlan(ctx context.Context) error {
	t.traversalSizes.Observe(float64(t.plan.weight + t.cache.entryCount))
	t.measureGroups(ctx, t.plan.additions[t.plan.followedCount:])
	if err := t.enforceBudgets(ctx); err != nil {
		return err
	}
	writer, indexes, err := t.storeAdditions(ctx)
	if err != nil {
		return err
	}
	p := &t.plan
	for index, added := range p.additions {
		t.recordAddition(added, indexes, index >= p.followedCount)
	}
	for _, number := range slices.Sorted(maps.Keys(p.largeTasks)) {
		p.Links.Tasks = append(p.Links.Tasks, p.largeTasks[number]...)
	}
	for _, g := range p.groups {
		p.Links.Growths, g.groupPlan = append(p.Links.Growths, *g.growth), groupPlan{}
	}
	outcome := p.Outcome
	t.plan, t.committedWeight = newPlan(), t.getTotalWeight()
	t.hasCommitted = true
	t.lease.Release()
	return t.commitOutcome(ctx, writer, outcome)
}

// recordAddition adds the members of added to the plan's outcome, with tasks for their links if needsTasks. indexes is
// the result of storeAdditions.
func (t *traversal) recordAddition(added addition, indexes []int, needsTasks bool) {
	p, g, losses, nextQueue := &t.plan, added.group, t.config.Metadata.GetState().Losses, getNextQueue(added.queue)
	needsTasks = needsTasks && !added.isLeaf && canGrow(g.header, nextQueue, t.limits)
	for number := added.from; number < added.to; number++ {
		entry := &p.traces.entries[number]
		if entry.isPostponed {
			t.postponeMember(added, number)
			continue
		}
		if indexes[number] < 0 || t.isNearLoss(losses, entry.Start) {
			t.markLoss(&p.Outcome, added.record.Bucket)
		}
		if indexes[number] < 0 {
			g.header.MemberCount--
			continue
		}
		g.growth.Traces.AddIndex(indexes[number])
		if added.isBudgeted {
			g.growth.BudgetedCount++
		}
		if needsTasks {
			member := registry.Member{Record: added.record, Trace: entry.getKey()}
			p.Links.Tasks = t.appendLinkTask(p.Links.Tasks, nextQueue, added.anchor, registry.FollowLinks, member)
		}
	}
}

// isNearLoss reports whether one of losses can have changed the window that opened at start.
func (s *Service) isNearLoss(losses []model.TimeRange, start model.Time) bool {
	// A lost span from before start could have made the trace's spans late.
	gap := s.settings.Window + s.settings.Lookback
	return slices.ContainsFunc(losses, model.TimeRange{From: start.Add(-gap), To: start.Add(s.settings.Window)}.Overlaps)
}

// getFetchDelay returns the time until a fetch of traceCount linked traces should start. A large fetch reads most
// requests of the cursor's step, and holders read a request once for all concurrent fetches. So the shards start
// theirs together, at the end of an interval, unless the next step is due.
func (l *linkWorker) getFetchDelay(traceCount int) time.Duration {
	// A step begins about two intervals after its end.
	const minAlignedTraces, maxLagIntervals = 256, 2 + intervalsPerScan
	now := l.config.Metadata.GetTime()
	start := l.settings.GetInterval(now.Add(-l.settings.Window)).To
	if traceCount < minAlignedTraces || start.Sub(l.cursor) > maxLagIntervals*l.settings.ReportInterval {
		return 0
	}
	return start.Add(l.settings.Window).Sub(now)
}

// storeAdditions sets the plan's LinkUpdate.Traces to the planned traces that are not lost or postponed. It returns a
// writer with those that the shard lacks, and the index in that list, or -1, for each number of the table.
func (t *traversal) storeAdditions(ctx context.Context) (writer *registry.Writer, indexes []int, err error) {
	entries := t.plan.traces.entries
	isPlanned, locations := make([]bool, len(entries)), make([]registry.Location, len(entries))
	missingNumbers := make([]int, 0, len(entries))
	for _, added := range t.plan.additions {
		isKept := added.record.IsKept(t.settings)
		for number := added.from; number < added.to; number++ {
			entry := &entries[number]
			entry.isOnlyKept = isKept && (entry.isOnlyKept || !isPlanned[number])
			if isPlanned[number] {
				continue
			}
			var isStored bool
			if locations[number], isStored = entry.placements.Locate(entry.Start); !isStored {
				missingNumbers = append(missingNumbers, number)
			}
			isPlanned[number] = true
		}
	}
	writer, err = t.storeEntries(ctx, missingNumbers, func(number int, trace *storedTrace) {
		if isPlanned[number] = trace != nil; trace != nil {
			locations[number] = trace.location
		}
	})
	indexes, t.plan.Links.Traces = slices.Repeat([]int{-1}, len(entries)), make(registry.StoredTraces, 0, len(entries))
	for number, links := 0, t.plan.Links; number < len(entries); number++ {
		if trace := entries[number].getKey(); isPlanned[number] {
			indexes[number] = len(links.Traces)
			links.Traces = append(links.Traces, registry.StoredTrace{TraceKey: trace, Location: locations[number]})
			t.filter.AddID(trace.ID)
		}
	}
	return writer, indexes, err
}

// storeEntries stores the entries with numbers in the plan's table, and passes each number to visit. The plan must
// commit with the returned writer.
func (t *traversal) storeEntries(ctx context.Context, numbers []int, visit traceVisitor) (*registry.Writer, error) {
	if err := host.Sleep(ctx, t.getFetchDelay(len(numbers))); err != nil {
		return nil, err
	}
	windows := make([]window, len(numbers))
	for index, number := range numbers {
		windows[index] = t.plan.traces.entries[number].window
	}
	writer := t.shard.NewWriter(getNewestStart(windows))
	largeIndexes, err := t.storeTraces(ctx, t.linkFetcher, windows, writer,
		func(index int, trace *storedTrace) { visit(numbers[index], trace) })
	if err != nil {
		return nil, err
	}
	largeNumbers := make([]int, len(largeIndexes))
	for position, index := range largeIndexes {
		largeNumbers[position] = numbers[index]
	}
	return writer, t.storeLargeAdditions(ctx, writer, largeNumbers, visit)
}
