package otlp

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// fieldReader iterates over the fields of one protobuf message.
type fieldReader struct {
	data []byte
	// data[start:end] is the current field's value, without the tag and the length prefix.
	start, end int
	tag        uint64
	// errorCode is a negative protowire error code after malformed input, otherwise zero.
	errorCode int
}

// readField advances to the next field. It returns false at the end of the message or on malformed input.
// It decodes the frequent encodings itself and leaves all others to readAnyField.
func (r *fieldReader) readField() bool {
	data, offset := r.data, r.end
	if offset+1 >= len(data) {
		return offset < len(data) && r.readAnyField()
	}
	tag, first := data[offset], int(data[offset+1])
	var start, end int
	// The mask includes the continuation bit, so that a multi-byte tag matches no case.
	switch wireType := protowire.Type(tag & 0x87); {
	case wireType == protowire.BytesType && first < 0x80:
		start = offset + 2
		end = start + first
	case wireType == protowire.BytesType && offset+2 < len(data) && data[offset+2] < 0x80:
		start = offset + 3
		end = start + first&0x7f + int(data[offset+2])<<7
	case wireType == protowire.Fixed64Type:
		start, end = offset+1, offset+9
	case wireType == protowire.VarintType && first < 0x80:
		start, end = offset+1, offset+2
	default:
		return r.readAnyField()
	}
	if end > len(data) || tag < 1<<3 {
		return r.readAnyField()
	}
	r.tag, r.start, r.end = uint64(tag), start, end
	return true
}

func (r *fieldReader) readAnyField() bool {
	number, wireType, tagSize := protowire.ConsumeTag(r.data[r.end:])
	if tagSize < 0 {
		r.errorCode = tagSize
		return false
	}
	start := r.end + tagSize
	size := protowire.ConsumeFieldValue(number, wireType, r.data[start:])
	if size < 0 {
		r.errorCode = size
		return false
	}
	r.tag, r.start, r.end = protowire.EncodeTag(number, wireType), start, start+size
	if wireType == protowire.BytesType {
		_, prefixSize := protowire.ConsumeVarint(r.data[start:])
		r.start += prefixSize
	}
	return true
}

// findField advances to the next field with the given tag.
func (r *fieldReader) findField(tag uint64) bool {
	for r.readField() {
		if r.tag == tag {
			return true
		}
	}
	return false
}

func (r *fieldReader) getValue() []byte { return r.data[r.start:r.end] }

// getError returns the error that ended the iteration, if any.
func (r *fieldReader) getError() error {
	if r.errorCode == 0 {
		return nil
	}
	return newWireError(r.errorCode)
}

//go:noinline
func newWireError(errorCode int) error {
	return fmt.Errorf("malformed protobuf: %w", protowire.ParseError(errorCode))
}

// validateField checks the current field, which belongs to a message of type parent inside depth collections.
func (r *fieldReader) validateField(parent messageType, depth int) error {
	field := parent.findField(r.tag >> 3)
	switch {
	case field == nil:
		return nil
	case protowire.Type(r.tag&7) != field.kind.getWireType():
		return fmt.Errorf("malformed protobuf: field %s has wire type %d, expected %d",
			field.name, r.tag&7, field.kind.getWireType())
	case field.kind != messageKind:
		return nil
	}
	err := validateMessage(field.message, r.getValue(), depth)
	if err != nil && depth == 0 && !errors.Is(err, ErrTooDeep) {
		return fmt.Errorf("%s: %w", field.name, err)
	}
	return err
}

// validateMessage checks a message inside depth collections, and all messages in it, against the schema.
func validateMessage(message messageType, data []byte, depth int) error {
	if message == keyValueMessage {
		if _, scalar := splitScalarAttribute(data); scalar != nil {
			return nil
		}
	}
	if message.isCollection() {
		if depth++; depth > MaxNesting {
			return ErrTooDeep
		}
	}
	reader, attributeTag := fieldReader{data: data}, message.getAttributeTag()
	for reader.readField() {
		if err := reader.validateField(message, depth); err != nil {
			return err
		}
		if attributeTag != 0 {
			reader.end = skipPlainAttributes(data, reader.end, attributeTag, &noKeys)
		}
	}
	return reader.getError()
}

// isValidUTF8 is utf8.Valid without a loop over single bytes for ASCII text of at least 8 bytes.
func isValidUTF8(text []byte) bool {
	if len(text) < 8 {
		return utf8.Valid(text)
	}
	union := binary.LittleEndian.Uint64(text[len(text)-8:])
	for offset := 0; offset+8 < len(text); offset += 8 {
		union |= binary.LittleEndian.Uint64(text[offset : offset+8])
	}
	return union&0x8080808080808080 == 0 || utf8.Valid(text)
}

// IterateFields yields the start and the end of each field of a valid message.
func IterateFields(message []byte) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		reader := fieldReader{data: message}
		for start := 0; reader.readField() && yield(start, reader.end); {
			start = reader.end
		}
	}
}

// findLastValue returns the value of the last field of message with the given tag, or nil.
func findLastValue(message []byte, tag uint64) (value []byte) {
	for reader := (fieldReader{data: message}); reader.findField(tag); {
		value = reader.getValue()
	}
	return value
}

// decodeNumber returns the value of a numeric field, truncated to the field's range. Signed values are sign-extended.
func decodeNumber(kind fieldKind, value []byte) uint64 {
	switch kind {
	case fixed32Kind:
		return uint64(binary.LittleEndian.Uint32(value))
	case fixed64Kind, doubleKind:
		return binary.LittleEndian.Uint64(value)
	}
	number, _ := binary.Uvarint(value)
	switch kind {
	case boolKind:
		return min(number, 1)
	case int32Kind, enumKind:
		return uint64(int32(number))
	case uint32Kind:
		return uint64(uint32(number))
	}
	return number
}

// appendNumber is the inverse of decodeNumber.
func appendNumber(output []byte, kind fieldKind, number uint64) []byte {
	switch kind {
	case fixed32Kind:
		return binary.LittleEndian.AppendUint32(output, uint32(number))
	case fixed64Kind, doubleKind:
		return binary.LittleEndian.AppendUint64(output, number)
	}
	return binary.AppendUvarint(output, number)
}

func appendTag(output []byte, number int, kind fieldKind) []byte {
	return binary.AppendUvarint(output, protowire.EncodeTag(protowire.Number(number), kind.getWireType()))
}

func appendBytesField(output []byte, tag byte, value []byte) []byte {
	return protowire.AppendBytes(append(output, tag), value)
}

// beginValue reserves one byte for the length prefix of a value that starts at the returned offset.
func beginValue(output []byte) (extended []byte, start int) {
	return append(output, 0), len(output) + 1
}

// endValue writes the length prefix of output[start:], and moves the value if the prefix needs several bytes.
func endValue(output []byte, start int) []byte {
	size := len(output) - start
	if size < 0x80 {
		output[start-1] = byte(size)
		return output
	}
	shift := protowire.SizeVarint(uint64(size)) - 1
	output = append(output, output[:shift]...)
	copy(output[start+shift:], output[start:])
	binary.PutUvarint(output[start-1:], uint64(size))
	return output
}
