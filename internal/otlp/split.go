package otlp

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

var errMalformedTrace = errors.New("malformed stored trace")

// StoredTrace is a TracesData from a Merger, which need not fit in memory.
type StoredTrace struct {
	// Data is the whole trace, unless ReadAt is set. Only VisitParts returns the normal form.
	Data []byte
	// ReadAt returns some bytes of the trace from offset on, and the size of the whole trace.
	ReadAt func(offset int) (data []byte, totalSize int, err error)
	// ResizeReservation, unless nil, is called before VisitParts buffers a larger span, resource or scope than before,
	// and with a newSize of zero when it returns.
	ResizeReservation func(oldSize, newSize int) error
}

// normalizers holds values of type *Merger.
var normalizers = sync.Pool{New: func() any { return new(Merger) }}

// VisitParts divides the trace into TracesData messages in normal form, of at most maxSize bytes, and passes them to
// visit. A part is valid during the call. It is larger only if its one span, or the resource and scope of its spans,
// leave no choice.
func (t StoredTrace) VisitParts(maxSize int, visit func(part []byte) error) error {
	input := t.openInput()
	defer input.releaseReservation()
	err := input.fillBuffer(1)
	if err == nil && input.totalSize <= maxJoinedSize {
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
func (t StoredTrace) VisitStoredParts(maxSize int, visit func(part []byte) error) error {
	input := t.openInput()
	defer input.releaseReservation()
	return input.visitParts(maxSize, visit)
}

func (t StoredTrace) openInput() *traceInput {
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
	const maxFramingSize = 32
	var builder traceBuilder
	err := i.visitSpans(func(context spanContext, span []byte) (err error) {
		contextSize := len(context.resource) + len(context.scope) + maxFramingSize
		// A context is repeated in each part. Raising the limit for a large one keeps the total size linear.
		if len(builder.output) > 0 && len(builder.output)+contextSize+len(span) > max(maxSize, 3*contextSize) {
			part := builder.closeContainers()
			err, builder.output = visit(part), part[:0]
		}
		builder.addSpan(context, span)
		return err
	})
	if err != nil {
		return err
	}
	return visit(builder.closeContainers())
}

// visitSpans never holds a whole container, since one can be as large as the trace. It relies on traceBuilder,
// which writes a container's children after its other fields.
func (i *traceInput) visitSpans(visit func(context spanContext, span []byte) error) error {
	var context spanContext
	for resourceEnd, scopeEnd := 0, 0; i.offset < i.totalSize; {
		headerSize, fieldSize, err := i.peekField()
		if err != nil {
			return err
		}
		isChild, isInScope := i.unread[0] == tagContainerChild, i.offset < scopeEnd
		if i.offset >= resourceEnd {
			resourceEnd, context.resource = i.offset+fieldSize, nil
			i.takeBytes(headerSize)
			continue
		}
		if isChild && !isInScope {
			scopeEnd, context.scope = i.offset+fieldSize, nil
			i.takeBytes(headerSize)
			continue
		}
		if err := i.fillBuffer(fieldSize); err != nil {
			return err
		}
		switch field := i.takeBytes(fieldSize); {
		case isChild:
			if err := visit(context, field[headerSize:]); err != nil {
				return err
			}
		case isInScope:
			context.scope = slices.Concat(context.scope, field)
		default:
			context.resource = slices.Concat(context.resource, field)
		}
	}
	return nil
}

// traceInput buffers a StoredTrace.
type traceInput struct {
	trace StoredTrace
	// reservedSize is the last newSize of trace.ResizeReservation.
	reservedSize int
	// unread starts at offset, and is the end of buffer. totalSize is a lower bound until the first call of ReadAt.
	buffer, unread    []byte
	offset, totalSize int
}

func (i *traceInput) releaseReservation() {
	if i.reservedSize > 0 {
		_ = i.trace.ResizeReservation(i.reservedSize, 0) // Only growth can fail.
	}
}

// fillBuffer extends unread to size bytes, or to the end of the trace.
func (i *traceInput) fillBuffer(size int) error {
	if size > i.reservedSize && i.trace.ResizeReservation != nil {
		if err := i.trace.ResizeReservation(i.reservedSize, size); err != nil {
			return err
		}
		i.reservedSize = size
	}
	for i.trace.ReadAt != nil && len(i.unread) < min(size, i.totalSize-i.offset) {
		data, totalSize, err := i.trace.ReadAt(i.offset + len(i.unread))
		if err != nil {
			return err
		}
		if len(data) == 0 {
			return errMalformedTrace
		}
		// From the second read for a large span on, unread is the whole buffer and stays in place.
		if len(i.unread) < len(i.buffer) {
			i.buffer = append(i.buffer[:0], i.unread...)
		}
		i.buffer = append(slices.Grow(i.buffer, size+len(data)-len(i.buffer)), data...)
		i.unread, i.totalSize = i.buffer, totalSize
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
		return 0, 0, errMalformedTrace
	}
	return 1 + prefixSize, 1 + prefixSize + int(valueSize), nil
}

func (i *traceInput) takeBytes(size int) (data []byte) {
	data, i.unread, i.offset = i.unread[:size], i.unread[size:], i.offset+size
	return data
}
