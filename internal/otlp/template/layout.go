package template

import "encoding/binary"

// Layout describes the values that the spans of a template have.
type Layout struct {
	slots []slotLayout
	// exampleSize excludes the fillers of the slots.
	exampleSize           int32
	digitsSize, timeCount uint8
	hasParent             bool
}

// slotLayout has the tag of a FieldSlot, or the length of a ValueSlot's field in the example.
type slotLayout struct{ fieldTag, emptySize byte }

// NewLayout returns the layout of a result of Builder.Finish.
func NewLayout(definition Definition) Layout {
	example := definition.GetExample()
	layout := Layout{exampleSize: int32(len(example))}
	for part := range definition.IterateParts {
		switch part.Kind {
		case ParentID:
			layout.hasParent = true
		case EventTime:
			layout.timeCount++
		case Digits:
			layout.digitsSize += uint8((part.Argument + 1) / 2)
		case ValueSlot:
			layout.slots = append(layout.slots, slotLayout{emptySize: example[part.Offset-part.Argument]})
		case FieldSlot:
			layout.slots = append(layout.slots, slotLayout{fieldTag: example[part.Offset-1]})
		}
	}
	layout.exampleSize -= int32(len(layout.slots))
	return layout
}

// MeasureFixedSpan is a faster MeasureSpan for a template without slots and events. It returns zero for any other.
func (l *Layout) MeasureFixedSpan(values *Values, literals []byte) (spanSize int) {
	if len(l.slots)+int(l.timeCount)+len(literals) > 0 || len(values.Packed) != int(l.digitsSize) ||
		!l.hasParent && values.ParentID != 0 {
		return 0
	}
	return int(l.exampleSize)
}

// MeasureSpan returns the size of the span with values and literals. It returns zero unless a Matcher could have
// returned those, and isValidSlot is true for each literal. Its arguments are the results of Matcher.TakeUncheckedSlot.
func (l *Layout) MeasureSpan(
	values *Values, literals []byte, isValidSlot func(literal []byte, fieldTag byte) bool,
) (spanSize int) {
	packedSize := int(l.digitsSize)
	for range l.timeCount {
		_, size := binary.Varint(values.Packed[min(packedSize, len(values.Packed)):])
		if size <= 0 {
			return 0
		}
		packedSize += size
	}
	spanSize = int(l.exampleSize) + len(literals)
	for _, slot := range l.slots {
		contentSize, prefixSize := binary.Uvarint(literals)
		if prefixSize <= 0 || prefixSize > maxPrefixSize {
			return 0
		}
		size := prefixSize + int(contentSize)
		if size > len(literals) || !isValidSlot(literals[:size], slot.fieldTag) {
			return 0
		}
		if fieldSize := int(slot.emptySize) + size - 1; slot.fieldTag == 0 && fieldSize >= 0x80 {
			if fieldSize > MaxFieldSize {
				return 0
			}
			spanSize++
		}
		literals = literals[size:]
	}
	if len(literals) > 0 || packedSize != len(values.Packed) || !l.hasParent && values.ParentID != 0 {
		return 0
	}
	return spanSize
}

// BuildSample returns a span of definition with nonzero IDs, zero digits and empty slots. definition can be any bytes.
func BuildSample(definition Definition) ([]byte, error) {
	packedSize, slotCount := 0, 0
	for part := range definition.IterateParts {
		switch {
		case part.Kind == Digits:
			packedSize += (part.Argument + 1) / 2
		case part.Kind == EventTime:
			packedSize++
		case part.Kind > Digits:
			slotCount++
		}
	}
	values := Values{TraceID: &[16]byte{1}, SpanID: 1, Packed: make([]byte, packedSize)}
	return new(Rebuilder).RebuildSpan(definition, &values, make([]byte, slotCount))
}
