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
	minPlanWeight   = 48 << 10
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
	// additions is in breadth-first order.
	additions []addition
	// followedCount is the number of additions whose links the plan has already followed.
	followedCount int
	// isAdded is false for an addition that was dropped.
	isAdded       map[registry.Member]bool
	growthIndexes map[registry.RecordKey]int
	deferrals     []deferral
	// reservedCounts caches countReserved. Direct links are followed first, so no later deferral changes it.
	reservedCounts map[registry.RecordKey]int
	// weight counts the additions, their links, the watches, the edges and the deferrals.
	weight int
}

// addition is a planned member.
type addition struct {
	window
	visit
	isBudgeted bool
}

func (a addition) getMember() registry.Member {
	return registry.Member{Record: a.record, Trace: a.getKey()}
}

func newPlan() plan {
	return plan{
		Outcome: registry.Outcome{Links: &registry.LinkUpdate{}},
		isAdded: map[registry.Member]bool{}, growthIndexes: map[registry.RecordKey]int{},
	}
}

func (t *traversal) isPlanFull() bool { return t.plan.weight >= t.getPlanLimit() }

func (p *plan) addMember(added addition) {
	p.additions, p.isAdded[added.getMember()] = append(p.additions, added), true
	p.weight += 1 + len(added.LinkTargets)
}

func (p *plan) addWatch(watch registry.Watch) {
	p.Links.Watches = append(p.Links.Watches, watch)
	p.weight++
}

func (p *plan) addEdge(edges *[]registry.Edge, edge registry.Edge) {
	*edges = append(*edges, edge)
	p.weight++
}

func (p *plan) addDeferral(d deferral) {
	p.deferrals = append(p.deferrals, d)
	p.weight += 1 + d.getReservedCount()
}

// editGrowth returns the growth of record. It is valid until the next call.
func (p *plan) editGrowth(record registry.RecordKey) *registry.Growth {
	index, isPresent := p.growthIndexes[record]
	if !isPresent {
		index = len(p.Links.Growths)
		p.growthIndexes[record], p.Links.Growths = index, append(p.Links.Growths, registry.Growth{Record: record})
	}
	return &p.Links.Growths[index]
}

// commitPlan stores the planned traces and members, enqueues those whose links remain to be
// followed, and starts an empty plan.
func (t *traversal) commitPlan(ctx context.Context) error {
	t.traversalSizes.Observe(float64(t.plan.weight + t.cache.entryCount))
	if err := t.enforceBudgets(ctx); err != nil {
		return err
	}
	writer, locations, err := t.storeAdditions(ctx)
	if err != nil {
		return err
	}
	p, losses := &t.plan, t.config.Metadata.GetState().Losses
	for index, added := range p.additions {
		g, trace := t.groups[added.record], added.getKey()
		arrivals := model.TimeRange{From: trace.Start, To: trace.Start.Add(t.settings.Window)}
		location, isStored := locations[trace]
		if !isStored || slices.ContainsFunc(losses, arrivals.Overlaps) {
			t.markLoss(&p.Outcome, added.record.GetBucketStart())
		}
		if !isStored {
			t.dropAddition(added)
			continue
		}
		g.cacheMember(trace)
		t.filter.addID(trace.ID)
		growth := p.editGrowth(added.record)
		growth.Traces = append(growth.Traces, registry.StoredTrace{TraceKey: trace, Location: location})
		if added.isBudgeted {
			growth.BudgetedCount++
		}
		if index >= p.followedCount && !g.header.IsTruncated {
			id := registry.TaskID{Queue: registry.IndirectLinks, Anchor: added.anchor}
			p.Links.Tasks = appendMember(p.Links.Tasks, registry.Task{ID: id, Action: registry.FollowLinks}, added.getMember())
		}
	}
	t.enqueueDeferrals()
	outcome := p.Outcome
	t.plan = newPlan()
	t.commitCount++
	return t.commitOutcome(ctx, writer, outcome)
}

func (t *traversal) dropAddition(added addition) {
	t.groups[added.record].header.MemberCount--
	t.plan.isAdded[added.getMember()] = false
}

// enforceBudgets reserves budget for the additions that need it. It removes the last ones, and
// truncates their groups, if less is granted.
func (t *traversal) enforceBudgets(ctx context.Context) error {
	available := map[model.Time]int{}
	for _, added := range t.plan.additions {
		if added.isBudgeted {
			available[added.record.Bucket]++
		}
	}
	for _, bucket := range slices.Sorted(maps.Keys(available)) {
		var usedCount int
		err := t.shard.Read(func(snapshot *registry.Snapshot) { usedCount = snapshot.GetBucket(bucket).BudgetedCount })
		if err != nil {
			return err
		}
		grantedCount, err := t.config.Shards.ReserveBudget(ctx, registry.Reservation{
			Bucket: bucket, Shard: t.shardID, Count: usedCount + available[bucket], Limit: t.limits.MaxBucketLinkedTraces,
		})
		if err != nil {
			return err
		}
		available[bucket] = grantedCount - usedCount
	}
	kept, followedCount := t.plan.additions[:0], t.plan.followedCount
	for index, added := range t.plan.additions {
		bucket := added.record.Bucket
		if added.isBudgeted {
			available[bucket]--
		}
		if !added.isBudgeted || available[bucket] >= 0 {
			kept = append(kept, added)
			continue
		}
		t.isBudgetSpent[bucket] = true
		t.dropAddition(added)
		t.truncateGroup(added.record)
		if index < followedCount {
			t.plan.followedCount--
		}
	}
	t.plan.additions = kept
	return nil
}

// getFetchDelay returns the time until a fetch of traceCount linked traces should start. A large fetch reads most
// requests of the cursor's step, and holders decompress a request once for all concurrent fetches. So the shards start
// theirs together, at the end of an interval, unless the cursor lags.
func (l *linkWorker) getFetchDelay(traceCount int) time.Duration {
	const minAlignedTraces, maxLagIntervals = 256, 3
	now := l.config.Metadata.GetTime()
	start := l.settings.GetInterval(now.Add(-l.settings.Window)).To
	if traceCount < minAlignedTraces || start.Sub(l.cursor) > maxLagIntervals*l.settings.ReportInterval {
		return 0
	}
	return start.Add(l.settings.Window).Sub(now)
}

// storeAdditions returns a writer with the planned traces that the shard does not have, and the
// location of every planned trace that has no lost spans.
func (t *traversal) storeAdditions(
	ctx context.Context,
) (*registry.Writer, map[model.TraceKey]registry.Location, error) {
	locations, isSeen := map[model.TraceKey]registry.Location{}, make(map[model.TraceKey]bool, len(t.plan.additions))
	var missing []window
	err := t.shard.Read(func(snapshot *registry.Snapshot) {
		for _, added := range t.plan.additions {
			trace := added.getKey()
			if isSeen[trace] {
				continue
			}
			if isSeen[trace] = true; t.filter.mayContain(trace.ID) {
				if location, isStored := snapshot.LocateTrace(trace); isStored {
					locations[trace] = location
					continue
				}
				t.filter.recordFalsePositive(ctx, snapshot)
			}
			missing = append(missing, added.window)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	if err := host.Sleep(ctx, t.getFetchDelay(len(missing))); err != nil {
		return nil, nil, err
	}
	writer := t.shard.NewWriter(getNewestStart(missing))
	recordLocation := func(index int, trace *storedTrace) {
		if trace != nil {
			locations[missing[index].getKey()] = trace.location
		}
	}
	getWriter := func(int) *registry.Writer { return writer }
	largeIndexes, err := t.linkFetcher.storeTraces(ctx, missing, getWriter, recordLocation)
	for ; err == nil && len(largeIndexes) > 0; largeIndexes = largeIndexes[1:] {
		var trace *storedTrace
		trace, err = t.storeLargeTrace(ctx, writer, missing[largeIndexes[0]], false)
		recordLocation(largeIndexes[0], trace)
	}
	return writer, locations, err
}
