// Package codec encodes control messages and replicated state as CBOR.
//
// Structs are maps keyed by Go field name unless tagged `cbor:",toarray"`, and decoders ignore
// unknown keys. Adding a field is therefore compatible; renaming one changes the format.
package codec

import (
	"fmt"
	"math"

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

// Decode parses data into the value that destination points to, which does not alias data.
func Decode(data []byte, destination any) error {
	if err := decoder.Unmarshal(data, destination); err != nil {
		return fmt.Errorf("decode %T: %w", destination, err)
	}
	return nil
}
