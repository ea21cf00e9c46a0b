package otlp

import (
	"encoding/binary"
	"errors"
	"io"
)

// A FieldLZ token has a slot, a match size and a literal size, from its lowest bit on. Its match is the start of the
// output of the previous token with the same slot.
const (
	fieldLZHeaderSize = 4
	fieldLZTokenSize  = 3
	fieldLZSlotBits   = 11
	fieldLZMatchBits  = 7
)

var errCorruptFieldLZ = errors.New("a token exceeds the input, the declared size or the preceding output")

func getFieldLZSize(payload []byte) int {
	if len(payload) < fieldLZHeaderSize {
		return 0
	}
	return int(binary.LittleEndian.Uint32(payload))
}

func decodeFieldLZ(output, payload []byte) (int, error) {
	size := getFieldLZSize(payload)
	if size > len(output) {
		return 0, io.ErrShortBuffer
	}
	var slots [1 << fieldLZSlotBits]uint32
	output = output[:0]
	offset := fieldLZHeaderSize
	for offset+fieldLZTokenSize <= len(payload) {
		token := binary.LittleEndian.Uint32(payload[offset-1:]) >> 8
		slot, matchSize := &slots[token%(1<<fieldLZSlotBits)], int(token>>fieldLZSlotBits%(1<<fieldLZMatchBits))
		start, literalSize := int(*slot), int(token>>(fieldLZSlotBits+fieldLZMatchBits))
		*slot, offset = uint32(len(output)), offset+fieldLZTokenSize+literalSize
		if start+matchSize > len(output) || offset > len(payload) || len(output)+matchSize+literalSize > size {
			return 0, errCorruptFieldLZ
		}
		output = append(append(output, output[start:start+matchSize]...), payload[offset-literalSize:offset]...)
	}
	if offset != len(payload) || len(output) != size {
		return 0, io.ErrUnexpectedEOF
	}
	return size, nil
}
