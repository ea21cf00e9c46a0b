// Package columns encodes the spans of one request as references to a dictionary and columns of their other values.
// It also encodes that dictionary's entries for the log. docs/formats/templates.md has the format.
//
// A Writer and a Reader both provide a Record, which is the form in memory.
package columns

import (
	"encoding/binary"
	"errors"
	"unsafe"

	"flowdedup/internal/otlp/template"
)

// EntryID identifies a template, a resource or a scope within one generation of a dictionary.
type EntryID uint16

// The IDs that name no entry.
const (
	// Inline means that the span, resource or scope is a literal.
	Inline EntryID = iota
	// Undefined stands for an entry whose ID the reader of a frame assigns.
	Undefined
	// FirstEntryID is the lowest ID of an entry.
	FirstEntryID
)

const (
	generationSize = 4
	idSize         = 2
	traceIDSize    = 16
	spanIDSize     = 8

	// maxDistance bounds the distance back to an ID that a span repeats.
	maxDistance = 254
	// variableSize stands for the packed size of a template whose spans differ in it.
	variableSize = 255

	// MaxRequestSize is above the size of any request, and of any list of definitions.
	MaxRequestSize = 128 << 20
	// maxRetainedSize bounds the capacity in bytes that a buffer keeps between records.
	maxRetainedSize = 1 << 20
)

var errCorrupt = errors.New("malformed columns")

// Record is the decoded form of a request's spans.
type Record struct {
	// Entries is in the order of their first use.
	Entries []Entry
	Groups  []Group
	Spans   []Span

	// TraceIDs can repeat an ID.
	TraceIDs         [][traceIDSize]byte
	spanIDs          [][spanIDSize]byte
	packed, literals []byte
}

// Entry is a template, a resource or a scope of one record.
type Entry struct {
	ID EntryID
	// packedSize and literalCount are those of each span of a template.
	packedSize, literalCount uint8
}

// Reference locates a span, a resource or a scope.
type Reference struct {
	// EntryIndex is an index in Record.Entries.
	EntryIndex               uint32
	literalStart, literalEnd uint32
}

// Group is a nonempty run of spans with one resource and scope.
type Group struct {
	Resource, Scope Reference
	// HasNewResource is false if the group is in the ResourceSpans of the previous one.
	HasNewResource bool
	// Start and End are indexes in Record.Spans.
	Start, End uint32
}

// Span is the row of a span.
type Span struct {
	Reference
	// TraceIndex is an index in Record.TraceIDs. spanIndex and parentIndex are indexes in Record.spanIDs.
	TraceIndex, spanIndex, parentIndex uint32
	packedStart, packedEnd             uint32
	startTime, endTime                 uint64
}

func (r *Record) reset() {
	const spanSize = 48
	if cap(r.Spans)*spanSize > maxRetainedSize {
		r.Entries, r.Groups, r.Spans = nil, nil, nil
	}
	r.Entries, r.Groups, r.Spans = r.Entries[:0], r.Groups[:0], r.Spans[:0]
}

// emptyBuffer returns buffer without its content, or nil if its capacity exceeds maxRetainedSize.
func emptyBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedSize {
		return nil
	}
	return buffer[:0]
}

// GetID returns the ID of the entry that reference uses.
func (r *Record) GetID(reference Reference) EntryID { return r.Entries[reference.EntryIndex].ID }

// ReadFixedValues sets values, except for Packed, to those of span.
func (r *Record) ReadFixedValues(span *Span, values *template.Values) {
	values.TraceID, values.StartTime, values.EndTime = &r.TraceIDs[span.TraceIndex], span.startTime, span.endTime
	values.SpanID = binary.BigEndian.Uint64(r.spanIDs[span.spanIndex][:])
	values.ParentID = binary.BigEndian.Uint64(r.spanIDs[span.parentIndex][:])
}

// GetPacked returns template.Values.Packed of span. The record of a Reader needs Reader.ExpandValues first.
func (r *Record) GetPacked(span *Span) []byte { return r.packed[span.packedStart:span.packedEnd] }

// GetLiterals returns the slots of a span, or the whole content if reference is Inline. The record of a Reader needs
// Reader.ExpandValues first.
func (r *Record) GetLiterals(reference Reference) []byte {
	return r.literals[reference.literalStart:reference.literalEnd]
}

// id is an element of a column of IDs.
type id interface {
	[traceIDSize]byte | [spanIDSize]byte
}

// viewIDs returns the whole IDs in the memory of column.
func viewIDs[ID id](column []byte) []ID {
	if len(column) < len(*new(ID)) {
		return nil
	}
	return unsafe.Slice((*ID)(unsafe.Pointer(unsafe.SliceData(column))), len(column)/len(*new(ID)))
}

// viewBytes is the inverse of viewIDs.
func viewBytes[ID id](ids []ID) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(ids))), len(ids)*len(*new(ID)))
}
