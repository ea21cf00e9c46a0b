// Package template matches spans against byte patterns, and rebuilds spans from those patterns.
//
// A template is a span without its IDs, times and variable values. The package knows where those parts are, and
// nothing else of OTLP, so a template works for any field order. docs/formats/templates.md has the format.
package template

import "encoding/binary"

// Kind tells what fills a Part.
type Kind uint8

// The kinds of Part. Each of the first five occurs at most once, and only ParentID is optional.
const (
	TraceID Kind = iota
	SpanID
	ParentID
	StartTime
	EndTime
	EventTime
	// Digits are lowercase hexadecimal digits in a string.
	Digits
	// ValueSlot is a length and that many bytes, inside a field whose own length is a minimal varint.
	ValueSlot
	// version5LongSlot is only rebuilt.
	version5LongSlot
	// FieldSlot is the length and the content of a field of the span.
	FieldSlot
)

// The limits of a template.
const (
	maxExampleSize = 32 << 10
	maxSlots       = 31
	maxEventTimes  = 12
	maxDigitRuns   = 16
	maxRunDigits   = 32
	maxDigitsSize  = 128
	// MaxFieldSize bounds the content of a field that has a ValueSlot.
	MaxFieldSize = 1<<14 - 1
	// MaxPackedSize bounds Values.Packed.
	MaxPackedSize = maxDigitsSize + maxEventTimes*binary.MaxVarintLen64

	partSize = 4
)

// DigitPlaceholder stands for a digit in an example.
const DigitPlaceholder = '#'

// Part is a variable part of a template.
type Part struct {
	Kind Kind
	// Offset is the part's position in the example.
	Offset int
	// Argument is the number of Digits, or the distance from a ValueSlot back to the length of its field.
	Argument int
}

// getSize returns the part's size in the example.
func (p Part) getSize() int {
	switch p.Kind {
	case TraceID:
		return 16
	case Digits:
		return p.Argument
	case ValueSlot, version5LongSlot, FieldSlot:
		return 1
	}
	return 8
}

// Definition is an encoded template.
//
//	definition: part count (1) | parts, by offset | example
//	part:       kind (1) | argument (1) | offset (2)
//
// The example is a valid span with zero IDs and times, empty slots and DigitPlaceholder for each digit.
type Definition []byte

// GetExample returns the example, or nil for a nil Definition.
func (d Definition) GetExample() []byte {
	if len(d) == 0 {
		return nil
	}
	return d[min(1+int(d[0])*partSize, len(d)):]
}

// IterateParts yields the parts in the order of their offsets.
func (d Definition) IterateParts(yield func(Part) bool) {
	for start := 1; start+partSize <= len(d)-len(d.GetExample()); start += partSize {
		if !yield(decodePart(d[start:])) {
			return
		}
	}
}

func decodePart(data []byte) Part {
	word := binary.LittleEndian.Uint32(data)
	return Part{Kind: Kind(word), Argument: int(word >> 8 & 0xff), Offset: int(word >> 16)}
}

// Values has what distinguishes one span from the others of its template.
type Values struct {
	TraceID *[16]byte
	// SpanID and ParentID are big-endian.
	SpanID, ParentID   uint64
	StartTime, EndTime uint64
	// Packed has each run of digits, two in a byte, and then each event's offset from StartTime as a signed varint.
	Packed []byte
}

// measureSlot returns the size of the length and the content at the start of data, or zero if they are incomplete.
func measureSlot(data []byte) int {
	size, prefixSize := binary.Uvarint(data)
	if prefixSize <= 0 || size > uint64(len(data)-prefixSize) {
		return 0
	}
	return prefixSize + int(size)
}
