package registry

import (
	"cmp"
	"context"
	"slices"

	"flowdedup/internal/model"
	"flowdedup/internal/transport"
)

// maxInlineTraceSize limits the part of one trace in a response. Traces have no size limit, but peer messages do.
const maxInlineTraceSize = 4 << 20

var getTracePartMethod = method[traceOffset, *tracePart]{Name: "registry.GetTracePart", Lane: transport.BulkLane}

type traceOffset struct {
	Trace  model.TraceKey
	Offset int
}

// tracePart is a slice of a TracesData of TotalSize bytes.
type tracePart struct {
	Data      []byte
	TotalSize int
}

type progressKey struct{}

// WithProgress returns a context under which reads call recordProgress, possibly concurrently, after each part
// of a large trace.
func WithProgress(ctx context.Context, recordProgress func()) context.Context {
	return context.WithValue(ctx, progressKey{}, recordProgress)
}

// getInlinePart returns l, or an empty location if the client must read the trace in parts.
func (l Location) getInlinePart() Location {
	if l.size > maxInlineTraceSize {
		return Location{}
	}
	return l
}

func (s *Snapshot) readInlineTrace(location Location) []byte {
	return s.readData(location.getInlinePart())
}

// getTracePart returns nil if the trace is not stored.
func (s *Snapshot) getTracePart(start traceOffset) *tracePart {
	whole, isFound := s.LocateTrace(start.Trace)
	if !isFound || start.Offset < 0 || start.Offset > whole.size {
		return nil
	}
	part := whole
	part.offset, part.size = whole.offset+start.Offset, min(whole.size-start.Offset, maxInlineTraceSize)
	return &tracePart{Data: s.readData(part), TotalSize: whole.size}
}

// newTraceVisitor returns a function that passes the traces of successive pages to visit. For a trace that
// getInlinePart omitted, it calls readLarge with the index in the whole list.
func newTraceVisitor(visit func([]byte) error, readLarge func(index int) ([]byte, error)) func([][]byte) error {
	index := 0
	return func(page [][]byte) (err error) {
		for _, data := range page {
			if len(data) == 0 {
				if data, err = readLarge(index); err != nil {
					return err
				}
			}
			if err := visit(data); err != nil {
				return err
			}
			index++
		}
		return nil
	}
}

func (c *Client) readLargeMember(ctx context.Context, record RecordKey, index int) ([]byte, error) {
	selection := memberRange{Record: record, From: index, To: index + 1}
	members, err := callShard(ctx, c, listMembersMethod, c.getShard(record), selection)
	if len(members) == 0 {
		return nil, cmp.Or(err, ErrExpired)
	}
	return c.readLargeTrace(ctx, c.getShard(record), members[0])
}

func (c *Client) readLargeTrace(ctx context.Context, shard model.Shard, trace model.TraceKey) (data []byte, err error) {
	for {
		part, err := callShard(ctx, c, getTracePartMethod, shard, traceOffset{Trace: trace, Offset: len(data)})
		if part == nil {
			return nil, cmp.Or(err, ErrExpired)
		}
		if recordProgress, isSet := ctx.Value(progressKey{}).(func()); isSet {
			recordProgress()
		}
		if data = append(slices.Grow(data, part.TotalSize-len(data)), part.Data...); len(data) == part.TotalSize {
			return data, nil
		}
	}
}
