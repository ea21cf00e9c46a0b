package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// MaxNesting is the limit on the arrays and maps that enclose one another in an attribute value.
	MaxNesting = 64
	// MinFieldOverhead is the size of a short tag and length prefix.
	MinFieldOverhead = 2
)

var (
	// ErrTooDeep is the error for an attribute value that exceeds MaxNesting.
	ErrTooDeep = fmt.Errorf("attribute nesting exceeds the depth limit of %d", MaxNesting)
	// ErrMalformedTrace is the error for a stored trace that is not a valid TracesData.
	ErrMalformedTrace = errors.New("malformed stored trace")
)

// FieldReader iterates over the fields of one protobuf message.
type FieldReader struct {
	Data []byte
	// data[start:end] is the current field's value, without the tag and the length prefix.
	Start, End int
	Tag        uint64
	// ErrorCode is a negative protowire error code after malformed input, otherwise zero.
	ErrorCode int
}

// ReadField advances to the next field. It returns false at the end of the message or on malformed input.
// It decodes the frequent encodings itself and leaves all others to readAnyField.
func (r *FieldReader) ReadField() bool {
	data, offset := r.Data, r.End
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
	r.Tag, r.Start, r.End = uint64(tag), start, end
	return true
}

func (r *FieldReader) readAnyField() bool {
	number, wireType, tagSize := protowire.ConsumeTag(r.Data[r.End:])
	if tagSize < 0 {
		r.ErrorCode = tagSize
		return false
	}
	start := r.End + tagSize
	size := protowire.ConsumeFieldValue(number, wireType, r.Data[start:])
	if size < 0 {
		r.ErrorCode = size
		return false
	}
	r.Tag, r.Start, r.End = protowire.EncodeTag(number, wireType), start, start+size
	if wireType == protowire.BytesType {
		_, prefixSize := protowire.ConsumeVarint(r.Data[start:])
		r.Start += prefixSize
	}
	return true
}

// FindField advances to the next field with the given tag.
func (r *FieldReader) FindField(tag uint64) bool {
	for r.ReadField() {
		if r.Tag == tag {
			return true
		}
	}
	return false
}

// GetValue returns the current field's value, without the tag and the length prefix.
func (r *FieldReader) GetValue() []byte { return r.Data[r.Start:r.End] }

// GetError returns the error that ended the iteration, if any.
func (r *FieldReader) GetError() error {
	if r.ErrorCode == 0 {
		return nil
	}
	return newWireError(r.ErrorCode)
}

//go:noinline
func newWireError(errorCode int) error {
	return fmt.Errorf("malformed protobuf: %w", protowire.ParseError(errorCode))
}

// ValidateField checks the current field, which belongs to a message of type parent inside depth collections.
func (r *FieldReader) ValidateField(parent MessageType, depth int) error {
	field := parent.FindField(r.Tag >> 3)
	switch {
	case field == nil:
		return nil
	case protowire.Type(r.Tag&7) != field.Kind.GetWireType():
		return fmt.Errorf("malformed protobuf: field %s has wire type %d, expected %d",
			field.Name, r.Tag&7, field.Kind.GetWireType())
	case field.Kind != MessageKind:
		return nil
	}
	err := ValidateMessage(field.Message, r.GetValue(), depth)
	if err != nil && depth == 0 && !errors.Is(err, ErrTooDeep) {
		return fmt.Errorf("%s: %w", field.Name, err)
	}
	return err
}

// ValidateMessage checks a message inside depth collections, and all messages in it, against the schema.
func ValidateMessage(message MessageType, data []byte, depth int) error {
	if message == KeyValueMessage {
		if _, scalar := SplitScalarAttribute(data); scalar != nil {
			return nil
		}
	}
	if message.IsCollection() {
		if depth++; depth > MaxNesting {
			return ErrTooDeep
		}
	}
	reader, attributeTag := FieldReader{Data: data}, message.getAttributeTag()
	for reader.ReadField() {
		if err := reader.ValidateField(message, depth); err != nil {
			return err
		}
		if attributeTag != 0 {
			reader.End = SkipPlainAttributes(data, reader.End, attributeTag, &NoKeys)
		}
	}
	return reader.GetError()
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
		reader := FieldReader{Data: message}
		for start := 0; reader.ReadField() && yield(start, reader.End); {
			start = reader.End
		}
	}
}

// FindLastValue returns the value of the last field of message with the given tag, or nil.
func FindLastValue(message []byte, tag uint64) (value []byte) {
	for reader := (FieldReader{Data: message}); reader.FindField(tag); {
		value = reader.GetValue()
	}
	return value
}

// DecodeNumber returns the value of a numeric field, truncated to the field's range. Signed values are sign-extended.
func DecodeNumber(kind FieldKind, value []byte) uint64 {
	switch kind {
	case Fixed32Kind:
		return uint64(binary.LittleEndian.Uint32(value))
	case Fixed64Kind, DoubleKind:
		return binary.LittleEndian.Uint64(value)
	}
	number, _ := binary.Uvarint(value)
	switch kind {
	case BoolKind:
		return min(number, 1)
	case Int32Kind, EnumKind:
		return uint64(int32(number))
	case Uint32Kind:
		return uint64(uint32(number))
	}
	return number
}

// AppendNumber is the inverse of DecodeNumber.
func AppendNumber(output []byte, kind FieldKind, number uint64) []byte {
	switch kind {
	case Fixed32Kind:
		return binary.LittleEndian.AppendUint32(output, uint32(number))
	case Fixed64Kind, DoubleKind:
		return binary.LittleEndian.AppendUint64(output, number)
	}
	return binary.AppendUvarint(output, number)
}

// AppendTag appends the tag of a field with the given number and kind.
func AppendTag(output []byte, number int, kind FieldKind) []byte {
	return binary.AppendUvarint(output, protowire.EncodeTag(protowire.Number(number), kind.GetWireType()))
}

// AppendBytesField appends a length-delimited field with a tag of one byte.
func AppendBytesField(output []byte, tag byte, value []byte) []byte {
	return protowire.AppendBytes(append(output, tag), value)
}

// BeginValue reserves one byte for the length prefix of a value that starts at the returned offset.
func BeginValue(output []byte) (extended []byte, start int) {
	return append(output, 0), len(output) + 1
}

// EndValue writes the length prefix of output[start:], and moves the value if the prefix needs several bytes.
func EndValue(output []byte, start int) []byte {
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

// DecodeSpanID returns zero for an empty id.
func DecodeSpanID(id []byte) uint64 {
	if len(id) != SpanIDSize {
		return 0
	}
	return binary.BigEndian.Uint64(id)
}
