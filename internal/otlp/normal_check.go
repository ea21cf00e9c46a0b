package otlp

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

// normalFields locates the fields of a message whose normal form is a selection of those fields in ascending order.
// That holds for most senders' messages, and copying the fields costs a fraction of validating and rewriting them.
type normalFields struct {
	// extents has the occurrences of each field, by its number. The extent of an omitted field is empty.
	extents       [maxFieldNumber + 1]struct{ start, end uint32 }
	presentFields uint32
	// needsCopy is true if a field is out of order or omitted.
	needsCopy bool
}

// isNormal reports whether data is certainly a valid message in normal form.
func isNormal(message messageType, data []byte, depth int) bool {
	var fields normalFields
	return fields.locateFields(message, data, depth) && !fields.needsCopy
}

// locateFields reports whether data is certainly valid, and appendFields would return its normal form. It is false for
// anything nested in more than one collection.
func (n *normalFields) locateFields(message messageType, data []byte, depth int) bool {
	if message.isCollection() {
		if depth++; depth > 1 {
			return false
		}
	}
	reader, isOneOf := fieldReader{data: data}, message == anyValueMessage
	for offset, previous := 0, uint64(0); offset < len(data); offset = reader.end {
		if !reader.readField() {
			return false
		}
		number := reader.tag >> 3
		field := message.findField(number)
		if field == nil || isOneOf && offset > 0 || !reader.hasNormalPrefix(field, offset) {
			return false
		}
		extent := &n.extents[number]
		if n.presentFields&(1<<number) == 0 {
			n.presentFields, extent.start = n.presentFields|1<<number, uint32(offset)
		} else if number != previous || !field.isRepeated {
			return false
		}
		if value := reader.getValue(); !isNormalValue(field, value, isOneOf || field.isRepeated, depth) {
			if isDefault := field.kind != messageKind && isNormalValue(field, value, true, depth); !isDefault {
				return false
			}
			extent.start, n.needsCopy = uint32(reader.end), true
		}
		if field.message == keyValueMessage {
			reader.end = skipNormalAttributes(data, reader.end, byte(reader.tag))
		}
		extent.end, n.needsCopy, previous = uint32(reader.end), n.needsCopy || number < previous, number
	}
	return true
}

// appendFields appends the normal form of data, the argument of a successful locateFields.
func (n *normalFields) appendFields(output, data []byte) []byte {
	for remaining := n.presentFields; remaining != 0; remaining &= remaining - 1 {
		extent := n.extents[bits.TrailingZeros32(remaining)]
		output = append(output, data[extent.start:extent.end]...)
	}
	return output
}

// hasNormalPrefix reports whether the current field, which starts at offset, has the wire type of field, and a
// minimal tag and length.
func (r *fieldReader) hasNormalPrefix(field *fieldSchema, offset int) bool {
	// The tag of a known field is below 256.
	wireType, size := protowire.Type(r.tag&7), 1+int(r.tag>>7)
	if wireType == protowire.BytesType {
		if size++; r.end-r.start >= 0x80 {
			size += protowire.SizeVarint(uint64(r.end-r.start)) - 1
		}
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
	case fixed64Kind:
		return keepsDefault || binary.LittleEndian.Uint64(value) != 0
	}
	var buffer [10]byte
	number := decodeNumber(field.kind, value)
	return (keepsDefault || number != 0) && string(appendNumber(buffer[:0], field.kind, number)) == string(value)
}

// skipNormalAttributes skips the fields from data[offset] on that have tag and satisfy isNormalScalarAttribute.
func skipNormalAttributes(data []byte, offset int, tag byte) int {
	for asciiEnd := offset; offset+2 <= len(data) && data[offset] == tag; {
		end := offset + 2 + int(data[offset+1])
		if end > len(data) {
			break
		}
		// Tags and short lengths are ASCII too, so one pass validates the strings of many attributes.
		if asciiEnd <= offset {
			asciiEnd = skipASCII(data, offset)
		}
		attribute := data[offset+2 : end]
		valueOffset := findScalarValue(attribute)
		isASCIIString := end <= asciiEnd && valueOffset > 4 && attribute[valueOffset] == tagStringValue
		if !isASCIIString && !isNormalScalarAttribute(attribute) {
			break
		}
		offset = end
	}
	return offset
}

// skipASCII skips bytes below 0x80 from data[offset] on. It may stop within the last 8 bytes of data.
func skipASCII(data []byte, offset int) int {
	for ; offset+8 <= len(data); offset += 8 {
		if highBits := binary.LittleEndian.Uint64(data[offset:offset+8]) & 0x8080808080808080; highBits != 0 {
			return offset + bits.TrailingZeros64(highBits)/8
		}
	}
	return offset
}
