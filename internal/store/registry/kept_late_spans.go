package registry

import (
	"context"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/cluster/transport"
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
	// IsUnerased is false only in a call from a build of format version 6.
	IsUnerased bool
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

// readLateKey reads the key of a row, up to its hash.
func (d *decoder) readLateKey() (bucket model.Time, window model.TraceKey) {
	return d.readTime(), model.TraceKey{ID: d.readID(), Start: d.readTime()}
}

// readLatePart reads the value of a row. A filter applies to the part if all of its spans arrived before the erasure.
func (d *decoder) readLatePart() (arrivals model.TimeRange, _ Location) {
	arrivals = model.TimeRange{From: d.readTime(), To: d.readTime()}
	return arrivals, d.readTraceLocation(arrivals.To - 1)
}

// VisitLateParts passes the pinned late spans of id to visit. Parts may have spans in common. The caller must apply the
// erasures that select their windows.
func (c *Client) VisitLateParts(ctx context.Context, id model.TraceID, visit func(LatePart) error) error {
	for query := (lateQuery{ID: id, Lower: newKey(pinnedLateTable), IsUnerased: true}); len(query.Lower) > 0; {
		result, err := callShard(ctx, c, listLatePartsMethod, c.getLateShard(id), query)
		for index := 0; index < len(result.Items) && err == nil; index++ {
			err = visit(result.Items[index])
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
	if query.IsUnerased {
		s.erasures = nil
	}
	size := 0
	for lower := key(query.Lower); lower != nil; {
		from := lower
		lower = nil
		s.scanRows(from, newKey(pinnedLateTable).getEnd(), func(rowKey, value *decoder) bool {
			if size >= maxPageSize {
				result.Next = append(newKey(pinnedLateTable), rowKey.data...)
				return false
			}
			bucket, trace := rowKey.readLateKey()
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
