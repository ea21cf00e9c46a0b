package archivelink

import (
	"context"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// candidate is a stored target that its group lacks.
type candidate struct {
	model.TraceKey
	isDirect, hasLinks bool
}

// admission is what one group may take.
type admission struct {
	*group
	memberCount int
	candidates  []candidate
	isTruncated bool
}

// commitPlan builds the commit of a pass.
type commitPlan struct {
	*pass
	links      *registry.LinkUpdate
	admissions []*admission
	// indexes has the index in links.Traces of each trace.
	indexes map[model.TraceKey]int
	// anchor is the lowest that a task of the link worker has now or can get.
	anchor model.Time
	// budgetedCounts has registry.BucketSummary.BudgetedCount for the buckets of admissions.
	budgetedCounts map[model.Time]int
}

// planCommit returns the update that ends the pass, and the number of members that it adds.
func (p *pass) planCommit(ctx context.Context, writer *registry.Writer) (_ *registry.LinkUpdate, count int, _ error) {
	plan := &commitPlan{
		pass: p, links: &registry.LinkUpdate{FinishedArchiveWork: p.finishedWork}, indexes: map[model.TraceKey]int{},
		budgetedCounts: map[model.Time]int{},
	}
	if err := p.shard.Read(plan.listAdmissions); err != nil {
		return nil, 0, err
	}
	writer.PutArchiveWork(p.readTo-1, p.unfinished)
	p.putDeferredLinks(writer)
	for _, a := range plan.admissions {
		if err := plan.addGrowth(ctx, a); err != nil {
			return nil, 0, err
		}
		count += len(a.candidates)
		for _, added := range a.candidates {
			if p.hasLateMark[added.TraceKey] {
				writer.PutCopiedLateMark(registry.Member{Record: a.record, Trace: added.TraceKey})
			}
		}
		// The work that every growth writes is due only once the archive has reached the present.
		if slices.ContainsFunc(a.candidates, func(added candidate) bool { return added.hasLinks }) {
			writer.PutArchiveWork(max(p.readTo, a.progress.NotBefore)-1, []registry.RecordKey{a.record})
		}
	}
	for _, g := range p.groups {
		writer.PutArchiveProgress(g.record, g.progress)
	}
	for _, bucket := range slices.Sorted(maps.Keys(p.lookupCounts)) {
		writer.PutArchiveLookupCount(bucket, p.lookupCounts[bucket])
	}
	return plan.links, count, nil
}

// listAdmissions compares the stored targets with the groups, which may have grown during the pass.
func (c *commitPlan) listAdmissions(snapshot *registry.Snapshot) {
	c.anchor = min(snapshot.State.LinkCursor, snapshot.State.GetLowestLinkAnchor())
	isTaken, postponedCounts := map[registry.Member]bool{}, map[registry.RecordKey]int{}
	for _, task := range snapshot.ListLargeMemberTasks() {
		for _, member := range task.Members {
			isTaken[member] = true
			postponedCounts[member.Record]++
		}
	}
	traces := slices.SortedFunc(maps.Keys(c.locations), model.TraceKey.Compare)
	placements := map[model.TraceKey]registry.Placements{}
	for index, found := range snapshot.LookupWindows(traces) {
		placements[traces[index]] = found
	}
	for _, g := range c.groups {
		var candidates []candidate
		for _, l := range g.links {
			for _, window := range l.windows {
				member := registry.Member{Record: g.record, Trace: model.TraceKey{ID: l.target, Start: window.Start}}
				found, isStored := placements[member.Trace]
				starts := model.TimeRange{From: window.Start, To: window.Start + 1}
				if isStored && !isTaken[member] && !snapshot.IsMember(g.record, found, starts) {
					candidates = append(candidates, candidate{member.Trace, l.isDirect, len(window.LinkTargets) > 0})
				}
			}
		}
		if len(candidates) == 0 {
			continue
		}
		if header := snapshot.GetHeader(g.record); header != nil {
			c.budgetedCounts[g.record.Bucket] = snapshot.GetBucket(g.record.Bucket).BudgetedCount
			c.admissions = append(c.admissions, &admission{
				group: g, memberCount: header.MemberCount + postponedCounts[g.record], candidates: candidates,
			})
		}
	}
}

// addGrowth adds the candidates of a to the update, and removes those that the limits of groups exclude.
func (c *commitPlan) addGrowth(ctx context.Context, a *admission) error {
	limits, bucket := c.current.Limits, a.record.Bucket
	a.keepCandidates(max(limits.MaxGroupTraces, registry.GuaranteedGroupSize) - a.memberCount)
	// The direct candidates come first.
	freeCount := max(registry.GuaranteedGroupSize-a.memberCount, 0)
	for freeCount < len(a.candidates) && a.candidates[freeCount].isDirect {
		freeCount++
	}
	growth := registry.Growth{Record: a.record}
	if freeCount < len(a.candidates) {
		var err error
		growth.BudgetedCount, err = c.reserveBudget(ctx, bucket, c.budgetedCounts[bucket], len(a.candidates)-freeCount,
			limits.MaxBucketLinkedTraces)
		if err != nil {
			return err
		}
		c.budgetedCounts[bucket] += growth.BudgetedCount
		a.keepCandidates(freeCount + growth.BudgetedCount)
	}
	for _, added := range a.candidates {
		growth.Traces.AddIndex(c.takeIndex(added.TraceKey))
	}
	growth.IsTruncated = a.isTruncated
	c.links.Growths = append(c.links.Growths, growth)
	c.addLinkTasks(a)
	return nil
}

func (a *admission) keepCandidates(count int) {
	if count = max(count, 0); count < len(a.candidates) {
		a.candidates, a.isTruncated = a.candidates[:count], true
	}
}

func (c *commitPlan) takeIndex(trace model.TraceKey) int {
	index, isListed := c.indexes[trace]
	if !isListed {
		index, c.indexes[trace] = len(c.links.Traces), len(c.links.Traces)
		c.links.Traces = append(c.links.Traces, registry.StoredTrace{TraceKey: trace, Location: c.locations[trace]})
	}
	return index
}

// addLinkTasks passes the added traces that the link worker can still reach to that worker. It follows the links of a
// trace only when it adds it, so it would otherwise miss what it guarantees beyond them. The links of the others wait
// until the archive has every window that they can mean.
func (c *commitPlan) addLinkTasks(a *admission) {
	settings := &c.current.Settings
	direct := registry.NewLinkTask(registry.SecondLinks, c.anchor, registry.FollowLinks)
	indirect := registry.NewLinkTask(registry.IndirectLinks, c.anchor, registry.FollowLinks)
	for _, added := range a.candidates {
		member := registry.Member{Record: a.record, Trace: added.TraceKey}
		switch linkedTo := added.Start.Add(settings.Lookback); {
		case linkedTo < c.anchor && added.hasLinks:
			a.progress.NotBefore = max(a.progress.NotBefore, linkedTo.Add(settings.Window))
		case linkedTo < c.anchor:
		case added.isDirect:
			direct.Members = append(direct.Members, member)
		default:
			indirect.Members = append(indirect.Members, member)
		}
	}
	for _, task := range []registry.Task{direct, indirect} {
		if len(task.Members) > 0 {
			c.links.Tasks = append(c.links.Tasks, task)
		}
	}
}
