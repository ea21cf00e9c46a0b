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
	w.size, w.count, w.pending = w.size+total/8, total%8, pending>>(total&56)
}

// writeNumber writes the bits of value, and returns its class.
func (w *bitWriter) writeNumber(value uint64) (class uint64) {
	class = uint64(classesByLength[bits.Len64(value)])
	if class == fullClass {
		w.writeField(value&(1<<32-1), 32)
		w.writeField(value>>32, 32)
		return class
	}
	shape := &numberClasses[class]
	w.writeField(value&shape.mask, uint(shape.count))
	return class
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
