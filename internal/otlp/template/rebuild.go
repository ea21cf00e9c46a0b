package template

import (
	"encoding/binary"
	"errors"
)

var errCorrupt = errors.New("a span's values do not fit its template")

// Rebuilder rebuilds spans, and keeps its buffers between them. The zero value is ready.
type Rebuilder struct {
	// filled is the example with the values of all parts but the slots, and expanded has the slots too.
	filled, expanded []byte
}

// RebuildSpan returns the span of definition that has values, and whose slots are concatenated in literals. The span is
// valid until the next call.
func (r *Rebuilder) RebuildSpan(definition Definition, values *Values, literals []byte) ([]byte, error) {
	example := definition.GetExample()
	if len(example) == 0 {
		return nil, errCorrupt
	}
	r.filled = append(r.filled[:0], example...)
	allParts, packed, hasOtherParts := definition[1:len(definition)-len(example)], values.Packed, false
	for parts := allParts; len(parts) >= partSize; parts = parts[partSize:] {
		part := decodePart(parts)
		if part.Offset+part.getSize() > len(r.filled) {
			return nil, errCorrupt
		}
		switch filler := r.filled[part.Offset:]; part.Kind {
		case TraceID:
			*(*[16]byte)(filler) = *values.TraceID
		case SpanID:
			binary.BigEndian.PutUint64(filler, values.SpanID)
		case ParentID:
			binary.BigEndian.PutUint64(filler, values.ParentID)
		case StartTime:
			binary.LittleEndian.PutUint64(filler, values.StartTime)
		case EndTime:
			binary.LittleEndian.PutUint64(filler, values.EndTime)
		case Digits:
			size := (part.Argument + 1) / 2
			if size > len(packed) {
				return nil, errCorrupt
			}
			UnpackDigits(filler[:part.Argument], packed)
			packed = packed[size:]
		default:
			hasOtherParts = true
		}
	}
	if !hasOtherParts && len(packed)+len(literals) == 0 {
		return r.filled, nil
	}
	return r.addVariableParts(allParts, values.StartTime, packed, literals)
}

// UnpackDigits fills digits from packed, which has two in each byte.
func UnpackDigits(digits, packed []byte) {
	const ones = 0x0101010101010101
	for ; len(digits) >= 8; digits, packed = digits[8:], packed[4:] {
		word := uint64(binary.BigEndian.Uint32(packed))
		word = (word | word<<16) & 0x0000ffff0000ffff
		word = (word | word<<8) & 0x00ff00ff00ff00ff
		word = (word | word<<4) & (ones * 0xf)
		isLetter := (word + ones*6) >> 4 & ones
		binary.BigEndian.PutUint64(digits, word+ones*'0'+isLetter*('a'-'0'-10))
	}
	for index := range digits {
		digits[index] = "0123456789abcdef"[packed[index/2]>>(4-index%2*4)&0xf]
	}
}

// addVariableParts completes r.filled with the event times and the slots among parts, whose offsets are valid.
func (r *Rebuilder) addVariableParts(parts []byte, startTime uint64, eventTimes, literals []byte) ([]byte, error) {
	output, copiedSize := r.expanded[:0], 0
	for ; len(parts) >= partSize; parts = parts[partSize:] {
		if part := decodePart(parts); part.Kind == EventTime {
			offset, size := binary.Varint(eventTimes)
			if size <= 0 {
				return nil, errCorrupt
			}
			binary.LittleEndian.PutUint64(r.filled[part.Offset:], startTime+uint64(offset))
			eventTimes = eventTimes[size:]
		} else if part.Kind > Digits {
			size, start := measureSlot(literals), part.Offset-part.Argument
			if size == 0 || start < copiedSize || part.Kind != FieldSlot && part.Argument < 2 {
				return nil, errCorrupt
			}
			output = append(output, r.filled[copiedSize:start]...)
			if part.Kind != FieldSlot {
				output = appendFieldStart(output, r.filled[start:part.Offset], size-1)
			}
			output, literals, copiedSize = append(output, literals[:size]...), literals[size:], part.Offset+1
		}
	}
	if len(eventTimes)+len(literals) > 0 {
		return nil, errCorrupt
	}
	output = append(output, r.filled[copiedSize:]...)
	r.expanded = output
	return output, nil
}

// appendFieldStart appends start, the length of a field and its bytes up to a slot, with a length of addedSize more.
// That length has two bytes in the example of a version5LongSlot.
func appendFieldStart(output, start []byte, addedSize int) []byte {
	output = binary.AppendUvarint(output, uint64(start[0]&0x7f)+uint64(addedSize))
	return append(output, start[1+start[0]>>7:]...)
}
