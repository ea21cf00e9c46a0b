package stored

import (
	"encoding/binary"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
)

// maxCopySize limits the bytes from Trace.ReadAt that are buffered at a time.
const maxCopySize = 4 << 20

// Trace is a TracesData from a Merger, which need not fit in memory.
type Trace struct {
	// Data is the whole trace, unless ReadAt is set. Only VisitParts returns the normal form.
	Data []byte
	// ReadAt returns some bytes of the trace from offset on, and the size of the whole trace. data must stay valid
	// until the next call.
	ReadAt func(offset int) (data []byte, totalSize int, err error)
	// ResizeReservation, unless nil, is called before VisitParts enlarges its buffer for parts, and with a newSize of
	// zero when it returns.
	ResizeReservation func(oldSize, newSize int) error
	// GetPartFilter, unless nil, returns nil or a function that replaces each part before it is visited.
	GetPartFilter func() (func(part []byte) []byte, error)
}

// normalizers holds values of type *Merger.
var normalizers = sync.Pool{New: func() any { return new(Merger) }}

// VisitParts divides the trace into TracesData messages in normal form, of at most maxSize bytes, and passes them to
// visit. A part is valid during the call. It is larger only if its one span, or the resource and scope of its spans,
// leave no choice. Above maxCompactedSize, the length prefixes of its containers are not minimal.
func (t Trace) VisitParts(maxSize int, visit func(part []byte) error) error {
	visit, err := t.addPartFilter(visit)
	if err != nil {
		return err
	}
	input := t.openInput()
	defer input.releaseReservation()
	err = input.fillBuffer(1)
	if err == nil && input.totalSize <= MaxJoinedSize {
		normalizer := normalizers.Get().(*Merger)
		defer normalizers.Put(normalizer)
		err = input.normalizeTrace(normalizer)
	}
	if err != nil {
		return err
	}
	return input.visitParts(maxSize, visit)
}

// VisitStoredParts is VisitParts without normalization, for a visitor that accepts any encoding, as AppendJSON does.
func (t Trace) VisitStoredParts(maxSize int, visit func(part []byte) error) error {
	visit, err := t.addPartFilter(visit)
	if err != nil {
		return err
	}
	input := t.openInput()
	defer input.releaseReservation()
	return input.visitParts(maxSize, visit)
}

func (t Trace) addPartFilter(visit func(part []byte) error) (func(part []byte) error, error) {
	if t.GetPartFilter == nil {
		return visit, nil
	}
	filterPart, err := t.GetPartFilter()
	if filterPart == nil {
		return visit, err
	}
	return func(part []byte) error { return visit(filterPart(part)) }, err
}

func (t Trace) openInput() *traceInput {
	return &traceInput{trace: t, unread: t.Data, totalSize: max(len(t.Data), 1)}
}

// normalizeTrace replaces the trace with its normal form, in the memory of normalizer.
func (i *traceInput) normalizeTrace(normalizer *Merger) (err error) {
	if err := i.fillBuffer(i.totalSize); err != nil {
		return err
	}
	normalizer.Reset()
	normalizer.isInputDistinct = true
	i.unread, err = normalizer.MergeFragments([][]byte{i.unread})
	i.totalSize = len(i.unread)
	return err
}

func (i *traceInput) visitParts(maxSize int, visit func(part []byte) error) error {
	if len(i.unread) == i.totalSize && i.totalSize <= maxSize {
		return visit(i.unread)
	}
	// A container can be as large as the trace, so none is held whole. This relies on TraceBuilder, which writes a
	// container's children after its other fields.
	buffer := partBuffer{input: i, maxSize: maxSize, visit: visit}
	for resourceEnd, scopeEnd := 0, 0; i.offset < i.totalSize; {
		headerSize, fieldSize, err := i.peekField()
		if err != nil {
			return err
		}
		switch isChild, isInScope := i.unread[0] == wire.TagContainerChild, i.offset < scopeEnd; {
		case i.offset >= resourceEnd:
			resourceEnd, scopeEnd = i.offset+fieldSize, 0
			i.takeBytes(headerSize)
			err = buffer.beginResource()
		case isChild && !isInScope:
			scopeEnd = i.offset + fieldSize
			i.takeBytes(headerSize)
			err = buffer.beginScope()
		case isChild:
			err = buffer.readSpan(fieldSize)
		case isInScope:
			err = buffer.readField(fieldSize)
			buffer.scope.size += fieldSize
		default:
			err = buffer.readField(fieldSize)
			buffer.resource.size += fieldSize
		}
		if err != nil {
			return err
		}
	}
	return buffer.flushPart()
}

// traceInput buffers a Trace.
type traceInput struct {
	trace Trace
	// reservedSize is the last newSize of trace.ResizeReservation.
	reservedSize int
	// unread starts at offset, and is the end of buffer. totalSize is a lower bound until the first call of ReadAt.
	buffer, unread    []byte
	offset, totalSize int
	// surplus is the part of the last result of ReadAt that follows buffer.
	surplus []byte
}

func (i *traceInput) releaseReservation() {
	if i.reservedSize > 0 {
		_ = i.trace.ResizeReservation(i.reservedSize, 0) // Only growth can fail.
	}
}

func (i *traceInput) growReservation(size int) error {
	if size <= i.reservedSize || i.trace.ResizeReservation == nil {
		return nil
	}
	err := i.trace.ResizeReservation(i.reservedSize, size)
	if err == nil {
		i.reservedSize = size
	}
	return err
}

// fillBuffer extends unread to size bytes, or to the end of the trace.
func (i *traceInput) fillBuffer(size int) error {
	if err := i.growReservation(size); err != nil {
		return err
	}
	for i.trace.ReadAt != nil && len(i.unread) < min(size, i.totalSize-i.offset) {
		if len(i.surplus) == 0 {
			var err error
			if i.surplus, i.totalSize, err = i.trace.ReadAt(i.offset + len(i.unread)); err != nil {
				return err
			}
		}
		data := i.surplus[:min(len(i.surplus), maxCopySize)]
		if i.surplus = i.surplus[len(data):]; len(data) == 0 {
			return wire.ErrMalformedTrace
		}
		// From the second iteration on, unread is the whole buffer and stays in place.
		if len(i.unread) < len(i.buffer) {
			i.buffer = append(i.buffer[:0], i.unread...)
		}
		i.buffer = append(slices.Grow(i.buffer, size+len(data)-len(i.buffer)), data...)
		i.unread = i.buffer
	}
	return nil
}

// peekField returns the size of the next field's tag and length prefix, which it buffers, and that of the field.
func (i *traceInput) peekField() (headerSize, fieldSize int, err error) {
	if err := i.fillBuffer(1 + binary.MaxVarintLen64); err != nil {
		return 0, 0, err
	}
	valueSize, prefixSize := protowire.ConsumeVarint(i.unread[min(1, len(i.unread)):])
	if prefixSize < 0 || valueSize > uint64(i.totalSize-i.offset-1-prefixSize) {
		return 0, 0, wire.ErrMalformedTrace
	}
	return 1 + prefixSize, 1 + prefixSize + int(valueSize), nil
}

func (i *traceInput) takeBytes(size int) (data []byte) {
	data, i.unread, i.offset = i.unread[:size], i.unread[size:], i.offset+size
	return data
}
