package otlp

import "google.golang.org/protobuf/encoding/protowire"

// isNormal reports whether data is certainly a valid message in normal form. Most senders' messages are, and the
// check costs a fraction of rewriting them. It is false for anything nested in more than one collection.
func isNormal(message messageType, data []byte, depth int) bool {
	if message.isCollection() {
		if depth++; depth > 1 {
			return false
		}
	}
	reader := fieldReader{data: data}
	for offset, previous := 0, uint64(0); offset < len(data); offset = reader.end {
		if !reader.readField() {
			return false
		}
		number := reader.tag >> 3
		field := message.findField(number)
		if field == nil || number < previous || number == previous && !field.isRepeated ||
			message == anyValueMessage && offset > 0 || !reader.hasNormalPrefix(field, offset) {
			return false
		}
		if previous = number; !isNormalValue(field, reader.getValue(), message == anyValueMessage, depth) {
			return false
		}
		if field.message == keyValueMessage {
			reader.end = skipNormalAttributes(data, reader.end, byte(reader.tag))
		}
	}
	return true
}

// hasNormalPrefix reports whether the current field, which starts at offset, has the wire type of field, and a
// minimal tag and length.
func (r *fieldReader) hasNormalPrefix(field *fieldSchema, offset int) bool {
	wireType, size := protowire.Type(r.tag&7), protowire.SizeVarint(r.tag)
	if wireType == protowire.BytesType {
		size += protowire.SizeVarint(uint64(r.end - r.start))
	}
	return wireType == field.kind.getWireType() && size == r.start-offset
}

func isNormalValue(field *fieldSchema, value []byte, keepsDefault bool, depth int) bool {
	switch field.kind {
	case messageKind:
		return field.message == keyValueMessage && isNormalScalarAttribute(value) || isNormal(field.message, value, depth)
	case stringKind:
		return (keepsDefault || len(value) > 0) && isValidUTF8(value)
	case idKind, bytesKind:
		return keepsDefault || len(value) > 0
	}
	var buffer [10]byte
	number := decodeNumber(field.kind, value)
	return (keepsDefault || number != 0) && string(appendNumber(buffer[:0], field.kind, number)) == string(value)
}

// skipNormalAttributes skips the fields from data[offset] on that have tag and satisfy isNormalScalarAttribute.
func skipNormalAttributes(data []byte, offset int, tag byte) int {
	for offset+2 <= len(data) && data[offset] == tag {
		end := offset + 2 + int(data[offset+1])
		if end > len(data) || !isNormalScalarAttribute(data[offset+2:end]) {
			break
		}
		offset = end
	}
	return offset
}
