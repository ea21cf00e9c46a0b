package columns

import (
	"encoding/binary"
	"math/bits"
)

const (
	// A word of 64 bits at any byte offset has maxFieldBits from each of its first eight bits.
	maxFieldBits = 57
	wordSize     = 8

	// A number is its bit length in lengthBits, and its bits below the highest. From fullLength on it has 64 bits.
	lengthBits = 6
	fullLength = maxFieldBits

	// A row has the codes of three distances, and the lengths of two numbers.
	minRowBits = 3 + 2*lengthBits
	maxRowSize = wordSize
	// maxValuesSize bounds the bytes of a span's entry index, packed size and two numbers.
	maxValuesSize = idSize + 1 + 2*wordSize
)

// bitWriter writes fields, starting with the lowest bit of each byte. output needs wordSize bytes after the last one.
type bitWriter struct {
	output []byte
	// pending has the count bits, fewer than 8, of output[size].
	size, count uint
	pending     uint64
}

// writeField takes a value below 1<<count, and a count of at most maxFieldBits.
func (w *bitWriter) writeField(value uint64, count uint) {
	pending, total := w.pending|value<<(w.count%8), w.count+count
	binary.LittleEndian.PutUint64(w.output[w.size:], pending)
	// Two shifts, because the distance can be 64.
	w.size, w.count, w.pending = w.size+total/8, total%8, pending>>(total&^7/2%64)>>(total&^7/2%64)
}

// writeNumber writes the bits of value, and returns its length.
func (w *bitWriter) writeNumber(value uint64) (length uint64) {
	length = uint64(bits.Len64(value))
	if length >= fullLength {
		w.writeField(value&(1<<32-1), 32)
		w.writeField(value>>32, 32)
		return fullLength
	}
	count := uint(bits.Len64(value >> 1))
	w.writeField(value&^(1<<(count%64)), count)
	return length
}

func (w *bitWriter) getBytes() []byte { return w.output[:w.size+(w.count+7)/8] }

// encodeDistance returns Elias's gamma code of distance plus one: N zeros, a one, and the N bits below the highest.
func encodeDistance(distance uint32) (code uint64, count uint) {
	value := uint64(distance) + 1
	lowCount := uint(bits.Len64(value)-1) % 32
	return (value<<1&^(2<<lowCount) | 1) << lowCount, 2*lowCount + 1
}

// decodeDistance returns the distance whose code starts word, and the bits of that code. The result exceeds maxDistance
// for a longer code than that has.
func decodeDistance(word uint64) (distance uint32, count uint) {
	lowCount := uint(bits.TrailingZeros64(word|1<<8)) % 16
	return uint32(word>>(lowCount+1))&(1<<lowCount-1) + 1<<lowCount - 1, 2*lowCount + 1
}

// readWord returns at least maxFieldBits from the bit at position on. data extends at least wordSize bytes beyond the
// column, and the result is arbitrary if position does.
func readWord(data []byte, position uint) uint64 {
	offset := min(position/8, uint(len(data)-wordSize))
	return binary.LittleEndian.Uint64(data[offset:offset+wordSize]) >> (position % 8)
}

// numberShapes has the highest bit of a number of each length, and the mask and count of the others. It is
// constant.
var numberShapes = func() (shapes [1 << lengthBits]struct{ highest, mask, count uint64 }) {
	for length := 1; length < fullLength; length++ {
		shapes[length].highest, shapes[length].mask, shapes[length].count = 1<<(length-1), 1<<(length-1)-1, uint64(length-1)
	}
	return shapes
}()

// readNumber returns the number of that length at position, and the position after it.
func readNumber(data []byte, position uint, length uint32) (value uint64, end uint) {
	if length >= fullLength {
		return readWord(data, position)&(1<<32-1) | readWord(data, position+32)<<32, position + 64
	}
	shape := &numberShapes[length]
	return shape.highest | readWord(data, position)&shape.mask, position + uint(shape.count)
}

func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }
