package columns

import (
	"encoding/binary"
	"math/bits"
)

const (
	// A field of maxFieldBits fits in a word at any of its first eight bits, and leaves its last one free.
	maxFieldBits = 56
	wordSize     = 8

	// A number is a class, and the bits that numberClasses gives it.
	classBits = 5
	// smallClass has all numbers below 1<<smallBits but zero, and fullClass all that fit no other.
	smallClass, smallBits = 1, 11
	fullClass             = 1<<classBits - 1

	// A row has the codes of three distances, and the classes of two numbers.
	minRowBits = 3 + 2*classBits
	maxRowSize = wordSize
	// maxValuesSize bounds the bytes of a span's entry index, packed size and two numbers.
	maxValuesSize = idSize + 1 + 2*wordSize
)

// bitCursor writes fields, starting with the lowest bit of each byte. It is passed by value, to stay in registers.
type bitCursor struct {
	position uint
	// pending has the bits of the byte at position.
	pending uint64
}

// writeField takes a value below 1<<count, and a count of at most maxFieldBits. output needs wordSize bytes from c on.
func (c bitCursor) writeField(output []byte, value uint64, count uint) bitCursor {
	word := c.pending | value<<(c.position%8)
	binary.LittleEndian.PutUint64(output[c.position/8:c.position/8+wordSize], word)
	return bitCursor{c.position + count, word >> ((c.position%8 + count) & 56)}
}

// writeNumber writes the bits of a number of class.
func (c bitCursor) writeNumber(output []byte, number uint64, class uint8) bitCursor {
	if class == fullClass {
		return c.writeField(output, number&(1<<32-1), 32).writeField(output, number>>32, 32)
	}
	return c.writeShortNumber(output, number, class)
}

// writeShortNumber is writeNumber below fullClass, and small enough to be inlined.
func (c bitCursor) writeShortNumber(output []byte, number uint64, class uint8) bitCursor {
	return c.writeField(output, number&numberClasses[class].mask, uint(numberClasses[class].count))
}

func (c bitCursor) getSize() uint { return (c.position + 7) / 8 }

// distanceCodes has Elias's gamma code of each distance plus one: N zeros, a one, and the N bits below the highest. It
// is constant.
var distanceCodes = func() (codes [maxDistance + 2]struct{ code, count uint32 }) {
	for distance := range uint32(maxDistance + 1) {
		lowCount := uint32(bits.Len32(distance+1) - 1)
		codes[distance].code, codes[distance].count = ((distance+1)<<1&^(2<<lowCount)|1)<<lowCount, 2*lowCount+1
	}
	return codes
}()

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

// numberClass describes the numbers that have the bit highest, and count bits, those of mask, below it.
type numberClass struct{ highest, mask, count uint64 }

// numberClasses covers nanoseconds up to 18 minutes without a wasted bit. classesByLength is indexed by a number's bit
// length. Both are constant.
var numberClasses, classesByLength = func() (classes [fullClass]numberClass, byLength [65]uint8) {
	for length := 1; length < len(byLength); length++ {
		class := min(max(length-smallBits, 0)+smallClass, fullClass)
		byLength[length] = uint8(class)
		if class > smallClass && class < fullClass {
			classes[class] = numberClass{1 << (length - 1), 1<<(length-1) - 1, uint64(length - 1)}
		}
	}
	classes[smallClass] = numberClass{0, 1<<smallBits - 1, smallBits}
	return classes, byLength
}()

// readNumber returns the number of class at position, and the position after it.
func readNumber(data []byte, position uint, class uint32) (value uint64, end uint) {
	if class >= fullClass {
		return readWord(data, position)&(1<<32-1) | readWord(data, position+32)<<32, position + 64
	}
	shape := &numberClasses[class]
	return shape.highest | readWord(data, position)&shape.mask, position + uint(shape.count)
}

func encodeZigzag(value uint64) uint64 { return value<<1 ^ uint64(int64(value)>>63) }

func decodeZigzag(value uint64) uint64 { return value>>1 ^ -(value & 1) }
