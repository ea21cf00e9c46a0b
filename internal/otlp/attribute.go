package otlp

import (
	"encoding/binary"
	"math/bits"

	"flowdedup/internal/otlp/fieldlz"
)

// keyFilter is a set of attribute keys with false positives, indexed by hashKeySuffix.
type keyFilter [256]bool

func hashKeySuffix(keySize, lastByte byte) byte { return keySize*9 + lastByte }

func (f *keyFilter) addKey(key string) {
	if key != "" {
		f[hashKeySuffix(byte(len(key)), key[len(key)-1])] = true
	}
}

func (f *keyFilter) mayContain(key []byte) bool {
	return len(key) > 0 && f[hashKeySuffix(byte(len(key)), key[len(key)-1])]
}

// noKeys is the empty filter. It is constant.
var noKeys keyFilter

// findScalarValue recognizes the usual encoding of a KeyValue: under 128 bytes, the key, then a value with exactly
// one scalar. Such an attribute is valid, its AnyValue is attribute[offset:], and its key is attribute[2:offset-2].
// For any other encoding it returns zero.
func findScalarValue(attribute []byte) (offset int) {
	size := len(attribute)
	if size < 6 || size >= 0x80 || attribute[0] != tagKey {
		return 0
	}
	offset = int(attribute[1]) + 4
	if offset+2 > size {
		return 0
	}
	// The bytes of header are the tag and the length of the AnyValue, the scalar's tag, and its first byte.
	header, valueSize := binary.LittleEndian.Uint32(attribute[offset-2:]), uint32(size-offset)
	if header == encodeStringHeader(valueSize) {
		return offset
	}
	switch (header ^ tagValue ^ valueSize<<8) & 0xffffff {
	case tagIntValue << 16, tagBoolValue << 16:
		if _, varintSize := binary.Uvarint(attribute[offset+1:]); varintSize == int(valueSize)-1 {
			return offset
		}
	case tagDoubleValue << 16:
		if valueSize == 9 {
			return offset
		}
	}
	return 0
}

// skipPlainAttributes skips fields from data[offset] on that have tag, that findScalarValue recognizes, and whose keys
// are not in filter. Such attributes are most of a request and need no further work. It also stops at a varint of
// over 8 bytes and near the end of data's capacity. It adds the skipped fields to boundaries, unless that is nil.
//
// It makes no calls, so that its state stays in registers.
func skipPlainAttributes(data []byte, offset int, tag uint32, filter *keyFilter, boundaries *fieldlz.Boundaries) int {
	// An array that holds any offset computed from one length byte needs no bounds checks.
	const windowSize = 272
	tag |= tagKey << 16
	for offset >= 0 && offset <= cap(data)-windowSize {
		field := (*[windowSize]byte)(data[offset : offset+windowSize : offset+windowSize])
		// The field starts with the tag and the length of the KeyValue, and of its key.
		size, keySize := int(field[1]), int(field[3])
		valueSize, end := size-keySize-4, offset+2+size
		if binary.LittleEndian.Uint32(field[:])&0xff80ff != tag || valueSize < 2 || end > len(data) ||
			filter[hashKeySuffix(byte(keySize), field[keySize+3])] {
			break
		}
		value := (*[12]byte)(field[4:][keySize:])
		if header := binary.LittleEndian.Uint32(value[:]); header != encodeStringHeader(uint32(valueSize)) {
			numberSize := 0
			switch (header ^ tagValue ^ uint32(valueSize)<<8) & 0xffffff {
			case tagIntValue << 16, tagBoolValue << 16:
				numberSize = measureShortVarint(binary.LittleEndian.Uint64(value[3:]))
			case tagDoubleValue << 16:
				numberSize = 8
			}
			if valueSize != 1+numberSize {
				break
			}
		}
		if boundaries != nil {
			boundaries.AddBoundary(data, offset)
		}
		offset = end
	}
	return offset
}

// measureShortVarint returns the size of the varint that starts in the low byte of word, or 0 if that exceeds 8.
func measureShortVarint(word uint64) int {
	return (bits.TrailingZeros64(^word&0x8080808080808080)&63 + 1) >> 3
}

// encodeStringHeader returns the four bytes that follow the key if the AnyValue has valueSize bytes and is a string.
func encodeStringHeader(valueSize uint32) uint32 {
	return valueSize*(1<<8|1<<24) + (tagValue | tagStringValue<<16) - 2<<24
}
