package registry

import (
	"context"
	"sync"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/platform/model"
)

// The late spans of a pinned trace are in one shard, apart from every record. Each part has a pack and a row. The row's
// key has the hash of its spans, so a repeated pin rewrites the rows that it has in common with the earlier one.

// MaxLatePartSize limits LatePart.Data.
const MaxLatePartSize = 8 << 20

// LatePart is some of the late spans that a pin has kept.
type LatePart struct {
	// Trace is the pinned window, with whose bucket the part expires.
	Trace model.TraceKey
	// Arrivals includes the arrival times of the spans in Data, a TracesData.
	Arrivals model.TimeRange
	Data     []byte
}

// lateQuery selects the parts of ID whose keys are at least Lower.
type lateQuery struct {
	ID    model.TraceID
	Lower []byte
}

var (
	pinLatePartMethod   = method[LatePart, struct{}]{Name: "registry.PinLatePart", Lane: transport.BulkLane}
	listLatePartsMethod = newReadMethod[lateQuery, page[LatePart]]("registry.ListLateParts")
)

func (c *Client) getLateShard(id model.TraceID) model.Shard {
	return model.Shard(id.GetPartition(len(c.shards)))
}

// PinLateSpans stores part, unless its bucket has expired.
func (c *Client) PinLateSpans(ctx context.Context, part LatePart) error {
	_, err := callShard(ctx, c, pinLatePartMethod, c.getLateShard(part.Trace.ID), part)
	return err
}

// lateRow is the body of a pinLateCommand.
type lateRow struct {
	Bucket, PackTime model.Time
	Key, Value       []byte
}

func (s *Shard) storeLatePart(ctx context.Context, part LatePart) (struct{}, error) {
	row := lateRow{Bucket: s.machine.settings.GetBucket(part.Trace.Start).From}
	row.PackTime = max(s.view.GetTime(), part.Arrivals.To)
	var blocks blockBuffer
	pack := newPackWriter(&blocks, row.PackTime)
	location := pack.writeContent(nil, part.Data)
	pack.finishBlock()
	row.Key = newKey(pinnedLateTable).addTime(row.Bucket).addID(part.Trace.ID).addTime(part.Trace.Start).
		addID(xxh3.Hash128(part.Data).Bytes())
	row.Value = appendLocation(key{}.addTime(part.Arrivals.From).addTime(part.Arrivals.To), location)
	return struct{}{}, s.proposeWithBlocks(ctx, blocks, encodeCommand(pinLateCommand, row))
}

func (m *machine) pinLateSpans(row lateRow) commandResult {
	rejection := m.checkPackTime(row.PackTime)
	if rejection == "" && row.Bucket >= m.State.ExpiredBefore {
		m.batch.Set(row.Key, row.Value)
	}
	return commandResult{Rejection: rejection}
}

// readLatePart reads the value of a row. For an erasure, the part is a trace that opened with its first arrival.
func (d *decoder) readLatePart() (arrivals model.TimeRange, _ Location) {
	arrivals = model.TimeRange{From: d.readTime(), To: d.readTime()}
	return arrivals, d.readTraceLocation(arrivals.From)
}

// VisitLateParts passes the pinned late spans of id to visit. Parts may have spans in common.
func (c *Client) VisitLateParts(ctx context.Context, id model.TraceID, visit func(LatePart) error) error {
	erasures := c.erasures.GetSet(c.view.GetState().Erasures, 0)
	hasErasedWindow := sync.OnceValues(func() (bool, error) { return c.HasErasedWindow(ctx, id) })
	for query := (lateQuery{ID: id, Lower: newKey(pinnedLateTable)}); len(query.Lower) > 0; {
		result, err := callShard(ctx, c, listLatePartsMethod, c.getLateShard(id), query)
		for index := 0; index < len(result.Items) && err == nil; index++ {
			part, isErased := result.Items[index], false
			if erasures.MayMatchFilter(part.Arrivals.From) {
				isErased, err = hasErasedWindow()
			}
			if isErased {
				part.Data = erasure.RemoveContent(part.Data)
			}
			if err == nil {
				err = visit(part)
			}
		}
		if err != nil {
			return err
		}
		query.Lower = result.Next
	}
	return nil
}

// listLateParts seeks to the ID in each bucket that has parts.
func (s *Snapshot) listLateParts(query lateQuery) (result page[LatePart]) {
	size := 0
	for lower := key(query.Lower); lower != nil; {
		from := lower
		lower = nil
		s.scanRows(from, newKey(pinnedLateTable).getEnd(), func(rowKey, value *decoder) bool {
			if size >= maxPageSize {
				result.Next = append(newKey(pinnedLateTable), rowKey.data...)
				return false
			}
			bucket, trace := rowKey.readTime(), model.TraceKey{ID: rowKey.readID(), Start: rowKey.readTime()}
			if order := trace.ID.Compare(query.ID); order != 0 {
				lower = newKey(pinnedLateTable).addTime(bucket + model.Time(max(order, 0))).addID(query.ID)
				return false
			}
			arrivals, location := value.readLatePart()
			part := LatePart{Trace: trace, Arrivals: arrivals, Data: s.readDataList([]Location{location})[0]}
			result.Items, size = append(result.Items, part), size+len(part.Data)
			return true
		})
	}
	return result
}
