package registry

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
)

// maxInlineTraceSize limits the part of one trace in a response. Traces have no size limit, but peer messages do.
const maxInlineTraceSize = 4 << 20

var getTracePartMethod = newReadMethod[traceOffset, *tracePart]("registry.GetTracePart")

type traceOffset struct {
	Trace  model.TraceKey
	Offset int
}

// tracePart is a slice of a TracesData of TotalSize bytes.
type tracePart struct {
	Data      []byte
	TotalSize int
	// Copy identifies the stored bytes. A shard can hold several copies of a trace, which may be encoded differently.
	Copy []byte
	// IsErased is true if an erasure has removed the content of the copy.
	IsErased bool `cbor:",omitempty"`
}

var errCopyChanged = errors.New("another copy of the trace was stored or expired during the read")

// getInlinePart returns l, or an empty location if the client must read the trace in parts.
func (l Location) getInlinePart() Location {
	if l.size > maxInlineTraceSize {
		return Location{}
	}
	return l
}

// getTracePart returns nil if the trace is not stored.
func (s *traceSnapshot) getTracePart(start traceOffset) *tracePart {
	whole, isFound := s.LookupTraces([]model.TraceID{start.Trace.ID})[0].locateUnerased(start.Trace.Start)
	if !isFound || start.Offset < 0 {
		return nil
	}
	data, totalSize := s.readPart(whole, start.Offset)
	if start.Offset > totalSize {
		return nil
	}
	present := s.resolveLocations([]Location{whole})[0]
	return &tracePart{Data: data, TotalSize: totalSize, Copy: appendLocation(nil, present), IsErased: present.isErased}
}

// newTraceVisitor returns a function that passes the traces of successive pages to visit. open receives the index
// in the whole list and the inline part.
func newTraceVisitor(visit func(stored.Trace) error, open func(int, []byte) stored.Trace) func([][]byte) error {
	index := 0
	return func(page [][]byte) error {
		for _, data := range page {
			if err := visit(open(index, data)); err != nil {
				return err
			}
			index++
		}
		return nil
	}
}

// NewSpanReservation returns an stored.Trace.ResizeReservation for the account of ctx.
func NewSpanReservation(ctx context.Context) func(oldSize, newSize int) error {
	// A part is in the buffer of VisitParts, and in one copy of the visitor's. Only a small one has further forms.
	const maxFurtherSize = 32 << 20
	getMemory := func(size int) int64 { return int64(2*size + min(4*size, maxFurtherSize)) }
	// A search reads several shards at once, and the overdraft suffices for only one of the largest parts.
	const maxConcurrentSize = 1 << 20
	account := readbudget.GetAccount(ctx)
	return func(oldSize, newSize int) (err error) {
		wasLarge, isLarge := oldSize > maxConcurrentSize, newSize > maxConcurrentSize
		if isLarge && !wasLarge {
			if err := account.BeginLargeStep(ctx); err != nil {
				return err
			}
		}
		if newSize < oldSize {
			account.Release(getMemory(oldSize) - getMemory(newSize))
		} else {
			err = account.Reserve(ctx, getMemory(newSize)-getMemory(oldSize))
		}
		if wasLarge && !isLarge || isLarge && !wasLarge && err != nil {
			account.EndLargeStep()
		}
		return err
	}
}

// openMember is openTrace for the member of record at index.
func (c *Client) openMember(ctx context.Context, record RecordKey, index int, inlinePart []byte) stored.Trace {
	if len(inlinePart) > 0 {
		return stored.Trace{Data: inlinePart}
	}
	openOnce := sync.OnceValues(func() (stored.Trace, error) {
		selection := memberRange{Record: record, From: index, To: index + 1}
		members, err := callShard(ctx, c, listMembersMethod, c.getShard(record), selection)
		if len(members) == 0 {
			return stored.Trace{}, cmp.Or(err, ErrExpired)
		}
		return c.openTrace(ctx, c.getShard(record), members[0], nil), nil
	})
	member := stored.Trace{ResizeReservation: NewSpanReservation(ctx)}
	member.ReadAt = func(offset int) ([]byte, int, error) {
		trace, err := openOnce()
		if err != nil {
			return nil, 0, err
		}
		return trace.ReadAt(offset)
	}
	member.GetPartFilter = func() (func([]byte) []byte, error) {
		trace, err := openOnce()
		if err != nil || trace.GetPartFilter == nil {
			return nil, err
		}
		return trace.GetPartFilter()
	}
	return member
}

// openTrace returns a trace that is read on demand, under ctx, if inlinePart is empty.
func (c *Client) openTrace(
	ctx context.Context, shard model.Shard, trace model.TraceKey, inlinePart []byte,
) stored.Trace {
	if len(inlinePart) > 0 {
		return stored.Trace{Data: inlinePart}
	}
	erasures := c.erasures.GetSet(c.view.GetState().Erasures, 0)
	return erasures.FilterTrace(trace.Start, c.openUnerasedTrace(ctx, shard, trace, func(*tracePart) {}))
}

// openUnerasedTrace returns the copy of trace in shard as it is stored. Its reads pass each part to observePart.
func (c *Client) openUnerasedTrace(
	ctx context.Context, shard model.Shard, trace model.TraceKey, observePart func(*tracePart),
) stored.Trace {
	var previousCopy []byte
	readAt := func(offset int) ([]byte, int, error) {
		part, err := callShard(ctx, c, getTracePartMethod, shard, traceOffset{Trace: trace, Offset: offset})
		if part == nil {
			return nil, 0, cmp.Or(err, ErrExpired)
		}
		if offset > 0 && !bytes.Equal(part.Copy, previousCopy) {
			return nil, 0, errCopyChanged
		}
		observePart(part)
		previousCopy = part.Copy
		reportProgress(ctx)
		return part.Data, part.TotalSize, nil
	}
	return stored.Trace{ResizeReservation: NewSpanReservation(ctx), ReadAt: readAt}
}
