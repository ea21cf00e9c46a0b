package otlp

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
)

// A larger field is always a slot.
const maxConstantFieldSize = 12 << 10

// buildDefinition returns a template for an accepted span, or nil. What is variable in earlier, which is nil or a
// template of the same shape, or differs from it, is variable in the result. So a shape's templates converge. With
// refillsSlots, the slots of earlier get the values of span as constants.
func (s *scanState) buildDefinition(span []byte, earlier template.Definition, refillsSlots bool) template.Definition {
	var builder template.Builder
	var earlierParts []template.Part
	for part := range earlier.IterateParts {
		earlierParts = append(earlierParts, part)
	}
	reader, example := wire.FieldReader{Data: span}, wire.FieldReader{Data: earlier.GetExample()}
	for offset := 0; reader.ReadField(); offset = reader.End {
		field := templateField{data: span[offset:reader.End], tag: reader.Tag, valueStart: reader.Start - offset}
		field.earlier = field.data
		if earlierOffset := example.End; example.ReadField() {
			field.earlier = example.Data[earlierOffset:example.End]
		}
		for ; len(earlierParts) > 0 && earlierParts[0].Offset < example.End; earlierParts = earlierParts[1:] {
			field.earlierKind = earlierParts[0].Kind
		}
		if refillsSlots && field.earlierKind >= template.ValueSlot {
			field.earlier, field.earlierKind = field.data, 0
		}
		if field.tag == wire.TagSpanAttribute {
			key, _ := splitAttribute(reader.GetValue())
			field.canHaveValueSlot = s.canHaveValueSlot(field.valueStart, len(reader.GetValue()))
			field.canHaveDigits = !s.isTagKey(key) || field.earlierKind == template.Digits
		}
		field.addTo(&builder)
	}
	return builder.Finish()
}

// templateField is a field of a span, with its counterpart in the example of an earlier template.
type templateField struct {
	data, earlier []byte
	tag           uint64
	valueStart    int
	// earlierKind is that of the last part in earlier.
	earlierKind template.Kind
	// A tag's value gets a slot in place of digits, because a label needs its text.
	canHaveValueSlot, canHaveDigits bool
}

// fixedParts is constant.
var fixedParts = map[uint64]template.Kind{
	wire.TagTraceID: template.TraceID, wire.TagSpanID: template.SpanID, wire.TagParentID: template.ParentID,
	wire.TagStartTime: template.StartTime, wire.TagEndTime: template.EndTime,
}

func (f *templateField) addTo(builder *template.Builder) {
	if kind, isFixed := fixedParts[f.tag]; isFixed {
		builder.AddFixedField(f.data[:f.valueStart], kind, len(f.data)-f.valueStart)
		return
	}
	canBeSlot := f.data[0] < 0x80 && protowire.Type(f.tag&7) == protowire.BytesType
	switch {
	case !canBeSlot:
		builder.AddConstant(f.data)
	case f.earlierKind == template.FieldSlot || len(f.data) > maxConstantFieldSize || f.tag == wire.TagLink:
		builder.AddFieldSlot(f.data[0])
	case f.tag == wire.TagEvent && f.tryAddEvent(builder), f.tag == wire.TagSpanAttribute && f.tryAddAttribute(builder):
	case f.tag != wire.TagEvent && bytes.Equal(f.data, f.earlier):
		builder.AddConstant(f.data)
	default:
		builder.AddFieldSlot(f.data[0])
	}
}

// tryAddEvent adds an event that differs from the earlier one only in its time.
func (f *templateField) tryAddEvent(builder *template.Builder) bool {
	reader := wire.FieldReader{Data: f.data, End: f.valueStart}
	return reader.FindField(wire.TagEventTime) && builder.TryAddEvent(f.data, f.earlier, reader.Start)
}

// tryAddAttribute adds an attribute that consists of a key and a value, in either order.
func (f *templateField) tryAddAttribute(builder *template.Builder) bool {
	var value wire.FieldReader
	var lengthStart, fieldCount int
	reader := wire.FieldReader{Data: f.data, End: f.valueStart}
	for offset := reader.End; reader.ReadField(); offset, fieldCount = reader.End, fieldCount+1 {
		if f.data[offset] == wire.TagValue {
			value, lengthStart = reader, offset+1
		}
	}
	if fieldCount != 2 || lengthStart == 0 {
		return false
	}
	// Only the text of a string may vary without a check of its encoding.
	textStart := value.End
	if offset := findText(value.GetValue()); offset != 0 {
		textStart = value.Start + offset
	}
	if !f.canHaveDigits {
		textStart = value.End
	}
	return f.earlierKind != template.ValueSlot && builder.TryAddDigits(f.data, f.earlier, textStart, value.End) ||
		f.canHaveValueSlot && builder.TryAddValueSlot(f.data, f.valueStart, lengthStart, value.End)
}

// findText returns the offset of the text in an AnyValue that is exactly one string of under 16 KiB, or else zero.
func findText(value []byte) int {
	switch size := len(value); {
	case size < 2 || value[0] != wire.TagStringValue:
	case size < 0x82 && int(value[1]) == size-2:
		return 2
	case size >= 0x83 && size < 1<<14 && int(binary.LittleEndian.Uint16(value[1:])) == (size-3)&0x7f|0x80|(size-3)>>7<<8:
		return 3
	}
	return 0
}
