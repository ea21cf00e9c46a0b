package template

import "encoding/binary"

// Layout describes the values that the spans of a template have.
type Layout struct {
	slots []slotLayout
	// exampleSize excludes the fillers of the slots.
	exampleSize           int32
	digitsSize, timeCount uint16
	hasParent             bool
}

type slotLayout struct {
	// maxSize bounds the literal, so that the length of the enclosing field keeps its size.
	maxSize  int32
	fieldTag byte
}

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
			layout.digitsSize += uint16(part.Argument+1) / 2
		case ValueSlot:
			layout.addSlot(slotLayout{maxSize: 1<<7 - int32(example[part.Offset-part.Argument])})
		case LongValueSlot:
			layout.addSlot(slotLayout{maxSize: 1<<14 - int32(example[part.Offset-part.Argument]&0x7f)})
		case FieldSlot:
			layout.addSlot(slotLayout{maxSize: 1 << (7 * maxPrefixSize), fieldTag: example[part.Offset-1]})
		}
	}
	return layout
}

func (l *Layout) addSlot(slot slotLayout) {
	l.slots = append(l.slots, slot)
	l.exampleSize--
}

// GetSpanSize returns the size of a span whose literals have literalSize bytes.
func (l *Layout) GetSpanSize(literalSize int) int { return int(l.exampleSize) + literalSize }

// AcceptsValues reports whether a Matcher could have returned values and literals, and isValidSlot is true for each
// literal. The arguments of isValidSlot are the results of Matcher.TakeUncheckedSlot.
func (l *Layout) AcceptsValues(
	values *Values, literals []byte, isValidSlot func(literal []byte, fieldTag byte) bool,
) bool {
	packedSize := int(l.digitsSize)
	for range l.timeCount {
		_, size := binary.Varint(values.Packed[min(packedSize, len(values.Packed)):])
		if size <= 0 {
			return false
		}
		packedSize += size
	}
	for _, slot := range l.slots {
		contentSize, prefixSize := binary.Uvarint(literals)
		if prefixSize <= 0 || prefixSize > maxPrefixSize {
			return false
		}
		size := prefixSize + int(contentSize)
		if size > min(len(literals), int(slot.maxSize)) || !isValidSlot(literals[:size], slot.fieldTag) {
			return false
		}
		literals = literals[size:]
	}
	return len(literals) == 0 && packedSize == len(values.Packed) && (l.hasParent || values.ParentID == 0)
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
