package registry

import (
	"context"
	"slices"
	"time"

	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// A stored trace expires with the last group that has it. A pin or a link that needs it after the logs have released it
// therefore copies it, from any shard, into a pack of its own. This needs model.FormatVersion7.

// copyStallTimeout is the time without progress after which the rest of a large trace counts as unreadable.
const copyStallTimeout = time.Minute

var (
	getCopySourcesMethod = newReadMethod[[]model.TraceKey, []*copySource]("registry.GetCopySources")
	selectAbsentMethod   = newReadMethod[[]Member, []bool]("registry.SelectAbsentMembers")
)

// copySource is a stored trace. Data is empty above maxInlineTraceSize.
type copySource struct {
	LinkTargets []model.TraceID
	Data        []byte
}

// getCopySources returns the sources of a prefix of traces. One is nil if the trace has expired, or if no replica has
// one of its blocks.
func (s *Snapshot) getCopySources(traces []model.TraceKey) (sources []*copySource) {
	var locations []Location
	size := 0
	for index, placements := range s.LookupWindows(traces) {
		location, isFound := placements.Locate(traces[index].Start)
		if !isFound || size >= maxPageSize {
			break
		}
		locations, size = append(locations, location), size+location.size+location.linkCount*idSize
	}
	for ; len(locations) > 0; locations = locations[:len(locations)/2] {
		parts := make([]Location, len(locations))
		for index, location := range locations {
			parts[index] = location.getInlinePart()
		}
		var targets [][]model.TraceID
		var contents [][]byte
		if !s.CatchLostBlock(func() { targets, contents = s.ListLinkTargets(locations, size+1), s.readDataList(parts) }) {
			for index := range min(len(targets), len(contents)) {
				sources = append(sources, &copySource{targets[index], contents[index]})
			}
			return sources
		}
	}
	return []*copySource{nil}
}

// FindStoredWindows returns, for each stored window of ids, its first membership. ids may have duplicates.
func (c *Client) FindStoredWindows(ctx context.Context, ids []model.TraceID) (map[model.TraceKey]Membership, error) {
	ids = slices.Compact(slices.SortedFunc(slices.Values(ids), model.TraceID.Compare))
	windows := map[model.TraceKey]Membership{}
	for chunk := range slices.Chunk(ids, maxKeysPerCall) {
		memberships, err := c.FindTrace(ctx, chunk...)
		if err != nil {
			return nil, err
		}
		for _, membership := range memberships {
			if first, isKnown := windows[membership.Member.Trace]; !isKnown || membership.StoredAt < first.StoredAt {
				windows[membership.Member.Trace] = membership
			}
		}
	}
	return windows, nil
}

// SelectAbsentMembers reports, for each of members, whether its group exists, is not truncated and lacks its trace.
func (c *Client) SelectAbsentMembers(ctx context.Context, members []Member) ([]bool, error) {
	records := make([]RecordKey, len(members))
	for index, member := range members {
		records[index] = member.Record
	}
	indexesByShard, isAbsent := c.groupByShard(records), make([]bool, len(members))
	return isAbsent, c.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		for indexes := range slices.Chunk(indexesByShard[shard], maxKeysPerCall) {
			selected := make([]Member, len(indexes))
			for position, index := range indexes {
				selected[position] = members[index]
			}
			results, err := callShard(ctx, c, selectAbsentMethod, shard, selected)
			if err != nil {
				return err
			}
			for position, result := range results {
				isAbsent[indexes[position]] = result
			}
		}
		return nil
	})
}

func (s *Snapshot) selectAbsentMembers(members []Member) []bool {
	records, traces := make([]RecordKey, len(members)), make([]model.TraceKey, len(members))
	for index, member := range members {
		records[index], traces[index] = member.Record, member.Trace
	}
	isAbsent, placements := make([]bool, len(members)), s.LookupWindows(traces)
	for index, header := range s.GetHeaders(records) {
		starts := model.TimeRange{From: traces[index].Start, To: traces[index].Start + 1}
		isAbsent[index] = header != nil && !header.IsTruncated && !s.IsMember(records[index], placements[index], starts)
	}
	return isAbsent
}

// CopiedTrace is a trace that a Writer has taken from a shard.
type CopiedTrace struct {
	Location    Location
	LinkTargets []model.TraceID
	SpanCount   int
}

// CopyTraces writes those of traces that a shard can read to writer, without what erasures hide from reads. It also
// removes the content of those for which isErased, which may be nil, is true.
func (c *Client) CopyTraces(
	ctx context.Context, writer *Writer, traces []model.TraceKey, isErased func(model.TraceKey) (bool, error),
) (map[model.TraceKey]CopiedTrace, error) {
	ids := make([]model.TraceID, len(traces))
	for index, trace := range traces {
		ids[index] = trace.ID
	}
	windows, err := c.FindStoredWindows(ctx, ids)
	if err != nil {
		return nil, err
	}
	tracesByShard, copies := make([][]model.TraceKey, len(c.shards)), map[model.TraceKey]CopiedTrace{}
	for _, trace := range traces {
		if first, isStored := windows[trace]; isStored {
			shard := c.getShard(first.Member.Record)
			tracesByShard[shard] = append(tracesByShard[shard], trace)
		}
	}
	for shard, remaining := range tracesByShard {
		copier := traceCopier{Client: c, shard: model.Shard(shard), writer: writer, isErased: isErased, copies: copies}
		for len(remaining) > 0 {
			count, err := copier.copyPage(ctx, remaining[:min(len(remaining), maxKeysPerCall)])
			if err != nil {
				return nil, err
			}
			remaining = remaining[count:]
		}
	}
	return copies, nil
}

// traceCopier copies from one shard.
type traceCopier struct {
	*Client
	shard    model.Shard
	writer   *Writer
	isErased func(model.TraceKey) (bool, error)
	copies   map[model.TraceKey]CopiedTrace
}

// copyPage finishes a prefix of traces, and returns its length.
func (c *traceCopier) copyPage(ctx context.Context, traces []model.TraceKey) (int, error) {
	sources, err := callShard(ctx, c.Client, getCopySourcesMethod, c.shard, traces)
	for index := 0; index < len(sources) && err == nil; index++ {
		if sources[index] != nil {
			err = c.copyTrace(ctx, traces[index], sources[index])
		}
	}
	if err != nil {
		return 0, err
	}
	return len(sources), c.writer.Flush(ctx)
}

func (c *traceCopier) copyTrace(ctx context.Context, trace model.TraceKey, source *copySource) (err error) {
	isErased, copied := false, CopiedTrace{LinkTargets: source.LinkTargets}
	if c.isErased != nil {
		if isErased, err = c.isErased(trace); err != nil {
			return err
		}
	}
	preparePart := func(part []byte) []byte {
		for spans := wire.NewSpanIterator(part); spans.ReadSpan(); {
			copied.SpanCount++
		}
		if isErased {
			return erasure.RemoveContent(part)
		}
		return part
	}
	if len(source.Data) > 0 {
		copied.Location = c.writer.PutTrace(source.LinkTargets, preparePart(source.Data))
		c.copies[trace] = copied
		return nil
	}
	copied.Location = c.writer.PutTrace(source.LinkTargets, nil)
	isRead, err := c.readLargeTrace(ctx, trace, func(part []byte) error {
		return c.writer.ExtendTrace(ctx, &copied.Location, preparePart(part))
	})
	if isRead {
		c.copies[trace] = copied
	}
	return err
}

// readLargeTrace returns false without an error if a read has stalled, as it does at a block that no replica has.
func (c *traceCopier) readLargeTrace(
	ctx context.Context, trace model.TraceKey, visit func(part []byte) error,
) (isRead bool, _ error) {
	readContext, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := time.AfterFunc(copyStallTimeout, cancel)
	defer timeout.Stop()
	err := c.openTrace(readContext, c.shard, trace, nil).VisitParts(maxInlineTraceSize, func(part []byte) error {
		timeout.Stop()
		defer timeout.Reset(copyStallTimeout)
		return visit(part)
	})
	if err != nil && readContext.Err() != nil {
		return false, ctx.Err()
	}
	return err == nil, err
}
