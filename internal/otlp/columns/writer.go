package columns

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"flowdedup/internal/otlp/template"
)

const (
	packedRoom = template.MaxPackedSize + template.Padding
	// minSpanCapacity is the number of spans by which the columns grow at least.
	minSpanCapacity = 64

	windowBits  = 10
	goldenRatio = 0x9e3779b97f4a7c15
)

// Context is the fields of a ResourceSpans or a ScopeSpans other than its children.
type Context struct {
	ID     EntryID
	Fields []byte
}

// Writer builds one Record at a time. The zero value is ready for Reset.
type Writer struct {
	Record
	// entryPositions is indexed by ID. It has the index in Entries plus one, or zero.
	entryPositions          []uint16
	traceWindow, spanWindow idWindow
	// The rings have the last IDs of the columns, by the low byte of their indexes.
	traceRing [256][2]uint64
	spanRing  [256]uint64
	// The buffers hold the encoded columns.
	groupBuffer, rowBuffer, valueBuffer, packedBlock, literalBlock []byte
}

// Reset starts a record.
func (w *Writer) Reset() {
	for _, entry := range w.Entries {
		w.entryPositions[entry.ID] = 0
	}
	w.reset()
	if w.Spans == nil {
		w.TraceIDs, w.spanIDs, w.groupBuffer, w.rowBuffer, w.valueBuffer = nil, nil, nil, nil, nil
	}
	w.TraceIDs, w.spanIDs = w.TraceIDs[:0], w.spanIDs[:0]
	w.packed, w.literals = slices.Grow(emptyBuffer(w.packed), packedRoom), emptyBuffer(w.literals)
	w.packedBlock, w.literalBlock = emptyBuffer(w.packedBlock), emptyBuffer(w.literalBlock)
}

// BeginGroup sets the resource and the scope of the next spans. resource is nil if it is that of the previous group.
// The literal buffer keeps its first literalSize bytes.
func (w *Writer) BeginGroup(resource, scope *Context, literalSize int) {
	group := Group{HasNewResource: resource != nil, Start: uint32(len(w.Spans))}
	if resource != nil {
		group.Resource = w.addContext(resource, literalSize)
	} else {
		group.Resource = w.Groups[len(w.Groups)-1].Resource
	}
	group.Scope = w.addContext(scope, literalSize)
	w.Groups = append(w.Groups, group)
}

func (w *Writer) addContext(context *Context, pendingSize int) Reference {
	reference := Reference{EntryIndex: w.useEntry(Entry{ID: context.ID})}
	if context.ID == Inline {
		w.insertLiteral(&reference, context.Fields, pendingSize)
	}
	return reference
}

// insertLiteral adds content with its length, before the first pendingSize bytes of the literal buffer.
func (w *Writer) insertLiteral(reference *Reference, content []byte, pendingSize int) {
	var buffer [binary.MaxVarintLen32]byte
	prefix, start := binary.AppendUvarint(buffer[:0], uint64(len(content))), len(w.literals)
	end := start + len(prefix) + len(content)
	extended := slices.Grow(w.literals[:start+pendingSize], end-start)[:end+pendingSize]
	copy(extended[end:], extended[start:start+pendingSize])
	w.literals = append(append(extended[:start], prefix...), content...)
	reference.literalStart, reference.literalEnd = uint32(end-len(content)), uint32(end)
}

// useEntry returns the index in Entries of the entry with the ID of entry, which it adds if necessary.
func (w *Writer) useEntry(entry Entry) uint32 {
	if addedCount := int(entry.ID) + 1 - len(w.entryPositions); addedCount > 0 {
		w.entryPositions = append(w.entryPositions, make([]uint16, addedCount)...)
	}
	position := &w.entryPositions[entry.ID]
	if *position == 0 {
		w.Entries = append(w.Entries, entry)
		*position = uint16(len(w.Entries))
	}
	if used := &w.Entries[*position-1]; used.packedSize != entry.packedSize {
		used.packedSize = variableSize
	}
	return uint32(*position - 1)
}

// GetPackedBuffer returns the buffer to which a template.Matcher must write the next span's packed values.
func (w *Writer) GetPackedBuffer() *[packedRoom]byte {
	return (*[packedRoom]byte)(w.packed[len(w.packed):cap(w.packed)])
}

// GetLiteralBuffer returns the buffer to which a template.Matcher must write the literals of the next span.
func (w *Writer) GetLiteralBuffer(spanSize int) []byte {
	if cap(w.literals)-len(w.literals) < spanSize+template.Padding {
		w.literals = append(w.literals, make([]byte, spanSize+template.Padding)...)[:len(w.literals)]
	}
	return w.literals[len(w.literals):]
}

// GetPendingLiterals returns the literals of match, which is not added yet.
func (w *Writer) GetPendingLiterals(match *template.Match) []byte {
	return w.literals[len(w.literals):][:match.LiteralSize]
}

// AddInlineSpan adds a span that has no template.
func (w *Writer) AddInlineSpan(span []byte, traceID *[traceIDSize]byte) {
	match := template.Match{TraceID: *traceID}
	if len(w.Spans) > 0 {
		match.StartTime = w.Spans[len(w.Spans)-1].startTime
		match.EndTime = match.StartTime
	}
	w.AddSpan(Inline, 0, &match)
	w.insertLiteral(&w.Spans[len(w.Spans)-1].Reference, span, 0)
}

// AddSpan adds a span of the template id, whose packed values and slotCount literals are in their buffers.
func (w *Writer) AddSpan(id EntryID, slotCount int, match *template.Match) {
	count := len(w.Spans)
	if count == cap(w.Spans) || cap(w.packed)-len(w.packed) < 2*packedRoom {
		w.growColumns(match.PackedSize)
	}
	w.Spans = w.Spans[:count+1]
	span := &w.Spans[count]
	span.EntryIndex = w.useEntry(Entry{id, uint8(match.PackedSize), uint8(slotCount)})
	span.literalStart, span.literalEnd = uint32(len(w.literals)), uint32(len(w.literals)+match.LiteralSize)
	span.packedStart, span.packedEnd = uint32(len(w.packed)), uint32(len(w.packed)+match.PackedSize)
	w.literals, w.packed = w.literals[:span.literalEnd], w.packed[:span.packedEnd]
	span.startTime, span.endTime = match.StartTime, match.EndTime
	w.addIDs(span, match)
	w.Groups[len(w.Groups)-1].End = uint32(count + 1)
}

// growColumns keeps the first pendingSize bytes of the packed buffer.
func (w *Writer) growColumns(pendingSize int) {
	w.Spans = slices.Grow(w.Spans, minSpanCapacity)
	w.TraceIDs = slices.Grow(w.TraceIDs, cap(w.Spans)-len(w.TraceIDs))
	w.spanIDs = slices.Grow(w.spanIDs, 2*cap(w.Spans)-len(w.spanIDs))
	w.packed = slices.Grow(w.packed[:len(w.packed)+pendingSize], 2*packedRoom)[:len(w.packed)]
}

// addIDs sets the indexes of span. It writes each ID after its column, which keeps it unless the window has it. So it
// does not branch on whether an ID is new, which is unpredictable.
func (w *Writer) addIDs(span *Span, match *template.Match) {
	count := uint32(len(w.TraceIDs))
	low, high := binary.LittleEndian.Uint64(match.TraceID[:]), binary.LittleEndian.Uint64(match.TraceID[8:])
	position := w.traceWindow.findPosition(low + bits.ReverseBytes64(high))
	index := resolveIndex(position, count, (w.traceRing[*position][0]^low)|(w.traceRing[*position][1]^high))
	w.traceRing[uint8(count)][0], w.traceRing[uint8(count)][1], w.TraceIDs[:count+1][count] = low, high, match.TraceID
	span.TraceIndex, w.TraceIDs = index, w.TraceIDs[:countIndex(count, index)]

	count = uint32(len(w.spanIDs))
	column := w.spanIDs[:count+2]
	position = w.spanWindow.findPosition(match.SpanID)
	index = resolveIndex(position, count, w.spanRing[*position]^match.SpanID)
	binary.BigEndian.PutUint64(column[count][:], match.SpanID)
	span.spanIndex, w.spanRing[uint8(count)], count = index, match.SpanID, countIndex(count, index)

	position = w.spanWindow.findPosition(match.ParentID)
	index = resolveIndex(position, count, w.spanRing[*position]^match.ParentID)
	binary.BigEndian.PutUint64(column[count][:], match.ParentID)
	span.parentIndex, w.spanRing[uint8(count)], w.spanIDs = index, match.ParentID, w.spanIDs[:countIndex(count, index)]
}

// idWindow has positions in a ring by the hash of their IDs. It needs no reset, because each hit is verified.
type idWindow [1 << windowBits]uint8

func (w *idWindow) findPosition(key uint64) *uint8 { return &w[key*goldenRatio>>(64-windowBits)] }

// resolveIndex returns the index of an ID in a column of count others, which is count for a new one, and sets position
// to it. difference is zero if the ring has the ID at position.
func resolveIndex(position *uint8, count uint32, difference uint64) (index uint32) {
	distance := uint32(uint8(count) - *position)
	index = count - distance&uint32(maskIfZero(difference|uint64(((count-distance)|(maxDistance-distance))>>31)))
	*position = uint8(index)
	return index
}

// countIndex returns the number of IDs in a column of count after the use of the one at index, without a branch.
func countIndex(count, index uint32) uint32 { return count + (count-index-1)>>31 }

// maskIfZero returns all ones for zero, and otherwise zero.
func maskIfZero(value uint64) uint64 {
	_, borrow := bits.Sub64(value, 1, 0)
	return -borrow
}
