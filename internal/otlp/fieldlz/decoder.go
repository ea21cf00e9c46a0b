package fieldlz

import (
	"encoding/binary"
	"errors"
	"io"
)

var errCorrupt = errors.New("a token exceeds the input, the declared size or the preceding output")

// GetDecodedSize returns the size that input declares.
func GetDecodedSize(input []byte) int {
	if len(input) < headerSize {
		return 0
	}
	return int(binary.LittleEndian.Uint32(input))
}

// Decode decompresses input into output and returns the size, or io.ErrShortBuffer if that exceeds len(output).
func Decode(output, input []byte) (int, error) {
	if GetDecodedSize(input) > len(output) {
		return 0, io.ErrShortBuffer
	}
	output = output[:GetDecodedSize(input)]
	var slots slotTable
	offset, size := headerSize, 0
	for offset+tokenSize <= len(input) {
		token := binary.LittleEndian.Uint32(input[offset-1:offset+tokenSize]) >> 8
		slot, matchSize := token%(1<<slotBits), int(token>>slotBits%(1<<matchBits))
		reference, literalSize := int(slots[slot]), int(token>>(slotBits+matchBits))
		slots[slot] = uint32(size)
		offset += tokenSize
		switch {
		case reference+matchSize > size:
			return 0, errCorrupt
		case offset+chunkSize <= len(input) && size+windowSize <= len(output):
			target, source := (*window)(output[size:size+windowSize]), (*window)(output[reference:reference+windowSize])
			copyChunk((*chunk)(target[:]), (*chunk)(source[:]))
			if matchSize > chunkSize {
				copyChunk((*chunk)(target[chunkSize:]), (*chunk)(source[chunkSize:]))
			}
			copyChunk((*chunk)(target[matchSize:]), (*chunk)(input[offset:offset+chunkSize]))
		case offset+literalSize > len(input) || size+matchSize+literalSize > len(output):
			return 0, errCorrupt
		default:
			copy(output[size:], output[reference:reference+matchSize])
			copy(output[size+matchSize:], input[offset:offset+literalSize])
		}
		offset += literalSize
		size += matchSize + literalSize
	}
	if offset != len(input) || size != len(output) {
		return 0, io.ErrUnexpectedEOF
	}
	return size, nil
}
