// Package codec encodes control messages and replicated state as CBOR.
//
// Structs are maps keyed by Go field name unless tagged `cbor:",toarray"`, and decoders ignore
// unknown keys. Adding a field is therefore compatible; renaming one changes the format.
package codec

import (
	"fmt"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

var decoder = newDecoder()

func newDecoder() cbor.DecMode {
	// Span names may be invalid UTF-8, and the frame size already bounds collection sizes.
	mode, err := cbor.DecOptions{
		UTF8:             cbor.UTF8DecodeInvalid,
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
	}.DecMode()
	if err != nil {
		panic(err)
	}
	return mode
}

// Encode returns the encoding of value. It panics if the type of value has none.
func Encode(value any) []byte {
	data, err := cbor.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return data
}

// Decode parses data into the value that destination points to, in which only a View aliases data.
func Decode(data []byte, destination any) error {
	if err := decoder.Unmarshal(data, destination); err != nil {
		return fmt.Errorf("decode %T: %w", destination, err)
	}
	return nil
}

// View is encoded like []byte. Decode does not copy it, so it is valid only as long as the encoded data.
type View []byte

// UnmarshalCBOR implements cbor.Unmarshaler, whose caller has checked that data is one well-formed item.
func (v *View) UnmarshalCBOR(data []byte) error {
	// These initial bytes start a byte string with a length of 1, 2, 4 or 8 bytes. Shorter strings are copied.
	const firstLongString, lastLongString = 0x58, 0x5b
	if data[0] < firstLongString || data[0] > lastLongString {
		return decoder.Unmarshal(data, (*[]byte)(v))
	}
	*v = slices.Clip(data[1+1<<(data[0]-firstLongString):])
	return nil
}
