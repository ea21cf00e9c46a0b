package wire

import (
	"bytes"
	"cmp"
	"math"
	"math/bits"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

const quietNaN = 0x7ff8000000000000

// A form is a deterministic encoding of valid messages.
type form uint8

const (
	// NormalForm has fields in ascending order, each singular field at most once, minimal varints and valid UTF-8.
	// It omits singular scalars outside a oneof that have the default value. Unknown fields come last, as sent.
	NormalForm form = iota
	// ComparisonForm also omits empty singular messages and all-zero IDs, which encoders add and drop freely,
	// and has one encoding of NaN. It defines exact copies.
	ComparisonForm
	// LabelForm also sorts the entries of maps by key and omits unknown fields. It defines the equality of tag values.
	LabelForm
)

// Normalize validates request and returns it in normal form, with all spans under scope_spans.
func Normalize(request []byte) ([]byte, error) {
	request = renameDeprecatedFields(request)
	if err := ValidateMessage(TracesDataMessage, request, 0); err != nil {
		return nil, err
	}
	return NormalForm.AppendMessage(make([]byte, 0, len(request)), TracesDataMessage, request), nil
}

// MessageIndex locates the fields of a message in any encoding.
type MessageIndex struct {
	// By field number, [first, end) spans all occurrences, and [LastValue, end) is the value of the last one.
	Extents [maxFieldNumber + 1]struct{ First, LastValue, End uint32 }
	// PresentFields has a bit for each known field, except for the replaced members of a oneof.
	PresentFields   uint32
	hasUnknownField bool
}

// IndexMessage fills an empty index. It checks the fields' wire types and sizes, but not their content.
func (x *MessageIndex) IndexMessage(message MessageType, data []byte) (isValid bool) {
	reader := FieldReader{Data: data}
	for offset := 0; reader.ReadField(); offset = reader.End {
		number := reader.Tag >> 3
		field := message.FindField(number)
		if field == nil {
			x.hasUnknownField = true
			continue
		}
		if protowire.Type(reader.Tag&7) != field.Kind.GetWireType() {
			return false
		}
		if message == AnyValueMessage {
			x.PresentFields &= 1 << number // Another member of the oneof is replaced, and the same one is merged.
		}
		extent := &x.Extents[number]
		if x.PresentFields&(1<<number) == 0 {
			x.PresentFields, extent.First = x.PresentFields|1<<number, uint32(offset)
		}
		if field.Message == KeyValueMessage {
			reader.End = skipShortFields(data, reader.End, byte(reader.Tag))
		}
		extent.LastValue, extent.End = uint32(reader.Start), uint32(reader.End)
	}
	return reader.ErrorCode == 0
}

// AppendMessage appends the fields of data, which is a valid message.
func (f form) AppendMessage(output []byte, message MessageType, data []byte) []byte {
	if f == LabelForm && message == KeyValueListMessage {
		return appendSortedEntries(output, data)
	}
	var fields MessageIndex
	fields.IndexMessage(message, data)
	for remaining := fields.PresentFields; remaining != 0; remaining &= remaining - 1 {
		number := bits.TrailingZeros32(remaining)
		field, extent := &Schema[message][number], fields.Extents[number]
		occurrences, tag := data[extent.First:extent.End], uint64(number)<<3|uint64(protowire.BytesType)
		switch {
		case field.IsRepeated:
			output = f.appendRepeatedField(output, tag, field, occurrences)
		case field.Kind == MessageKind:
			keepsDefault := message == AnyValueMessage || f == NormalForm
			output = f.appendField(output, number, field, MergeRecursively(field.Message, occurrences, tag), keepsDefault)
		default:
			output = f.appendField(output, number, field, data[extent.LastValue:extent.End], message == AnyValueMessage)
		}
	}
	if fields.hasUnknownField && f != LabelForm {
		output = appendUnknownFields(output, message, data)
	}
	return output
}

// appendRepeatedField appends each field of data that has tag.
func (f form) appendRepeatedField(output []byte, tag uint64, field *FieldSchema, data []byte) []byte {
	for reader := (FieldReader{Data: data}); ; {
		if field.Message == KeyValueMessage {
			output, reader.End = appendScalarAttributes(output, data, reader.End, byte(tag))
		}
		if !reader.FindField(tag) {
			return output
		}
		output = f.appendField(output, int(tag>>3), field, reader.GetValue(), true)
	}
}

// appendUnknownFields appends the fields of data that the schema lacks and a later one could define. That excludes
// groups and numbers out of range, on which some decoders fail.
func appendUnknownFields(output []byte, message MessageType, data []byte) []byte {
	for reader := (FieldReader{Data: data}); reader.ReadField(); {
		number, wireType := protowire.DecodeTag(reader.Tag)
		switch {
		case message.FindField(reader.Tag>>3) != nil || !number.IsValid() || wireType == protowire.StartGroupType:
		case wireType == protowire.BytesType:
			output = protowire.AppendBytes(protowire.AppendVarint(output, reader.Tag), reader.GetValue())
		default:
			output = append(protowire.AppendVarint(output, reader.Tag), reader.GetValue()...)
		}
	}
	return output
}

// appendSortedEntries appends the label form of a valid KeyValueList.
func appendSortedEntries(output, list []byte) []byte {
	// An entry can have 5 bytes, so slices would take ten times the size of list.
	type entry struct{ offset, keyStart, keyEnd uint32 }
	field, entryCount, keysSize := KeyValueListMessage.FindField(TagMapEntry>>3), 0, 0
	for reader := (FieldReader{Data: list}); reader.FindField(TagMapEntry); {
		// Entries without a key sort first.
		if key := FindLastValue(reader.GetValue(), TagKey); len(key) == 0 {
			output = LabelForm.appendField(output, TagMapEntry>>3, field, reader.GetValue(), true)
		} else {
			entryCount, keysSize = entryCount+1, keysSize+len(key)
		}
	}
	entries, keys := make([]entry, 0, entryCount), make([]byte, 0, keysSize)
	for reader, offset := (FieldReader{Data: list}), 0; reader.FindField(TagMapEntry); offset = reader.End {
		if key := RepairUTF8(FindLastValue(reader.GetValue(), TagKey)); len(key) > 0 {
			entries = append(entries, entry{uint32(offset), uint32(len(keys)), uint32(len(keys) + len(key))})
			keys = append(keys, key...)
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(bytes.Compare(keys[a.keyStart:a.keyEnd], keys[b.keyStart:b.keyEnd]), cmp.Compare(a.offset, b.offset))
	})
	output = slices.Grow(output, len(list))
	for _, entry := range entries {
		reader := FieldReader{Data: list, End: int(entry.offset)}
		reader.FindField(TagMapEntry)
		output = LabelForm.appendField(output, TagMapEntry>>3, field, reader.GetValue(), true)
	}
	return output
}

// appendField appends one field, unless it has the default value and keepsDefault is false.
func (f form) appendField(output []byte, number int, field *FieldSchema, value []byte, keepsDefault bool) []byte {
	originalSize := len(output)
	output = AppendTag(output, number, field.Kind)
	isDefault := len(value) == 0
	switch field.Kind {
	case MessageKind:
		var start int
		output, start = BeginValue(output)
		output = f.AppendMessage(output, field.Message, value)
		isDefault = len(output) == start
		output = EndValue(output, start)
	case StringKind:
		output = protowire.AppendBytes(output, RepairUTF8(value))
	case IDKind:
		isDefault = isDefault || f != NormalForm && len(bytes.TrimLeft(value, "\x00")) == 0
		output = protowire.AppendBytes(output, value)
	case BytesKind:
		output = protowire.AppendBytes(output, value)
	default:
		decoded := DecodeNumber(field.Kind, value)
		if f != NormalForm && field.Kind == DoubleKind && math.IsNaN(math.Float64frombits(decoded)) {
			decoded = quietNaN
		}
		isDefault = decoded == 0
		output = AppendNumber(output, field.Kind, decoded)
	}
	if isDefault && !keepsDefault {
		return output[:originalSize]
	}
	return output
}

// IsNormalScalar reports whether all forms leave value, an AnyValue that findScalarValue recognized, unchanged.
func IsNormalScalar(value []byte) bool {
	switch value[0] {
	case TagStringValue:
		return isValidUTF8(value[2:])
	case TagBoolValue:
		return value[1] <= 1
	case TagIntValue:
		return len(value) == 2 || value[len(value)-1] != 0
	}
	return !math.IsNaN(math.Float64frombits(DecodeNumber(DoubleKind, value[1:])))
}

// RepairUTF8 replaces each invalid byte of text with U+FFFD. It returns text itself if that is valid.
func RepairUTF8(text []byte) []byte {
	if isValidUTF8(text) {
		return text
	}
	return bytes.Map(func(character rune) rune { return character }, text)
}
