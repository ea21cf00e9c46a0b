package otlp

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
	// normalForm has fields in ascending order, each singular field at most once, minimal varints and valid UTF-8.
	// It omits singular scalars outside a oneof that have the default value. Unknown fields come last, as sent.
	normalForm form = iota
	// comparisonForm also omits empty singular messages and all-zero IDs, which encoders add and drop freely,
	// and has one encoding of NaN. It defines exact copies.
	comparisonForm
	// labelForm also sorts the entries of maps by key and omits unknown fields. It defines the equality of tag values.
	labelForm
)

// Normalize validates request and returns it in normal form, with all spans under scope_spans.
func Normalize(request []byte) ([]byte, error) {
	request = renameDeprecatedFields(request)
	if err := validateMessage(tracesDataMessage, request, 0); err != nil {
		return nil, err
	}
	return normalForm.appendMessage(make([]byte, 0, len(request)), tracesDataMessage, request), nil
}

// messageIndex locates the fields of a message in any encoding.
type messageIndex struct {
	// By field number, [first, end) spans all occurrences, and [lastValue, end) is the value of the last one.
	extents [maxFieldNumber + 1]struct{ first, lastValue, end uint32 }
	// presentFields has a bit for each known field, except for the replaced members of a oneof.
	presentFields   uint32
	hasUnknownField bool
}

// indexMessage fills an empty index. It checks the fields' wire types and sizes, but not their content.
func (x *messageIndex) indexMessage(message messageType, data []byte) (isValid bool) {
	reader := fieldReader{data: data}
	for offset := 0; reader.readField(); offset = reader.end {
		number := reader.tag >> 3
		field := message.findField(number)
		if field == nil {
			x.hasUnknownField = true
			continue
		}
		if protowire.Type(reader.tag&7) != field.kind.getWireType() {
			return false
		}
		if message == anyValueMessage {
			x.presentFields &= 1 << number // Another member of the oneof is replaced, and the same one is merged.
		}
		extent := &x.extents[number]
		if x.presentFields&(1<<number) == 0 {
			x.presentFields, extent.first = x.presentFields|1<<number, uint32(offset)
		}
		if field.message == keyValueMessage {
			reader.end = skipShortFields(data, reader.end, byte(reader.tag))
		}
		extent.lastValue, extent.end = uint32(reader.start), uint32(reader.end)
	}
	return reader.errorCode == 0
}

// appendMessage appends the fields of data, which is a valid message.
func (f form) appendMessage(output []byte, message messageType, data []byte) []byte {
	if f == labelForm && message == keyValueListMessage {
		return appendSortedEntries(output, data)
	}
	var fields messageIndex
	fields.indexMessage(message, data)
	for remaining := fields.presentFields; remaining != 0; remaining &= remaining - 1 {
		number := bits.TrailingZeros32(remaining)
		field, extent := &schema[message][number], fields.extents[number]
		occurrences, tag := data[extent.first:extent.end], uint64(number)<<3|uint64(protowire.BytesType)
		switch {
		case field.isRepeated:
			output = f.appendRepeatedField(output, tag, field, occurrences)
		case field.kind == messageKind:
			keepsDefault := message == anyValueMessage || f == normalForm
			output = f.appendField(output, number, field, mergeRecursively(field.message, occurrences, tag), keepsDefault)
		default:
			output = f.appendField(output, number, field, data[extent.lastValue:extent.end], message == anyValueMessage)
		}
	}
	if fields.hasUnknownField && f != labelForm {
		output = appendUnknownFields(output, message, data)
	}
	return output
}

// appendRepeatedField appends each field of data that has tag.
func (f form) appendRepeatedField(output []byte, tag uint64, field *fieldSchema, data []byte) []byte {
	for reader := (fieldReader{data: data}); ; {
		if field.message == keyValueMessage {
			output, reader.end = appendScalarAttributes(output, data, reader.end, byte(tag))
		}
		if !reader.findField(tag) {
			return output
		}
		output = f.appendField(output, int(tag>>3), field, reader.getValue(), true)
	}
}

// appendUnknownFields appends the fields of data that the schema lacks and a later one could define. That excludes
// groups and numbers out of range, on which some decoders fail.
func appendUnknownFields(output []byte, message messageType, data []byte) []byte {
	for reader := (fieldReader{data: data}); reader.readField(); {
		number, wireType := protowire.DecodeTag(reader.tag)
		switch {
		case message.findField(reader.tag>>3) != nil || !number.IsValid() || wireType == protowire.StartGroupType:
		case wireType == protowire.BytesType:
			output = protowire.AppendBytes(protowire.AppendVarint(output, reader.tag), reader.getValue())
		default:
			output = append(protowire.AppendVarint(output, reader.tag), reader.getValue()...)
		}
	}
	return output
}

// appendSortedEntries appends the label form of a valid KeyValueList.
func appendSortedEntries(output, list []byte) []byte {
	// An entry can have 5 bytes, so slices would take ten times the size of list.
	type entry struct{ offset, keyStart, keyEnd uint32 }
	field, entryCount, keysSize := keyValueListMessage.findField(tagMapEntry>>3), 0, 0
	for reader := (fieldReader{data: list}); reader.findField(tagMapEntry); {
		// Entries without a key sort first.
		if key := findLastValue(reader.getValue(), tagKey); len(key) == 0 {
			output = labelForm.appendField(output, tagMapEntry>>3, field, reader.getValue(), true)
		} else {
			entryCount, keysSize = entryCount+1, keysSize+len(key)
		}
	}
	entries, keys := make([]entry, 0, entryCount), make([]byte, 0, keysSize)
	for reader, offset := (fieldReader{data: list}), 0; reader.findField(tagMapEntry); offset = reader.end {
		if key := repairUTF8(findLastValue(reader.getValue(), tagKey)); len(key) > 0 {
			entries = append(entries, entry{uint32(offset), uint32(len(keys)), uint32(len(keys) + len(key))})
			keys = append(keys, key...)
		}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(bytes.Compare(keys[a.keyStart:a.keyEnd], keys[b.keyStart:b.keyEnd]), cmp.Compare(a.offset, b.offset))
	})
	output = slices.Grow(output, len(list))
	for _, entry := range entries {
		reader := fieldReader{data: list, end: int(entry.offset)}
		reader.findField(tagMapEntry)
		output = labelForm.appendField(output, tagMapEntry>>3, field, reader.getValue(), true)
	}
	return output
}

// appendField appends one field, unless it has the default value and keepsDefault is false.
func (f form) appendField(output []byte, number int, field *fieldSchema, value []byte, keepsDefault bool) []byte {
	originalSize := len(output)
	output = appendTag(output, number, field.kind)
	isDefault := len(value) == 0
	switch field.kind {
	case messageKind:
		var start int
		output, start = beginValue(output)
		output = f.appendMessage(output, field.message, value)
		isDefault = len(output) == start
		output = endValue(output, start)
	case stringKind:
		output = protowire.AppendBytes(output, repairUTF8(value))
	case idKind:
		isDefault = isDefault || f != normalForm && len(bytes.TrimLeft(value, "\x00")) == 0
		output = protowire.AppendBytes(output, value)
	case bytesKind:
		output = protowire.AppendBytes(output, value)
	default:
		decoded := decodeNumber(field.kind, value)
		if f != normalForm && field.kind == doubleKind && math.IsNaN(math.Float64frombits(decoded)) {
			decoded = quietNaN
		}
		isDefault = decoded == 0
		output = appendNumber(output, field.kind, decoded)
	}
	if isDefault && !keepsDefault {
		return output[:originalSize]
	}
	return output
}

// isNormalScalar reports whether all forms leave value, an AnyValue that findScalarValue recognized, unchanged.
func isNormalScalar(value []byte) bool {
	switch value[0] {
	case tagStringValue:
		return isValidUTF8(value[2:])
	case tagBoolValue:
		return value[1] <= 1
	case tagIntValue:
		return len(value) == 2 || value[len(value)-1] != 0
	}
	return !math.IsNaN(math.Float64frombits(decodeNumber(doubleKind, value[1:])))
}

// repairUTF8 replaces each invalid byte of text with U+FFFD. It returns text itself if that is valid.
func repairUTF8(text []byte) []byte {
	if isValidUTF8(text) {
		return text
	}
	return bytes.Map(func(character rune) rune { return character }, text)
}
