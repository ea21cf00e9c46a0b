package columns

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/otlp/template"
)

const (
	tableBits = 10
	// maxRetainedSize bounds the capacity that a column keeps between requests.
	maxRetainedSize = 1 << 20
	// reservedSpans is the number of spans for which the columns grow at once.
	reservedSpans = 64
	packedRoom    = template.MaxPackedSize + template.Padding
	goldenRatio   = 0x9e3779b97f4a7c15
)

// Context is the fields of a ResourceSpans or a ScopeSpans other than its children.
type Context struct {
	ID     EntryID
	Fields []byte
}

// Writer encodes one record at a time. The zero value is ready.
type Writer struct {
	columns [columnCount][]byte
	// freeSpans is the number of further spans for which the columns have room.
	freeSpans int
	// groupStart is the offset of the open group's first row, and literalStart that of the next span's literals.
	groupStart, literalStart int
	startTime                uint64
	traceIDs                 idWindow[[2]uint64]
	spanIDs                  idWindow[uint64]
	compressed               []byte
}

// Reset starts a record.
func (w *Writer) Reset() {
	for index, column := range w.columns {
		if w.columns[index] = column[:0]; cap(column) > maxRetainedSize {
			w.columns[index], w.compressed = nil, nil
		}
	}
	w.groupStart, w.literalStart, w.startTime = 0, 0, 0
	w.reserveSpans()
}

func (w *Writer) reserveSpans() {
	for index, size := range [...]int{
		rowColumn: rowSize + 1, traceIDColumn: traceIDSize, spanIDColumn: 2 * spanIDSize, timeColumn: maxTimesSize,
		packedColumn: packedRoom,
	} {
		w.columns[index] = slices.Grow(w.columns[index], reservedSpans*size)
	}
	w.freeSpans = reservedSpans
}

// BeginGroup sets the resource and the scope of the next spans. resource is nil if it is that of the previous group.
func (w *Writer) BeginGroup(resource, scope *Context) {
	w.endGroup()
	if resource == nil {
		resource = &Context{ID: sameResource}
	}
	for _, context := range [...]*Context{resource, scope} {
		groups := binary.AppendUvarint(w.columns[groupColumn], uint64(context.ID))
		if context.ID == Inline {
			groups = binary.AppendUvarint(groups, uint64(len(context.Fields)))
			w.AddLiteral(context.Fields)
		}
		w.columns[groupColumn] = groups
	}
	w.literalStart = len(w.columns[literalColumn])
}

func (w *Writer) endGroup() {
	if end := len(w.columns[rowColumn]); len(w.columns[groupColumn]) > 0 {
		w.columns[groupColumn] = binary.AppendUvarint(w.columns[groupColumn], uint64((end-w.groupStart)/rowSize))
		w.groupStart = end
	}
}

// GetPackedBuffer returns the buffer in which a template.Matcher must build the next span's Packed.
func (w *Writer) GetPackedBuffer() []byte {
	return w.columns[packedColumn][len(w.columns[packedColumn]):]
}

// AddLiteral appends to the literals of the next span.
func (w *Writer) AddLiteral(literal []byte) {
	w.columns[literalColumn] = append(w.columns[literalColumn], literal...)
}

// AddInlineSpan adds a span that has no template.
func (w *Writer) AddInlineSpan(span []byte, traceID *[traceIDSize]byte) {
	w.AddLiteral(span)
	w.AddSpan(Inline, &template.Values{TraceID: traceID, StartTime: w.startTime, EndTime: w.startTime})
}

// AddSpan adds a span of the template id.
func (w *Writer) AddSpan(id EntryID, values *template.Values) {
	row := uint64(id) | w.addTraceID(values.TraceID)<<16 | w.addSpanID(values.SpanID)<<24
	row |= w.addSpanID(values.ParentID)<<32 | w.addTimes(values)<<40 | uint64(len(values.Packed))<<48
	rows := w.columns[rowColumn]
	binary.LittleEndian.PutUint64(rows[len(rows):len(rows)+8], row)
	w.extendColumn(rowColumn, rowSize)
	w.extendColumn(packedColumn, len(values.Packed))
	if w.freeSpans--; w.freeSpans == 0 {
		w.reserveSpans()
	}
}

func (w *Writer) extendColumn(column, size int) {
	w.columns[column] = w.columns[column][:len(w.columns[column])+size]
}

// idWindow has the last IDs of a column, which a reference can reach. It needs no reset, because a hit is verified.
type idWindow[ID any] struct {
	// ids is indexed by an ID's position in the column, and positions by its hash. Positions wrap around.
	ids       [maxDistance + 1]ID
	positions [1 << tableBits]uint8
}

// addTraceID and addSpanID return a reference. Whether an ID is new is unpredictable, so they do not branch on it.
func (w *Writer) addTraceID(id *[traceIDSize]byte) uint64 {
	low, high := binary.LittleEndian.Uint64(id[:]), binary.LittleEndian.Uint64(id[8:])
	column, position := w.columns[traceIDColumn], &w.traceIDs.positions[hashID(low+bits.ReverseBytes64(high))]
	earlier, count := &w.traceIDs.ids[*position], uint64(len(column)/traceIDSize)
	distance := updatePosition(position, count, (earlier[0]^low)|(earlier[1]^high))
	w.traceIDs.ids[uint8(count)] = [2]uint64{low, high}
	*(*[traceIDSize]byte)(column[len(column) : len(column)+traceIDSize]) = *id
	w.extendColumn(traceIDColumn, int(traceIDSize&maskIfZero(distance)))
	return distance
}

func (w *Writer) addSpanID(id uint64) uint64 {
	column, position := w.columns[spanIDColumn], &w.spanIDs.positions[hashID(id)]
	count := uint64(len(column) / spanIDSize)
	distance := updatePosition(position, count, w.spanIDs.ids[*position]^id)
	w.spanIDs.ids[uint8(count)] = id
	binary.BigEndian.PutUint64(column[len(column):len(column)+spanIDSize], id)
	w.extendColumn(spanIDColumn, int(spanIDSize&maskIfZero(distance)))
	return distance
}

func hashID(id uint64) uint64 { return id * goldenRatio >> (64 - tableBits) }

// updatePosition returns the reference to an ID in a column of count IDs, and sets position to that of the ID.
// difference is zero if the window has the ID at position.
func updatePosition(position *uint8, count, difference uint64) (distance uint64) {
	distance = uint64(uint8(count) - *position)
	distance &= maskIfZero(difference | (count-distance)>>63)
	*position = uint8(count - distance)
	return distance
}

// maskIfZero returns all ones for zero, and otherwise zero.
func maskIfZero(value uint64) uint64 {
	_, borrow := bits.Sub64(value, 1, 0)
	return -borrow
}

// addTimes returns the time flags.
func (w *Writer) addTimes(values *template.Values) uint64 {
	difference := int64(values.StartTime - w.startTime)
	start, duration := uint64(difference<<1^difference>>63), values.EndTime-values.StartTime
	startSize, durationSize := uint(bits.Len64(start|1)-1)/8, uint(bits.Len64(duration|1)-1)/8
	times := w.columns[timeColumn]
	room := (*[16]byte)(times[len(times):cap(times)])
	binary.LittleEndian.PutUint64(room[:], start)
	binary.LittleEndian.PutUint64(room[startSize&sizeMask+1:], duration)
	w.startTime = values.StartTime
	w.extendColumn(timeColumn, int(startSize+durationSize+2))
	flags := uint64(startSize | durationSize<<sizeBits)
	if size := len(w.columns[literalColumn]) - w.literalStart; size > 0 {
		w.columns[timeColumn], w.literalStart = binary.AppendUvarint(w.columns[timeColumn], uint64(size)), w.literalStart+size
		flags |= literalFlag
	}
	return flags
}

// Finish returns the record in the capacity of output, or nil if it does not fit.
func (w *Writer) Finish(output []byte, generation uint32) []byte {
	w.endGroup()
	columns, size := w.columns, generationSize
	if literals := columns[literalColumn]; len(literals) > 0 {
		w.compressed = s2.Encode(w.compressed[:cap(w.compressed)], literals)
		columns[literalColumn] = w.compressed
	}
	for _, column := range columns {
		size += binary.MaxVarintLen32 + len(column)
	}
	if size > cap(output) {
		return nil
	}
	output = binary.LittleEndian.AppendUint32(output[:0], generation)
	for _, column := range columns[:literalColumn] {
		output = binary.AppendUvarint(output, uint64(len(column)))
	}
	for _, column := range columns {
		output = append(output, column...)
	}
	return output
}
