package template

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	lowBits = 0x0101010101010101
	// maxPrefixSize bounds the size of a slot's length.
	maxPrefixSize = 4
	// stringTag is that of an AnyValue's string.
	stringTag = 0x0a
	// segmentCount is a power of two.
	segmentCount = 2 * (maxSlots + 1)
)

// Match is the result of Matcher.MatchSpan.
type Match struct {
	TraceID [16]byte
	// SpanID and ParentID are big-endian.
	SpanID, ParentID        uint64
	StartTime, EndTime      uint64
	PackedSize, LiteralSize int
	// uncheckedSlots has a bit for each slot, except for a value that is exactly one string.
	uncheckedSlots uint32
	// shifts has the distance of each segment from its position in the example.
	shifts [segmentCount]int32
}

// MatchSpan reports whether span has the template's constant bytes. If so, it fills match, and writes Values.Packed to
// packed and the slots to literals. The capacities of span and literals must exceed the size of span by Padding.
func (m *Matcher) MatchSpan(span, literals []byte, packed *[MaxPackedSize + Padding]byte, match *Match) bool {
	return matchSpan(m, span, literals, packed, match)
}

// HasUncheckedSlot reports whether Matcher.TakeUncheckedSlot has a result.
func (m *Match) HasUncheckedSlot() bool { return m.uncheckedSlots != 0 }

// TakeUncheckedSlot returns the length and the content of the next slot that may be invalid. fieldTag is the tag of a
// FieldSlot, and zero for a value slot.
func (m *Matcher) TakeUncheckedSlot(span []byte, match *Match) (literal []byte, fieldTag byte) {
	index := bits.TrailingZeros32(match.uncheckedSlots)
	match.uncheckedSlots &= match.uncheckedSlots - 1
	slot := &m.program[index]
	if slot[distanceIndex] == 0 {
		fieldTag = slot[tagIndex]
	}
	offset := int32(binary.LittleEndian.Uint16(slot[:])) + int32(slot[distanceIndex])
	return span[offset+match.shifts[2*index+1] : offset+1+match.shifts[2*index+2]], fieldTag
}

// matchSpanPortably implements MatchSpan, and is the reference for the assembly code.
func matchSpanPortably(m *Matcher, span, literals []byte, packed *[MaxPackedSize + Padding]byte, match *Match) bool {
	slots, program := m.program[:m.slotCount], m.program[m.slotCount:]
	if min(cap(span), cap(literals)) < len(span)+Padding ||
		!match.copySlots(slots, span, literals[:0], int(m.maxFieldSize)) ||
		int(m.size)+int(match.shifts[2*len(slots)]) != len(span) {
		return false
	}
	span = span[:len(span)+Padding]
	var difference uint64
	for range m.chunkCount {
		difference |= compareChunk((*[chunkWords]word)(program), match.locateText(span, program[0][:]))
		program = program[chunkWords:]
	}
	size := 0
	for _, run := range program[:m.runCount] {
		difference |= packDigits(packed[size:], match.locateText(span, run[:]), int(run[countIndex]))
		size += int(run[countIndex]+1) / 2
	}
	match.TraceID = [16]byte(match.locateText(span, m.locations[TraceID][:])[:])
	match.SpanID = binary.BigEndian.Uint64(match.locateText(span, m.locations[SpanID][:])[:])
	match.ParentID = binary.BigEndian.Uint64(match.locateText(span, m.locations[ParentID][:])[:]) & uint64(m.parentMask)
	match.StartTime = binary.LittleEndian.Uint64(match.locateText(span, m.locations[StartTime][:])[:])
	match.EndTime = binary.LittleEndian.Uint64(match.locateText(span, m.locations[EndTime][:])[:])
	for _, position := range program[m.runCount:] {
		eventTime := binary.LittleEndian.Uint64(match.locateText(span, position[:])[:])
		size += binary.PutVarint(packed[size:], int64(eventTime-match.StartTime))
	}
	match.PackedSize = size
	return difference == 0
}

// locateText returns the bytes of span at the location with which position starts.
func (m *Match) locateText(span, position []byte) *[Padding]byte {
	shift := m.shifts[position[segmentIndex]%segmentCount]
	return (*[Padding]byte)(span[int32(binary.LittleEndian.Uint16(position))+shift:])
}

// copySlots reports whether each slot ends within span and agrees with the length that encloses it.
func (m *Match) copySlots(slots []word, span, literals []byte, maxFieldSize int) bool {
	m.uncheckedSlots = 0
	for index, slot := range slots {
		shift, distance := m.shifts[2*index], int(slot[distanceIndex])
		start := min(int(binary.LittleEndian.Uint16(slot[:]))+int(shift), len(span))
		fieldSize, lengthSize := binary.Uvarint(span[start:])
		if lengthSize <= 0 || lengthSize > maxPrefixSize {
			return false
		}
		if distance > 0 {
			shift += int32(lengthSize - 1)
			start = min(start+lengthSize-1+distance, len(span))
		}
		literal := span[start:][:measureSlot(span[start:])]
		_, prefixSize := binary.Uvarint(literal)
		if prefixSize == 0 || distance > 0 && (prefixSize > 2 || fieldSize > uint64(maxFieldSize) ||
			lengthSize != protowire.SizeVarint(fieldSize) || int(fieldSize) != len(literal)-1+int(slot[emptySizeIndex])) {
			return false
		}
		if distance == 0 || !isString(literal[prefixSize:]) {
			m.uncheckedSlots |= 1 << index
		}
		literals = append(literals, literal...)
		m.shifts[2*index+1], m.shifts[2*index+2] = shift, shift+int32(len(literal)-1)
	}
	m.LiteralSize = len(literals)
	return true
}

// isString reports whether value, an AnyValue, is exactly one string whose length has at most two bytes.
func isString(value []byte) bool {
	if len(value) == 0 || value[0] != stringTag {
		return false
	}
	size, prefixSize := binary.Uvarint(value[1:min(len(value), 3)])
	return prefixSize > 0 && 1+prefixSize+int(size) == len(value)
}

// byteMasks expands each bit of its index to a byte. It is constant.
var byteMasks = func() (table [256]uint64) {
	for index := range table {
		for bit := range 8 {
			table[index] |= uint64(index>>bit&1) * 0xff << (8 * bit)
		}
	}
	return table
}()

// compareChunk returns zero if text has the chunk's constant bytes.
func compareChunk(chunk *[chunkWords]word, text *[Padding]byte) (difference uint64) {
	for index := range chunkWords - 1 {
		difference |= (binary.LittleEndian.Uint64(text[index*wordSize:]) ^ binary.LittleEndian.Uint64(chunk[1+index][:])) &
			byteMasks[chunk[0][maskIndex+index]]
	}
	return difference
}

// packDigits returns zero if text starts with count digits. It may write three bytes after their values.
func packDigits(output []byte, text *[Padding]byte, count int) (difference uint64) {
	for offset := 0; offset < count; offset += 8 {
		mask := byteMasks[uint8((uint64(1)<<count-1)>>offset)]
		digits := binary.LittleEndian.Uint64(text[offset:])
		values := (digits&(15*lowBits) + digits>>6&lowBits*9) & (15 * lowBits) & mask
		letters := (values + 6*lowBits) >> 4 & lowBits
		difference |= ((values + '0'*lowBits + letters*('a'-'0'-10)) ^ digits) & mask
		values = (values<<4 | values>>8) & 0x00ff00ff00ff00ff
		values = (values | values>>8) & 0x0000ffff0000ffff
		binary.LittleEndian.PutUint32(output[offset/2:], uint32(values|values>>16))
	}
	return difference
}
