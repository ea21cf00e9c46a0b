package wire

import (
	"encoding/binary"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"
)

// AppendCommonMessage validates data and appends its normal form, if that only reorders and omits fields. That holds
// for the messages of all usual senders, and costs a fraction of ValidateMessage and form.AppendMessage. It fails,
// with a nil result, for anything else, and for anything nested in more than one collection.
func AppendCommonMessage(output []byte, message MessageType, data []byte, depth int) (extended []byte, isCommon bool) {
	if message.IsCollection() {
		if depth++; depth > 1 {
			return nil, false
		}
	}
	var fields fieldExtents
	if !fields.locateFields(message, data) {
		return nil, false
	}
	for remaining := fields.keptFields; remaining != 0; remaining &= remaining - 1 {
		number := bits.TrailingZeros32(remaining)
		field, extent := &Schema[message][number], fields.extents[number]
		if field.Kind != MessageKind {
			output = append(output, data[extent.start:extent.end]...)
			continue
		}
		for reader := (FieldReader{Data: data[:extent.end], End: int(extent.start)}); ; {
			if field.Message == KeyValueMessage {
				output, reader.End = appendScalarAttributes(output, reader.Data, reader.End, data[extent.start])
			}
			if reader.End == len(reader.Data) {
				break
			}
			var start int
			output, start = BeginValue(append(output, data[extent.start]))
			if !reader.ReadField() {
				return nil, false
			}
			if output, isCommon = AppendCommonMessage(output, field.Message, reader.GetValue(), depth); !isCommon {
				return nil, false
			}
			output = EndValue(output, start)
		}
	}
	return output, true
}

// fieldExtents has the adjacent occurrences of each field of a message, by its number.
type fieldExtents struct {
	extents [maxFieldNumber + 1]struct{ start, end uint32 }
	// keptFields has a bit for each field that is present and is not omitted as a default.
	keptFields uint32
}

// locateFields reports whether all fields of data are known, and those that are not messages are in normal form or
// have their default value.
func (f *fieldExtents) locateFields(message MessageType, data []byte) bool {
	reader, isOneOf, presentFields := FieldReader{Data: data}, message == AnyValueMessage, uint32(0)
	for offset, previous := 0, uint64(0); offset < len(data); offset = reader.End {
		if !reader.ReadField() {
			return false
		}
		number := reader.Tag >> 3
		field := message.FindField(number)
		if field == nil || isOneOf && offset > 0 || !reader.hasNormalPrefix(field, offset) {
			return false
		}
		extent := &f.extents[number]
		if presentFields&(1<<number) == 0 {
			presentFields, extent.start = presentFields|1<<number, uint32(offset)
		} else if number != previous || !field.IsRepeated {
			return false
		}
		isNormal, isDefault := classifyValue(field.Kind, reader.GetValue())
		if !isNormal {
			return false
		}
		if !isDefault || isOneOf || field.IsRepeated {
			f.keptFields |= 1 << number
		}
		if field.Message == KeyValueMessage {
			reader.End = skipShortFields(data, reader.End, data[offset])
		}
		extent.end, previous = uint32(reader.End), number
	}
	return true
}

// skipShortFields skips the fields of under 128 bytes from data[offset] on that have tag.
func skipShortFields(data []byte, offset int, tag byte) int {
	for isShortField(data, offset, tag) {
		offset += 2 + int(data[offset+1])
	}
	return offset
}

func isShortField(data []byte, offset int, tag byte) bool {
	return offset+2 <= len(data) && data[offset] == tag && int(data[offset+1]) < min(0x80, len(data)-offset-1)
}

// hasNormalPrefix reports whether the current field, which starts at offset, has the wire type of field, and a
// minimal tag and length.
func (r *FieldReader) hasNormalPrefix(field *FieldSchema, offset int) bool {
	// The tag of a known field is below 256.
	wireType, size := protowire.Type(r.Tag&7), 1+int(r.Tag>>7)
	if wireType == protowire.BytesType {
		if size++; r.End-r.Start >= 0x80 {
			size += protowire.SizeVarint(uint64(r.End-r.Start)) - 1
		}
	}
	return wireType == field.Kind.GetWireType() && size == r.Start-offset
}

// classifyValue regards every message as normal, and as different from the default.
func classifyValue(kind FieldKind, value []byte) (isNormal, isDefault bool) {
	switch kind {
	case MessageKind:
		return true, false
	case StringKind:
		return isValidUTF8(value), len(value) == 0
	case IDKind, BytesKind:
		return true, len(value) == 0
	case Fixed64Kind:
		return true, binary.LittleEndian.Uint64(value) == 0
	}
	var buffer [10]byte
	number := DecodeNumber(kind, value)
	return string(AppendNumber(buffer[:0], kind, number)) == string(value), number == 0
}

// appendScalarAttributes appends the attributes with tag from data[offset] on, key first, while they are valid and no
// form changes their key or their value. It returns the offset of the next field, in time linear in what it appends.
func appendScalarAttributes(output, data []byte, offset int, tag byte) (extended []byte, end int) {
	shift, start := len(output)-offset, offset
	for asciiEnd := offset; isShortField(data, offset, tag); {
		end := offset + 2 + int(data[offset+1])
		attribute := data[offset+2 : end]
		key, value := SplitScalarAttribute(attribute)
		if len(key) == 0 {
			break
		}
		// Tags and short lengths are ASCII too, so one pass validates the strings of many attributes.
		if asciiEnd <= offset {
			const minPassSize = 512
			asciiEnd = skipASCII(data[:min(offset+max(offset-start, minPassSize), len(data))], offset)
		}
		if (end > asciiEnd || value[0] != TagStringValue) && (!isValidUTF8(key) || !IsNormalScalar(value)) {
			break
		}
		// The attributes that start with their key are copied together.
		if attribute[0] == TagValue {
			output = append(output, data[len(output)-shift:offset+2]...)
			output = append(append(output, attribute[2+len(value):]...), attribute[:2+len(value)]...)
		}
		offset = end
	}
	return append(output, data[len(output)-shift:offset]...), offset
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
