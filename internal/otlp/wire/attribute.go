package wire

import (
	"encoding/binary"
	"math/bits"
)

// KeyFilter is a set of attribute keys with false positives, indexed by hashKeySuffix.
type KeyFilter [256]bool

func hashKeySuffix(keySize, lastByte byte) byte { return keySize*9 + lastByte }

// AddKey adds key to the set, unless it is empty.
func (f *KeyFilter) AddKey(key string) {
	if key != "" {
		f[hashKeySuffix(byte(len(key)), key[len(key)-1])] = true
	}
}

// MayContain returns false only if key is not in the set.
func (f *KeyFilter) MayContain(key []byte) bool {
	return len(key) > 0 && f[hashKeySuffix(byte(len(key)), key[len(key)-1])]
}

// NoKeys is the empty filter. It is constant.
var NoKeys KeyFilter

// findScalarValue recognizes the usual encoding of a KeyValue: under 128 bytes, the key, then a value with exactly
// one scalar. Such an attribute is valid, its AnyValue is attribute[offset:], and its key is attribute[2:offset-2].
// For any other encoding it returns zero.
func findScalarValue(attribute []byte) (offset int) {
	size := len(attribute)
	if size < 6 || size >= 0x80 || attribute[0] != TagKey {
		return 0
	}
	offset = int(attribute[1]) + 4
	if offset+2 > size {
		return 0
	}
	if !isScalarField(attribute[offset-2:]) {
		return 0
	}
	return offset
}

// isScalarField reports whether field, of 4 to 127 bytes, is the value field of a KeyValue and has exactly one scalar.
func isScalarField(field []byte) bool {
	// The bytes of header are the tag and the length of the AnyValue, the scalar's tag, and its first byte.
	header, valueSize := binary.LittleEndian.Uint32(field), uint32(len(field)-2)
	if header == encodeStringHeader(valueSize) {
		return true
	}
	switch (header ^ TagValue ^ valueSize<<8) & 0xffffff {
	case TagIntValue << 16, TagBoolValue << 16:
		_, varintSize := binary.Uvarint(field[3:])
		return varintSize == int(valueSize)-1
	case TagDoubleValue << 16:
		return valueSize == 9
	}
	return false
}

// SplitScalarAttribute is findScalarValue for both orders of the key and the value: the Collector's pdata writes the
// fields of every message last to first. value is nil for any other encoding.
func SplitScalarAttribute(attribute []byte) (key, value []byte) {
	if len(attribute) < 6 || len(attribute) >= 0x80 || attribute[0] != TagValue {
		if offset := findScalarValue(attribute); offset != 0 {
			return attribute[2 : offset-2], attribute[offset:]
		}
		return nil, nil
	}
	end := 2 + int(attribute[1])
	if end < 4 || end+2 > len(attribute) || attribute[end] != TagKey || int(attribute[end+1]) != len(attribute)-end-2 ||
		!isScalarField(attribute[:end]) {
		return nil, nil
	}
	return attribute[end+2:], attribute[2:end]
}

// AttributeWindowSize is the size of an array that holds any offset computed from one length byte, and therefore
// needs no bounds checks.
const AttributeWindowSize = 272

// SkipPlainAttributes skips fields from data[offset] on that have tag, that SplitScalarAttribute recognizes, and whose
// keys are not in filter. Such attributes are most of a request and need no further work. It also stops at a varint of
// over 8 bytes and near the end of data's capacity.
func SkipPlainAttributes(data []byte, offset int, tag uint32, filter *KeyFilter) int {
	if offset+2 < len(data) && data[offset+2] == TagValue {
		return skipValueFirstAttributes(data, offset, tag|TagValue<<16, filter)
	}
	return skipKeyFirstAttributes(data, offset, tag|TagKey<<16, filter)
}

// skipKeyFirstAttributes makes no calls, so that its state stays in registers.
func skipKeyFirstAttributes(data []byte, offset int, tags uint32, filter *KeyFilter) int {
	for offset >= 0 && offset <= cap(data)-AttributeWindowSize {
		field := (*[AttributeWindowSize]byte)(data[offset : offset+AttributeWindowSize : offset+AttributeWindowSize])
		// The field starts with the tag and the length of the KeyValue, and of its key.
		size, keySize := int(field[1]), int(field[3])
		valueSize, end := size-keySize-4, offset+2+size
		if binary.LittleEndian.Uint32(field[:])&0xff80ff != tags || valueSize < 2 || end > len(data) ||
			filter[hashKeySuffix(byte(keySize), field[keySize+3])] {
			break
		}
		value := (*[12]byte)(field[4:][keySize:])
		if binary.LittleEndian.Uint32(value[:]) != encodeStringHeader(uint32(valueSize)) && !isShortNumber(value, valueSize) {
			break
		}
		offset = end
	}
	return offset
}

func skipValueFirstAttributes(data []byte, offset int, tags uint32, filter *KeyFilter) int {
	for offset >= 0 && offset <= cap(data)-AttributeWindowSize {
		field := (*[AttributeWindowSize]byte)(data[offset : offset+AttributeWindowSize : offset+AttributeWindowSize])
		size, valueSize := int(field[1]), int(field[3])
		keySize, end := size-valueSize-4, offset+2+size
		if binary.LittleEndian.Uint32(field[:])&0xff80ff != tags || valueSize < 2 || keySize < 0 || end > len(data) ||
			int(binary.LittleEndian.Uint16(field[4:][valueSize:])) != TagKey|keySize<<8 ||
			filter[hashKeySuffix(byte(keySize), field[size+1])] {
			break
		}
		value := (*[12]byte)(field[2:])
		if binary.LittleEndian.Uint32(value[:]) != encodeStringHeader(uint32(valueSize)) && !isShortNumber(value, valueSize) {
			break
		}
		offset = end
	}
	return offset
}

// isShortNumber reports whether field starts with an AnyValue of valueSize bytes that is one number of up to 8 bytes.
func isShortNumber(field *[12]byte, valueSize int) bool {
	header := binary.LittleEndian.Uint32(field[:])<<8 ^ TagValue<<8 ^ uint32(valueSize)<<16
	if header|1<<27 == TagIntValue<<24 { // The tags of an integer and of a boolean differ in one bit.
		return valueSize == 1+measureShortVarint(binary.LittleEndian.Uint64(field[3:]))
	}
	return header == TagDoubleValue<<24 && valueSize == 9
}

// measureShortVarint returns the size of the varint that starts in the low byte of word, or 0 if that exceeds 8.
func measureShortVarint(word uint64) int {
	return (bits.TrailingZeros64(^word&0x8080808080808080)&63 + 1) >> 3
}

// encodeStringHeader returns the four bytes that follow the key if the AnyValue has valueSize bytes and is a string.
func encodeStringHeader(valueSize uint32) uint32 {
	return valueSize*(1<<8|1<<24) + (TagValue | TagStringValue<<16) - 2<<24
}

// SkipPlainEvent reports whether event has only times, short names, small counts and plain attributes, and is
// therefore valid.
func SkipPlainEvent(event []byte) bool {
	offset := 0
	for offset+2 <= len(event) {
		switch tag, first := event[offset], int(event[offset+1]); {
		case tag == TagEventTime:
			offset += 9
		case first >= 0x80:
			return false
		case tag == TagEventName:
			offset += 2 + first
		case tag == TagEventDroppedCount:
			offset += 2
		default:
			end := SkipPlainAttributes(event, offset, TagEventAttribute, &NoKeys)
			if end == offset {
				return false
			}
			offset = end
		}
	}
	return offset == len(event)
}
