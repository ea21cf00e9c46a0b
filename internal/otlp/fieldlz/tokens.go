package fieldlz

import (
	"encoding/binary"
	"math/bits"
)

const (
	// hashedSize is the number of bytes that select a token's slot.
	hashedSize       = 16
	firstHashFactor  = 0x1e3779b97f4a7c15
	secondHashFactor = 0x42b2ae3d27d4eb4f
)

// encodeTokensPortably appends the tokens that start before end, while they fit in the output. A whole window of input
// follows end, and the last boundary is math.MaxInt32.
func encodeTokensPortably(e *Encoder, end int) {
	offset, index := e.inputOffset, uint(0)
	for offset < end && e.outputSize+tokenSize+chunkSize <= len(e.output) {
		current := (*window)(e.input[offset : offset+windowSize])
		slot := computeSlot(current)
		reference := int(e.slots[slot])
		e.slots[slot] = uint32(offset)
		matchSize := measureMatch(current, (*window)(e.input[reference:reference+windowSize]))
		matchSize = min(matchSize, offset-reference, maxMatchSize)

		// A field that differs within hashedSize gets its own lookup.
		for int(e.offsets[index%maxPendingBoundaries]) <= offset+max(matchSize-hashedSize, 0) {
			index++
		}
		size := int(e.offsets[index%maxPendingBoundaries]) - offset
		if matchSize = min(matchSize, size); matchSize == maxMatchSize {
			size = maxMatchSize
		} else if size > matchSize+maxLiteralSize {
			size = matchSize + maxLiteralSize
		}

		token := (*[tokenSize + chunkSize]byte)(e.output[e.outputSize : e.outputSize+tokenSize+chunkSize])
		binary.LittleEndian.PutUint32(token[:], uint32(slot)|uint32(matchSize|(size-matchSize)<<matchBits)<<slotBits)
		copyChunk((*chunk)(token[tokenSize:]), (*chunk)(current[uint(matchSize)%(1<<matchBits):]))
		offset += size
		e.outputSize += tokenSize + size - matchSize
	}
	e.inputOffset = offset
}

func computeSlot(field *window) uint64 {
	first, second := binary.LittleEndian.Uint64(field[:]), binary.LittleEndian.Uint64(field[8:])
	return (first*firstHashFactor + second*secondHashFactor) >> (64 - slotBits)
}

func measureMatch(first, second *window) int {
	for size := 0; size < maxMatchSize; size += 8 {
		difference := binary.LittleEndian.Uint64(first[size:size+8]) ^ binary.LittleEndian.Uint64(second[size:size+8])
		if difference != 0 {
			return size + bits.TrailingZeros64(difference)>>3
		}
	}
	return maxMatchSize
}
