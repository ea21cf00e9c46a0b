package otlp

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/bits"
	"strconv"
	"unicode/utf8"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
)

// AppendJSON appends the OTLP/JSON encoding of the normal form of data, a TracesData that a scan has accepted.
func AppendJSON(output, data []byte) ([]byte, error) { return Flusher(nil).AppendJSON(output, data) }

// AppendJSON is the function AppendJSON with a bounded buffer.
func (f Flusher) AppendJSON(output, data []byte) ([]byte, error) {
	output, err := f.AppendResourceSpansJSON(append(output, `{"resourceSpans":[`...), data)
	return append(output, "]}"...), err
}

// AppendResourceSpansJSON is like AppendJSON, but appends only the comma-separated elements of the resourceSpans
// array, so that a caller can stream many traces as one TracesData.
func (f Flusher) AppendResourceSpansJSON(output, data []byte) ([]byte, error) {
	return renderer{Flusher: f}.appendResourceSpans(output, data)
}

// AppendResourceSpansProtoJSON is AppendResourceSpansJSON in the JSON mapping of protobuf. Unlike in OTLP/JSON,
// IDs are base64, and enumerations have names.
func (f Flusher) AppendResourceSpansProtoJSON(output, data []byte) ([]byte, error) {
	return renderer{Flusher: f, usesProtoJSON: true}.appendResourceSpans(output, data)
}

type renderer struct {
	Flusher
	usesProtoJSON bool
}

// enumNames is constant. Its keys are the names of fields.
var enumNames = map[string]map[int32]string{"kind": tracepb.Span_SpanKind_name, "code": tracepb.Status_StatusCode_name}

func (f renderer) appendResourceSpans(output, data []byte) ([]byte, error) {
	reader, isValid := fieldReader{data: data}, true
	for separator := ""; isValid && reader.findField(tagResourceSpans); separator = "," {
		output, isValid = f.appendJSONObject(append(output, separator...), resourceSpansMessage, reader.getValue())
	}
	if !isValid {
		return output, errMalformedTrace
	}
	return output, reader.getError()
}

func (f renderer) appendJSONObject(output []byte, message messageType, data []byte) (extended []byte, isValid bool) {
	var fields messageIndex
	isValid, separator := fields.indexMessage(message, data), byte('{')
	for remaining := fields.presentFields; remaining != 0 && isValid; remaining &= remaining - 1 {
		number := bits.TrailingZeros32(remaining)
		field, extent := &schema[message][number], &fields.extents[number]
		isScalar, value := field.kind != messageKind && !field.isRepeated, data[extent.lastValue:extent.end]
		if isScalar && message != anyValueMessage && isDefaultScalar(field.kind, value) {
			continue
		}
		output, separator = append(append(append(output, separator, '"'), field.name...), '"', ':'), ','
		switch occurrences, tag := data[extent.first:extent.end], uint64(number)<<3|uint64(protowire.BytesType); {
		case isScalar:
			output = f.appendJSONScalar(output, field, value)
		case field.isRepeated:
			output, isValid = f.appendJSONArray(output, field, tag, occurrences)
		default:
			output, isValid = f.appendJSONObject(output, field.message, mergeRecursively(field.message, occurrences, tag))
		}
	}
	if separator == '{' {
		output = append(output, '{')
	}
	return append(output, '}'), isValid
}

func isDefaultScalar(kind fieldKind, value []byte) bool {
	return len(value) == 0 || kind.getWireType() != protowire.BytesType && decodeNumber(kind, value) == 0
}

// appendJSONArray appends the fields of data that have tag, of which there is at least one.
func (f renderer) appendJSONArray(
	output []byte, field *fieldSchema, tag uint64, data []byte,
) (extended []byte, isValid bool) {
	isValid = true
	for reader, separator := (fieldReader{data: data}), byte('['); isValid && reader.findField(tag); separator = ',' {
		switch output = append(f.FlushIfLarge(output), separator); {
		case field.kind != messageKind:
			output = f.appendJSONScalar(output, field, reader.getValue())
		case field.message == keyValueMessage:
			output, isValid = f.appendJSONAttribute(output, reader.getValue())
		default:
			output, isValid = f.appendJSONObject(output, field.message, reader.getValue())
		}
	}
	return append(output, ']'), isValid
}

// appendJSONAttribute is appendJSONObject for a KeyValue. Those with a key and one scalar need no index.
func (f renderer) appendJSONAttribute(output, attribute []byte) (extended []byte, isValid bool) {
	key, value := splitScalarAttribute(attribute)
	if len(key) == 0 {
		return f.appendJSONObject(output, keyValueMessage, attribute)
	}
	if output = f.appendJSONString(append(output, `{"key":`...), key); value[0] == tagStringValue {
		return append(f.appendJSONString(append(output, `,"value":{"stringValue":`...), value[2:]), "}}"...), true
	}
	field := &schema[anyValueMessage][value[0]>>3]
	output = append(append(append(output, `,"value":{"`...), field.name...), '"', ':')
	return append(f.appendJSONScalar(output, field, value[1:]), "}}"...), true
}

func (f renderer) appendJSONScalar(output []byte, field *fieldSchema, value []byte) []byte {
	switch field.kind {
	case stringKind:
		return f.appendJSONString(output, value)
	case bytesKind:
		return append(f.AppendBase64(append(output, '"'), value), '"')
	case idKind:
		if f.usesProtoJSON {
			return append(f.AppendBase64(append(output, '"'), value), '"')
		}
		return append(hex.AppendEncode(append(output, '"'), value), '"')
	case enumKind:
		if !f.usesProtoJSON {
			break
		}
		if name, hasName := enumNames[field.name][int32(decodeNumber(enumKind, value))]; hasName {
			return strconv.AppendQuote(output, name)
		}
	}
	return appendJSONNumber(output, field, value)
}

func appendJSONNumber(output []byte, field *fieldSchema, value []byte) []byte {
	switch number := decodeNumber(field.kind, value); field.kind {
	case boolKind:
		return strconv.AppendBool(output, number != 0)
	case int64Kind:
		return append(strconv.AppendInt(append(output, '"'), int64(number), 10), '"')
	case fixed64Kind:
		return append(strconv.AppendUint(append(output, '"'), number, 10), '"')
	case doubleKind:
		return appendJSONDouble(output, math.Float64frombits(number))
	default:
		return strconv.AppendInt(output, int64(number), 10)
	}
}

func appendJSONDouble(output []byte, number float64) []byte {
	switch {
	case math.IsNaN(number):
		return append(output, `"NaN"`...)
	case math.IsInf(number, 1):
		return append(output, `"Infinity"`...)
	case math.IsInf(number, -1):
		return append(output, `"-Infinity"`...)
	}
	return strconv.AppendFloat(output, number, 'g', -1, 64)
}

// isPlainText reports whether text is ASCII that JSON does not escape. It tests eight bytes at a time.
func isPlainText(text []byte) bool {
	if len(text) < 8 {
		for _, character := range text {
			if character < ' ' || character == '"' || character == '\\' || character >= utf8.RuneSelf {
				return false
			}
		}
		return true
	}
	special := markSpecialBytes(binary.LittleEndian.Uint64(text[len(text)-8:]))
	for ; len(text) > 8; text = text[8:] {
		special |= markSpecialBytes(binary.LittleEndian.Uint64(text))
	}
	return special == 0
}

// markSpecialBytes returns the high bit of each quote, backslash, control character and non-ASCII byte of word.
// The borrow from one of the first three kinds can also mark the bytes above it.
func markSpecialBytes(word uint64) uint64 {
	const ones = 0x0101010101010101
	return (word | (word - ones*' ') | ((word ^ ones*'"') - ones) | ((word ^ ones*'\\') - ones)) & (ones * 0x80)
}

func (f renderer) appendJSONString(output, text []byte) []byte {
	if len(text) <= chunkSize && isPlainText(text) {
		return append(append(append(output, '"'), text...), '"')
	}
	return append(f.AppendEscaped(append(output, '"'), text), '"')
}

func appendEscaped(output, text []byte) []byte {
	if isPlainText(text) {
		return append(output, text...)
	}
	text = repairUTF8(text)
	start := 0
	for index, character := range text {
		switch {
		case character == '"' || character == '\\':
			output = append(append(output, text[start:index]...), '\\', character)
			start = index + 1
		case character < ' ':
			output = append(append(output, text[start:index]...), `\u00`...)
			output = hex.AppendEncode(output, text[index:index+1])
			start = index + 1
		}
	}
	return append(output, text[start:]...)
}

// appendValueText appends an AnyValue in label form as display text: a string, number or boolean as itself,
// and any other value as OTLP/JSON.
func appendValueText(output, value []byte) []byte {
	reader := fieldReader{data: value}
	if !reader.readField() {
		return output
	}
	switch scalar := reader.getValue(); reader.tag {
	case tagStringValue:
		return append(output, scalar...)
	case tagBoolValue:
		return strconv.AppendBool(output, decodeNumber(boolKind, scalar) != 0)
	case tagIntValue:
		return strconv.AppendInt(output, int64(decodeNumber(int64Kind, scalar)), 10)
	case tagDoubleValue:
		return strconv.AppendFloat(output, math.Float64frombits(decodeNumber(doubleKind, scalar)), 'g', -1, 64)
	}
	output, _ = renderer{}.appendJSONObject(output, anyValueMessage, value)
	return output
}
