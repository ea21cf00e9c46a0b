package registry

import (
	"context"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
)

// The late spans of a pinned trace are plain rows of one shard, apart from every record. A row's key has the hash of
// its spans, so a repeated pin rewrites the rows that it has in common with the earlier one.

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

var listLatePartsMethod = newReadMethod[lateQuery, page[LatePart]]("registry.ListLateParts")

func (c *Client) getLateShard(id model.TraceID) model.Shard {
	return model.Shard(id.GetPartition(len(c.shards)))
}

// PinLateSpans stores part, unless its bucket has expired.
func (c *Client) PinLateSpans(ctx context.Context, part LatePart) error {
	_, err := c.proposeCommand(ctx, c.getLateShard(part.Trace.ID), pinLateCommand, part)
	return err
}

func (m *machine) pinLateSpans(part LatePart) commandResult {
	if bucket := m.settings.GetBucket(part.Trace.Start).From; bucket >= m.State.ExpiredBefore {
		rowKey := newKey(pinnedLateTable).addTime(bucket).addID(part.Trace.ID).addTime(part.Trace.Start)
		header := key{}.addTime(part.Arrivals.From).addTime(part.Arrivals.To)
		m.batch.SetParts(rowKey.addID(xxh3.Hash128(part.Data).Bytes()), header, part.Data)
	}
	return commandResult{}
}

// VisitLateParts passes the pinned late spans of id to visit. Parts may have spans in common.
func (c *Client) VisitLateParts(ctx context.Context, id model.TraceID, visit func(LatePart) error) error {
	for query := (lateQuery{ID: id, Lower: newKey(pinnedLateTable)}); len(query.Lower) > 0; {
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
			part := LatePart{Trace: trace, Arrivals: model.TimeRange{From: value.readTime(), To: value.readTime()}}
			part.Data = append(part.Data, value.data...)
			result.Items, size = append(result.Items, part), size+len(part.Data)
			return true
		})
	}
	return result
}
