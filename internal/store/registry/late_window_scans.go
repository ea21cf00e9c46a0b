package registry

import (
	"context"

	"flowdedup/internal/platform/model"
)

// An erasure lists the stored windows that have late spans, because one of those may match its filter. The methods need
// model.FormatVersion7.

// maxScannedAdditions is the number of additions in a page of listUnmarkedWindows.
const maxScannedAdditions = 64 << 10

var (
	listLateWindowsMethod = newReadMethod[scan, page[model.TraceKey]]("registry.ListLateWindows")
	listUnmarkedMethod    = newReadMethod[unmarkedPage, unmarkedPage]("registry.ListUnmarkedWindows")
)

// unmarkedPage is a request for the windows that opened from From on, or its result.
type unmarkedPage struct {
	From model.Time
	// Next is the sequence of the addition at which to continue. It is zero before the first page and after the last.
	Next    uint64
	Windows []model.TraceKey
}

// VisitPinnedWindows passes the windows that have pinned late spans to visit, in pages. They may repeat.
func (c *Client) VisitPinnedWindows(ctx context.Context, visit func([]model.TraceKey) error) error {
	return c.visitLateWindows(ctx, newKey(pinnedLateTable), visit)
}

// VisitLateWindows is VisitPinnedWindows for the stored windows that may have late spans, and that opened between from
// and the start of the lookback.
func (c *Client) VisitLateWindows(ctx context.Context, from model.Time, visit func([]model.TraceKey) error) error {
	err := c.visitLateWindows(ctx, newKey(lateMarkTable).addTime(from), visit)
	for shard, next := model.Shard(0), uint64(0); int(shard) < len(c.shards) && err == nil; {
		var result unmarkedPage
		if result, err = callShard(ctx, c, listUnmarkedMethod, shard, unmarkedPage{From: from, Next: next}); err == nil {
			err = visit(result.Windows)
		}
		if next = result.Next; next == 0 {
			shard++
		}
	}
	return err
}

// visitLateWindows scans the table of lower, from that key on.
func (c *Client) visitLateWindows(ctx context.Context, lower key, visit func([]model.TraceKey) error) error {
	for shard := range model.Shard(len(c.shards)) {
		for rows := (scan{Lower: lower, Upper: newKey(table(lower[0])).getEnd()}); len(rows.Lower) > 0; {
			result, err := callShard(ctx, c, listLateWindowsMethod, shard, rows)
			if err == nil {
				err = visit(result.Items)
			}
			if err != nil {
				return err
			}
			rows.Lower = result.Next
		}
	}
	return nil
}

func (s *Snapshot) listLateWindows(rows scan) page[model.TraceKey] {
	return readPage(s, rows, s.scanRows, func(rowKey, _ *decoder) (window model.TraceKey, size int) {
		if table(rows.Lower[0]) == lateMarkTable {
			return rowKey.readTrace(), traceKeySize
		}
		_, window = rowKey.readLateKey()
		return window, traceKeySize
	})
}

// listUnmarkedWindows returns the windows that were stored too late for a late mark, as those from the archive are.
func (s *Snapshot) listUnmarkedWindows(request unmarkedPage) (result unmarkedPage) {
	first := request.Next
	if first == 0 {
		first = max(s.FindAddition(request.From), s.GetFirstSequence())
	}
	s.scanChunks(newKey(additionTable), first, func(sequence uint64, chunk *decoder) bool {
		if sequence >= first+maxScannedAdditions {
			result.Next = sequence
			return false
		}
		starts := model.TimeRange{From: request.From, To: chunk.readTime().Add(-s.settings.Window - s.settings.Lookback)}
		for _, member := range chunk.readMembers() {
			if starts.Contains(member.Trace.Start) {
				result.Windows = append(result.Windows, member.Trace)
			}
		}
		return true
	})
	return result
}
