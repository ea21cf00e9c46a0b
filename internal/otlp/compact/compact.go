// Package compact encodes the spans that one trace has in one request as their templates and values.
//
// A holder copies such a fragment out of a log without rebuilding a span, and a shard stores its body unchanged and
// each of its entries once for many traces. docs/formats/templates.md has the format.
package compact

import (
	"encoding/binary"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/template"
)

// marker starts an encoded Fragment. No TracesData starts with it.
const marker = 0

// The flags of a span.
const (
	hasContext = 1 << iota
	parentIsPreviousParent
	parentIsPreviousSpan
	spanIsPreviousParent
	flagBits = iota
)

var errMalformed = errors.New("malformed compact fragment")

// Fragment is spans of one trace, without its ID.
type Fragment struct {
	// Entries has the templates, resources and scopes to which Body refers by index.
	Entries [][]byte
	Body    []byte
	// Size is a close upper bound of the bytes of the spans as a TracesData. Rebuilding does not need it or SpanCount.
	Size, SpanCount int
}

// IsFragment distinguishes an encoded Fragment from a TracesData.
func IsFragment(data []byte) bool { return len(data) > 0 && data[0] == marker }

// AppendEncoding appends the encoding of f to output, and adds its entries to table.
func (f *Fragment) AppendEncoding(output []byte, table *Table) []byte {
	output = binary.AppendUvarint(binary.AppendUvarint(append(output, marker), uint64(f.Size)), uint64(f.SpanCount))
	return append(table.appendReferences(output, f.Entries), f.Body...)
}

// Decode is the inverse of AppendEncoding. f then refers to table and to data, for which IsFragment must be true.
func (f *Fragment) Decode(data, table []byte) error {
	input := reader{data: data[1:]}
	f.Size, f.SpanCount, f.Entries = int(input.readVarint()), int(input.readVarint()), f.Entries[:0]
	for count := input.readVarint(); count > 0 && input.err == nil; count-- {
		offset, size := input.readVarint(), input.readVarint()
		if offset > uint64(len(table)) || size > uint64(len(table))-offset {
			return errMalformed
		}
		f.Entries = append(f.Entries, table[offset:offset+size])
	}
	f.Body = input.data
	return input.err
}

// VisitSpans rebuilds each span, and passes it to visit with the fields of its resource and its scope. span is valid
// during the call.
func (f *Fragment) VisitSpans(
	traceID *[16]byte, rebuilder *template.Rebuilder, visit func(resource, scope, span []byte),
) error {
	var resource, scope []byte
	input, values := reader{data: f.Body}, template.Values{TraceID: traceID}
	for len(input.data) > 0 {
		head := input.readVarint()
		if head&hasContext != 0 {
			resource = input.getEntry(f.Entries, input.readVarint())
			scope = input.getEntry(f.Entries, input.readVarint())
		}
		span := input.readBytes()
		if number := head >> flagBits; number != 0 {
			definition := input.getEntry(f.Entries, number-1)
			input.readValues(head, &values)
			if input.err == nil {
				span, input.err = rebuilder.RebuildSpan(definition, &values, span)
			}
		}
		if input.err != nil {
			return input.err
		}
		visit(resource, scope, span)
	}
	return nil
}

// reader consumes data. After an error it has none left.
type reader struct {
	data []byte
	err  error
}

// skipField takes the size that a function of package protowire has returned.
func (r *reader) skipField(size int) {
	if size < 0 {
		r.data, r.err = nil, errMalformed
		return
	}
	r.data = r.data[size:]
}

func (r *reader) readVarint() uint64 {
	value, size := protowire.ConsumeVarint(r.data)
	r.skipField(size)
	return value
}

func (r *reader) readID() uint64 {
	value, size := protowire.ConsumeFixed64(r.data)
	r.skipField(size)
	return value
}

func (r *reader) readBytes() []byte {
	value, size := protowire.ConsumeBytes(r.data)
	r.skipField(size)
	return value
}

func (r *reader) getEntry(entries [][]byte, index uint64) []byte {
	if index >= uint64(len(entries)) {
		r.skipField(-1)
		return nil
	}
	return entries[index]
}

// readValues replaces values, which are those of the previous span with a template.
func (r *reader) readValues(flags uint64, values *template.Values) {
	previousSpanID := values.SpanID
	values.SpanID = values.ParentID
	if flags&spanIsPreviousParent == 0 {
		values.SpanID = r.readID()
	}
	if flags&parentIsPreviousSpan != 0 {
		values.ParentID = previousSpanID
	} else if flags&parentIsPreviousParent == 0 {
		values.ParentID = r.readID()
	}
	values.StartTime += uint64(protowire.DecodeZigZag(r.readVarint()))
	values.EndTime = values.StartTime + r.readVarint()
	values.Packed = r.readBytes()
}
