package archivelink

import (
	"context"
	"maps"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	// A pass takes rows of work up to maxPassRecords, and whole members until they and their links number maxPassLinks.
	maxPassRecords = 16 << 10
	maxPassLinks   = 32 << 10
	// lookupBudgetOffset makes the registry keep the grants of a bucket's lookups apart from those of its members, and of
	// its kept records.
	lookupBudgetOffset = 2
)

// takeWork sets the groups and their links, from the work that is due.
func (p *pass) takeWork(snapshot *registry.Snapshot) {
	hasArchive := p.current.Archive.IsEnabled()
	switch sealedTo := snapshot.State.GetSealedTo(); {
	case hasArchive && p.Archive != nil:
		p.readTo = min(p.current.Archive.Cursor, sealedTo).Truncate(periodsPerRound * p.periodLength)
	case !hasArchive && p.current.AllowsFormat(model.FormatVersion7):
		p.readTo = min(p.current.Cursor, sealedTo).Truncate(p.periodLength)
	default:
		return
	}
	p.shardID = snapshot.State.Progress.Shard
	var records []registry.RecordKey
	for _, work := range snapshot.ListArchiveWork(p.readTo, maxPassRecords) {
		p.finishedWork, records = append(p.finishedWork, work.Key), append(records, work.Records...)
	}
	if len(p.finishedWork) == 0 && p.readTo > 0 && hasArchive {
		p.takeDeferredLinks(snapshot)
		return
	}
	slices.SortFunc(records, registry.RecordKey.Compare)
	records, p.lookupCounts = slices.Compact(records), map[model.Time]int{}
	headers := map[registry.RecordKey]*registry.Header{}
	for index, header := range snapshot.GetHeaders(records) {
		headers[records[index]] = header
	}
	records = slices.DeleteFunc(records, func(record registry.RecordKey) bool {
		return headers[record] == nil || headers[record].UnresolvedCount == 0 || record.IsProvisional()
	})
	// A group with very many links gets the budget last.
	slices.SortStableFunc(records, func(a, b registry.RecordKey) int {
		return headers[a].UnresolvedCount - headers[b].UnresolvedCount
	})
	for remainingCount := maxPassLinks; remainingCount > 0 && len(records) > 0; records = records[1:] {
		remainingCount -= p.addGroup(snapshot, records[0], headers[records[0]], remainingCount)
	}
	p.unfinished = append(p.unfinished, records...)
}

// addGroup adds the unresolved links of the next members of record, and returns a measure of that work.
func (p *pass) addGroup(
	snapshot *registry.Snapshot, record registry.RecordKey, header *registry.Header, linkLimit int,
) (weight int) {
	g, end := &group{record: record, progress: snapshot.GetArchiveProgress(record)}, header.MemberCount
	if header.IsTruncated {
		end = 1 // It takes only direct links.
	}
	if g.progress.MemberCount >= end || p.readTo < g.progress.NotBefore {
		return 0
	}
	members, targets := snapshot.ListUnresolvedTargets(record, header, g.progress.MemberCount, end, linkLimit)
	links := map[model.TraceID]*link{}
	for index, member := range members {
		if member.Start >= p.getSearchEnd() {
			end = g.progress.MemberCount // The commit that added member has named the group for a later pass.
			break
		}
		for _, target := range targets[index] {
			if links[target] == nil {
				links[target] = &link{target: target, isDirect: g.progress.MemberCount == 0}
				g.links = append(g.links, links[target])
			}
			links[target].sourceStarts = append(links[target].sourceStarts, member.Start)
			links[target].sources = append(links[target].sources, member)
		}
		g.progress.MemberCount++
	}
	if g.progress.MemberCount < end {
		p.unfinished = append(p.unfinished, record)
	}
	p.groups = append(p.groups, g)
	if len(g.links) > 0 {
		p.lookupCounts[record.Bucket] = snapshot.GetArchiveLookupCount(record.Bucket)
	}
	return len(members) + len(g.links)
}

// getSearchEnd returns the time before which the windows that opened have all their spans in the archive.
func (p *pass) getSearchEnd() model.Time { return p.readTo.Add(-p.current.Settings.Window) + 1 }

// reserveLookups removes the links that exceed the budgets of their buckets, and adds the others to lookupCounts.
func (p *pass) reserveLookups(ctx context.Context) error {
	for _, bucket := range slices.Sorted(maps.Keys(p.lookupCounts)) {
		groups := slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool { return g.record.Bucket != bucket })
		linkCount := 0
		for _, g := range groups {
			linkCount += len(g.links)
		}
		availableCount, err := p.reserveBudget(ctx, bucket+lookupBudgetOffset, p.lookupCounts[bucket], linkCount,
			MaxBucketLookups)
		if err != nil {
			return err
		}
		p.lookupCounts[bucket] += availableCount
		p.overBudgetLinks += linkCount - availableCount
		for _, g := range groups {
			g.links = g.links[:min(len(g.links), availableCount)]
			availableCount -= len(g.links)
		}
	}
	return nil
}

// reserveBudget returns how much of count the budget with the key bucket grants to the shard, which has used usedCount.
func (p *pass) reserveBudget(ctx context.Context, bucket model.Time, usedCount, count, limit int) (int, error) {
	grantedCount, err := p.Shards.ReserveBudget(ctx,
		registry.Reservation{Bucket: bucket, Shard: p.shardID, Count: usedCount + count, Limit: limit})
	return max(grantedCount-usedCount, 0), err
}
