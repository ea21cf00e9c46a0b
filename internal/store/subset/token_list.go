package subset

import (
	"encoding/binary"
	"fmt"
	"slices"
)

const tokenSize = 8

// tokenList is encoded as one byte string, because every shard decodes every candidate.
type tokenList []uint64

// MarshalBinary returns the tokens in little-endian order.
func (l tokenList) MarshalBinary() ([]byte, error) {
	return binary.Append(nil, binary.LittleEndian, []uint64(l))
}

// UnmarshalBinary decodes the result of MarshalBinary.
func (l *tokenList) UnmarshalBinary(data []byte) error {
	if len(data)%tokenSize != 0 {
		return fmt.Errorf("token list has %d bytes, expected a multiple of %d", len(data), tokenSize)
	}
	*l = slices.Grow(tokenList(nil), len(data)/tokenSize)[:len(data)/tokenSize]
	_, err := binary.Decode(data, binary.LittleEndian, []uint64(*l))
	return err
}
