package registry

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
)

// maxKeysPerCall limits the records or traces that one peer call names.
const maxKeysPerCall = 2048

// GetSummary returns the state of shard, with the buckets that start in starts.
func (c *Client) GetSummary(ctx context.Context, shard model.Shard, starts model.TimeRange) (*ShardSummary, error) {
	return callShard(ctx, c, getSummaryMethod, shard, starts)
}

// IsAffectedByLoss reports whether spans that were declared lost could have changed the windows or
// the groups of the bucket that starts at bucket. If so, the bucket may have lost spans, whatever
// BucketSummary.MayHaveLostSpans is.
func (c *Client) IsAffectedByLoss(bucket model.Time) bool {
	state := c.view.GetState()
	settings := state.Settings
	arrivals := model.TimeRange{
		From: bucket.Add(-settings.Window - settings.Lookback), To: bucket.Add(settings.Bucket + settings.Window),
	}
	return slices.ContainsFunc(state.Losses, arrivals.Overlaps)
}

func visitPages[Item any](
	ctx context.Context, c *Client, m method[scan, page[Item]], shard model.Shard, rows scan, visit func([]Item) error,
) error {
	return visitWholePages(ctx, c, m, shard, rows, func(result page[Item]) error {
		if len(result.Items) == 0 {
			return nil
		}
		return visit(result.Items)
	})
}

func visitWholePages[Item any](
	ctx context.Context, c *Client, m method[scan, page[Item]], shard model.Shard, rows scan, visit func(page[Item]) error,
) error {
	for len(rows.Lower) > 0 {
		result, err := callShard(ctx, c, m, shard, rows)
		if err == nil {
			reportProgress(ctx)
			err = visit(result)
		}
		if err != nil {
			return err
		}
		rows.Lower, rows.PageSize = result.Next, 2*min(rows.PageSize, maxPageSize)
	}
	return nil
}

// VisitRecords passes shard's records that match query to visit, in pages, in fingerprint order.
// Like every Visit method, it stops at the first error of visit and returns it.
func (c *Client) VisitRecords(
	ctx context.Context, shard model.Shard, query RecordQuery, visit func([]*Record) error,
) error {
	return visitPages(ctx, c, listRecordsMethod, shard, query.newScan(), visit)
}

func (q RecordQuery) newScan() scan {
	return scan{
		Lower: newKey(headerTable).addTime(q.Bucket).addID(q.From), Upper: newKey(headerTable).addTime(q.Bucket + 1),
		PageSize: q.FirstPageSize, Detail: q.Detail, MinTraceCount: q.MinTraceCount, TraceIDPrefix: q.TraceIDPrefix,
	}
}

// VisitFlows passes the flows of shard to visit, in pages, in fingerprint order.
func (c *Client) VisitFlows(ctx context.Context, shard model.Shard, visit func([]Flow) error) error {
	return c.visitFlowRows(ctx, shard, newFlowScan(newKey(flowTable), false), visit)
}

// VisitFlowsWithShapes is VisitFlows with the Shape of those flows for which the flow table has one.
func (c *Client) VisitFlowsWithShapes(ctx context.Context, shard model.Shard, visit func([]Flow) error) error {
	return c.visitFlowRows(ctx, shard, newFlowScan(newKey(flowTable), true), visit)
}

// GetFlow returns the flow with fingerprint, or nil if no retained bucket has it.
func (c *Client) GetFlow(ctx context.Context, fingerprint model.Fingerprint) (flow *Flow, err error) {
	shard := fingerprint.GetShard(len(c.shards))
	err = c.visitFlowRows(ctx, shard, newFlowScan(newKey(flowTable).addID(fingerprint), false), func(flows []Flow) error {
		flow = &flows[0]
		return nil
	})
	return flow, err
}

// ListFingerprints returns the retained flows whose fingerprints have the first size bytes of prefix. size is at least
// 4, so that they are in one shard.
func (c *Client) ListFingerprints(
	ctx context.Context, prefix model.Fingerprint, size int,
) (fingerprints []model.Fingerprint, err error) {
	rows := append(newKey(flowTable), prefix[:size]...)
	err = c.visitFlowRows(ctx, prefix.GetShard(len(c.shards)), newFlowScan(rows, false), func(flows []Flow) error {
		for _, flow := range flows {
			fingerprints = append(fingerprints, flow.Fingerprint)
		}
		return nil
	})
	return fingerprints, err
}

func newFlowScan(prefix key, withShapes bool) scan {
	return scan{Lower: prefix, Upper: prefix.getEnd(), AcceptsEntries: true, WithShapes: withShapes}
}

func (c *Client) visitFlowRows(ctx context.Context, shard model.Shard, rows scan, visit func([]Flow) error) error {
	return visitPages(ctx, c, listFlowsMethod, shard, rows, func(items []flowPage) error {
		flows, err := items[0].decodeFlows()
		if len(flows) == 0 {
			return err
		}
		return visit(flows)
	})
}

// VisitLateCounts passes shard's late counts of the buckets that start in starts to visit, in pages.
// A page has one count per service. LateCount.Merge combines the counts of different pages and shards.
func (c *Client) VisitLateCounts(
	ctx context.Context, shard model.Shard, starts model.TimeRange, visit func([]*model.LateCount) error,
) error {
	rows := scan{Lower: newKey(lateTable).addTime(starts.From), Upper: newKey(lateTable).addTime(starts.To)}
	return visitPages(ctx, c, listLateMethod, shard, rows, visit)
}

// groupByShard returns the indexes of keys for each shard.
func (c *Client) groupByShard(keys []RecordKey) [][]int {
	indexesByShard := make([][]int, len(c.shards))
	for index, record := range keys {
		shard := c.getShard(record)
		indexesByShard[shard] = append(indexesByShard[shard], index)
	}
	return indexesByShard
}

func selectKeys(keys []RecordKey, indexes []int) []RecordKey {
	selected := make([]RecordKey, len(indexes))
	for position, index := range indexes {
		selected[position] = keys[index]
	}
	return selected
}

// GetRecords returns the record of each of keys, or nil where none is stored.
func (c *Client) GetRecords(ctx context.Context, keys []RecordKey, detail Detail) ([]*Record, error) {
	indexesByShard := c.groupByShard(keys)
	records := make([]*Record, len(keys))
	return records, c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		for indexes := range slices.Chunk(indexesByShard[shard], maxKeysPerCall) {
			selection := recordSelection{Keys: selectKeys(keys, indexes), Detail: detail}
			results, err := callShard(ctx, c, getRecordsMethod, shard, selection)
			if err != nil {
				return err
			}
			for resultIndex, record := range results {
				records[indexes[resultIndex]] = record
			}
		}
		return nil
	})
}

// VisitRepresentatives calls visit with the index, the window start and the representative of each of keys,
// concurrently for different shards. It reads neither counts nor shapes, and fails if a record is not stored.
func (c *Client) VisitRepresentatives(
	ctx context.Context, keys []RecordKey, visit func(index int, start model.Time, trace stored.Trace) error,
) error {
	indexesByShard := c.groupByShard(keys)
	return c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		for indexes := indexesByShard[shard]; len(indexes) > 0; {
			selected := selectKeys(keys, indexes[:min(len(indexes), maxKeysPerCall)])
			results, err := callShard(ctx, c, getRepresentativesMethod, shard, selected)
			if len(results) == 0 {
				return cmp.Or(err, ErrExpired)
			}
			for position, result := range results {
				trace := c.openMember(ctx, selected[position], 0, result.Data)
				if err := visit(indexes[position], result.Start, trace); err != nil {
					return err
				}
			}
			indexes = indexes[len(results):]
		}
		return nil
	})
}

// FindTrace returns readable memberships of every window of ids, ordered by window start and bucket. They include the
// window's own record, and from each shard up to maxFoundGroups others, with the first by StoredAt and record.
func (c *Client) FindTrace(ctx context.Context, ids ...model.TraceID) ([]Membership, error) {
	memberships, err := c.ListMemberships(ctx, ids...)
	return slices.DeleteFunc(memberships, func(m Membership) bool { return m.Member.Record.IsProvisional() }), err
}

// ListMemberships is FindTrace with the provisional groups.
func (c *Client) ListMemberships(ctx context.Context, ids ...model.TraceID) ([]Membership, error) {
	results := make([][]Membership, len(c.shards))
	err := c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) (err error) {
		results[shard], err = callShard(ctx, c, findTraceMethod, shard, ids)
		return err
	})
	if err != nil {
		return nil, err
	}
	memberships := slices.Concat(results...)
	slices.SortStableFunc(memberships, func(a, b Membership) int {
		return cmp.Or(cmp.Compare(a.Member.Trace.Start, b.Member.Trace.Start),
			cmp.Compare(a.Member.Record.Bucket, b.Member.Record.Bucket))
	})
	return memberships, nil
}

// RunOnShards calls run for all shards concurrently and returns the first error.
func (c *Client) RunOnShards(ctx context.Context, run func(context.Context, model.Shard) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for shard := range model.Shard(len(c.shards)) {
		group.Go(func() error { return run(ctx, shard) })
	}
	return group.Wait()
}

// GetTrace returns the spans of member. Like every stored.Trace from c, they are readable until ctx ends.
func (c *Client) GetTrace(ctx context.Context, member Member) (trace stored.Trace, err error) {
	setResult := func(found stored.Trace) error {
		trace = found
		return nil
	}
	err = c.VisitTraceData(ctx, c.getShard(member.Record), []model.TraceKey{member.Trace}, setResult)
	return trace, err
}

// VisitTraceData passes each of the traces, which shard stores, to visit.
func (c *Client) VisitTraceData(
	ctx context.Context, shard model.Shard, traces []model.TraceKey, visit func(stored.Trace) error,
) error {
	visitPage := newTraceVisitor(visit, func(index int, data []byte) stored.Trace {
		return c.openTrace(ctx, shard, traces[index], data)
	})
	return visitList(nil, len(traces), visitPage, func(offset int, _ []byte) ([][]byte, error) {
		return callShard(ctx, c, getTracesMethod, shard, traces[offset:min(offset+maxKeysPerCall, len(traces))])
	})
}

// VisitMembers passes the first record.MemberCount members to visit, in pages, the representative first. It reads
// pages concurrently if the read budget of ctx has spare memory.
func (c *Client) VisitMembers(ctx context.Context, record *Record, visit func([]model.TraceKey) error) error {
	const pageMemory = int64(pageCopyCount * maxPageItems * traceKeySize)
	pageCount := (record.MemberCount - len(record.Prefetched.Members) + maxPageItems - 1) / maxPageItems
	if pageCount > 1 {
		account := readbudget.GetAccount(ctx)
		pageCount = 1 + account.ReserveSpare(pageMemory, min(pageCount, maxConcurrentPages)-1)
		defer account.Release(int64(pageCount-1) * pageMemory)
	}
	readPages := func(offset int, _ model.TraceKey) ([]model.TraceKey, error) {
		end := min(offset+pageCount*maxPageItems, record.MemberCount)
		return c.readMemberPages(ctx, memberRange{Record: record.Key, From: offset, To: end})
	}
	return visitList(record.Prefetched.Members, record.MemberCount, visit, readPages)
}

// readMemberPages returns all members of selection, whose pages it reads concurrently.
func (c *Client) readMemberPages(ctx context.Context, selection memberRange) ([]model.TraceKey, error) {
	members := make([]model.TraceKey, selection.To-selection.From)
	reads, ctx := errgroup.WithContext(ctx)
	for from := selection.From; from < selection.To; from += maxPageItems {
		reads.Go(func() error {
			remaining := memberRange{Record: selection.Record, From: from, To: min(from+maxPageItems, selection.To)}
			for remaining.From < remaining.To {
				page, err := callShard(ctx, c, listMembersMethod, c.getShard(selection.Record), remaining)
				if len(page) == 0 {
					return cmp.Or(err, ErrExpired)
				}
				remaining.From += copy(members[remaining.From-selection.From:], page)
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return members, nil
}

// VisitUnresolvedLinks passes the link targets that are missing from the first record.MemberCount
// members to visit, in pages, in ascending order. Later growth of the group does not change them.
func (c *Client) VisitUnresolvedLinks(ctx context.Context, record *Record, visit func([]model.TraceID) error) error {
	readPage := func(_ int, last model.TraceID) ([]model.TraceID, error) {
		links := linkRange{Record: record.Key, MemberCount: record.MemberCount, After: last}
		return callShard(ctx, c, listUnresolvedMethod, c.getShard(record.Key), links)
	}
	return visitList(record.Prefetched.UnresolvedLinks, record.UnresolvedCount, visit, readPage)
}

// VisitTraces passes the spans of each member to visit, in the order of VisitMembers.
func (c *Client) VisitTraces(ctx context.Context, record *Record, visit func(stored.Trace) error) error {
	readPage := func(offset int, _ []byte) ([][]byte, error) {
		members := memberRange{Record: record.Key, From: offset, To: min(offset+maxKeysPerCall, record.MemberCount)}
		return callShard(ctx, c, listTracesMethod, c.getShard(record.Key), members)
	}
	visitPage := newTraceVisitor(visit, func(index int, data []byte) stored.Trace {
		return c.openMember(ctx, record.Key, index, data)
	})
	return visitList(record.Prefetched.Traces, record.MemberCount, visitPage, readPage)
}

// ListAdditions returns one page of shard's additions to retained records, starting at sequence from.
// The page is empty only if there are none.
func (c *Client) ListAdditions(ctx context.Context, shard model.Shard, from uint64) ([]Addition, error) {
	return callShard(ctx, c, listAdditionsMethod, shard, from)
}

// visitList passes a list of itemCount items to visit: first prefix, then the results of readPage,
// which receives the number of items visited and the last of them.
func visitList[Item any](
	prefix []Item, itemCount int, visit func([]Item) error, readPage func(offset int, last Item) ([]Item, error),
) (err error) {
	var last Item
	for offset, items := 0, prefix; offset < itemCount; offset, items = offset+len(items), nil {
		if len(items) == 0 {
			if items, err = readPage(offset, last); len(items) == 0 {
				return cmp.Or(err, ErrExpired)
			}
		}
		last = items[len(items)-1]
		if err := visit(items); err != nil {
			return err
		}
	}
	return nil
}
