package columns

import (
	"encoding/binary"
	"slices"

	"github.com/klauspost/compress/s2"

	"flowdedup/internal/otlp/template"
)

const (
	// maxRetainedSize bounds the capacity that a column keeps between requests.
	maxRetainedSize = 1 << 20
)

// Context is the fields of a ResourceSpans or a ScopeSpans other than its children.
type Context struct {
	ID     EntryID
	Fields []byte
}

// Writer encodes one record at a time. The zero value is ready.
type Writer struct {
	columns [columnCount][]byte
	// pending has the last spans, except for their literals.
	pending pendingSpans
	// groupStart is the index of the open group's first span.
	groupStart int
	compressed []byte
}

// Reset starts a record.
func (w *Writer) Reset() {
	for index, column := range w.columns {
		if w.columns[index] = column[:0]; cap(column) > maxRetainedSize {
			w.columns[index], w.compressed = nil, nil
		}
	}
	w.groupStart = 0
	w.pending.reset()
}

// BeginGroup sets the resource and the scope of the next spans. resource is nil if it is that of the previous group.
// The literal buffer keeps its first literalSize bytes.
func (w *Writer) BeginGroup(resource, scope *Context, literalSize int) {
	w.endGroup()
	if resource == nil {
		resource = &Context{ID: sameResource}
	}
	for _, context := range [...]*Context{resource, scope} {
		groups := binary.AppendUvarint(w.columns[groupColumn], uint64(context.ID))
		if context.ID == Inline {
			groups = binary.AppendUvarint(groups, uint64(len(context.Fields)))
			literals := w.columns[literalColumn]
			extended := slices.Insert(literals[:len(literals)+literalSize], len(literals), context.Fields...)
			w.columns[literalColumn] = extended[:len(extended)-literalSize]
		}
		w.columns[groupColumn] = groups
	}
}

func (w *Writer) endGroup() {
	if end := len(w.columns[rowColumn])/rowSize + int(w.pending.count); len(w.columns[groupColumn]) > 0 {
		w.columns[groupColumn] = binary.AppendUvarint(w.columns[groupColumn], uint64(end-w.groupStart))
		w.groupStart = end
	}
}

// GetPackedBuffer returns the buffer to which a template.Matcher must write the next span's packed values.
func (w *Writer) GetPackedBuffer() *[packedRoom]byte {
	return (*[packedRoom]byte)(w.pending.packed[w.pending.packedSize%pendingPackedSize:])
}

// GetLiteralBuffer returns the buffer to which a template.Matcher must write the literals of the next span.
func (w *Writer) GetLiteralBuffer(spanSize int) []byte {
	literals := &w.columns[literalColumn]
	if cap(*literals)-len(*literals) < spanSize+template.Padding {
		*literals = append(*literals, make([]byte, spanSize+template.Padding)...)[:len(*literals)]
	}
	return (*literals)[len(*literals):]
}

// PrepareInlineSpan takes the place of a template.Matcher for a span whose ID is Inline.
func (w *Writer) PrepareInlineSpan(span []byte, traceID *[traceIDSize]byte) template.Match {
	copy(w.GetLiteralBuffer(len(span))[:len(span)], span)
	time := w.pending.startTime
	return template.Match{TraceID: *traceID, StartTime: time, EndTime: time, LiteralSize: len(span)}
}

// AddSpan adds a span of the template id, whose packed values and literals are in their buffers.
func (w *Writer) AddSpan(id EntryID, match *template.Match) {
	w.columns[literalColumn] = w.columns[literalColumn][:len(w.columns[literalColumn])+match.LiteralSize]
	if w.pending.addSpan(id, match); w.pending.count == maxPendingSpans {
		w.pending.moveTo(&w.columns)
	}
}

// Finish returns the record in the capacity of output, or nil if it does not fit.
func (w *Writer) Finish(output []byte, generation uint32) []byte {
	w.endGroup()
	w.pending.moveTo(&w.columns)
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
