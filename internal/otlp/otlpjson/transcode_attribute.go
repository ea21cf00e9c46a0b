package otlpjson

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
)

// The parts of a plain attribute. Either stringStart or integerStart follows its key.
const (
	attributeStart = `{"key":"`
	stringStart    = `","value":{"stringValue":"`
	integerStart   = `","value":{"intValue":"`
	attributeEnd   = `"}}`
)

// transcodePlainAttribute recognizes what most of a document consists of: an attribute with a string or with quoted
// digits, and without white space or escape sequences. For any other value it returns false and changes nothing.
func (t *transcoder) transcodePlainAttribute(number int) bool {
	rest := t.input[t.offset:]
	if !hasPrefix(rest, attributeStart) {
		return false
	}
	rest = rest[len(attributeStart):]
	key := rest[:measurePlainText(rest)]
	rest = rest[len(key):]
	// The AnyValue has valueTag, varint and text. For a string, varint is the length of text.
	var valueTag byte
	var varint uint64
	var text []byte
	switch {
	case hasPrefix(rest, stringStart):
		rest = rest[len(stringStart):]
		text = rest[:measurePlainText(rest)]
		valueTag, varint, rest = wire.TagStringValue, uint64(len(text)), rest[len(text):]
	case hasPrefix(rest, integerStart):
		rest = rest[len(integerStart):]
		integer, digitCount := readPlainDigits(rest)
		if digitCount == 0 {
			return false
		}
		valueTag, varint, rest = wire.TagIntValue, integer, rest[digitCount:]
	default:
		return false
	}
	if !hasPrefix(rest, attributeEnd) {
		return false
	}
	valueSize := 1 + protowire.SizeVarint(varint) + len(text)
	size := 2 + protowire.SizeBytes(len(key)) + protowire.SizeBytes(valueSize)
	output := binary.AppendUvarint(append(t.output, byte(number<<3)|byte(protowire.BytesType)), uint64(size))
	output = append(binary.AppendUvarint(append(output, wire.TagKey), uint64(len(key))), key...)
	output = binary.AppendUvarint(append(output, wire.TagValue), uint64(valueSize))
	t.output = append(binary.AppendUvarint(append(output, valueTag), varint), text...)
	t.offset = len(t.input) - len(rest) + len(attributeEnd)
	return true
}

// hasPrefix is inlined, so a constant prefix is compared without a call.
func hasPrefix(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && string(text[:len(prefix)]) == prefix
}
