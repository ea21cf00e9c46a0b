package otlpjson

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/bits"
	"strconv"
	"unicode/utf8"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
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
	reader, isValid := wire.FieldReader{Data: data}, true
	for separator := ""; isValid && reader.FindField(wire.TagResourceSpans); separator = "," {
		output, isValid = f.appendJSONObject(append(output, separator...), wire.ResourceSpansMessage, reader.GetValue())
	}
	if !isValid {
		return output, wire.ErrMalformedTrace
	}
	return output, reader.GetError()
}

func (f renderer) appendJSONObject(
	output []byte, message wire.MessageType, data []byte,
) (extended []byte, isValid bool) {
	var fields wire.MessageIndex
	isValid, separator := fields.IndexMessage(message, data), byte('{')
	for remaining := fields.PresentFields; remaining != 0 && isValid; remaining &= remaining - 1 {
		number := bits.TrailingZeros32(remaining)
		field, extent := &wire.Schema[message][number], &fields.Extents[number]
		isScalar, value := field.Kind != wire.MessageKind && !field.IsRepeated, data[extent.LastValue:extent.End]
		if isScalar && message != wire.AnyValueMessage && isDefaultScalar(field.Kind, value) {
			continue
		}
		output, separator = append(append(append(output, separator, '"'), field.Name...), '"', ':'), ','
		switch occurrences, tag := data[extent.First:extent.End], uint64(number)<<3|uint64(protowire.BytesType); {
		case isScalar:
			output = f.appendJSONScalar(output, field, value)
		case field.IsRepeated:
			output, isValid = f.appendJSONArray(output, field, tag, occurrences)
		default:
			output, isValid = f.appendJSONObject(output, field.Message, wire.MergeRecursively(field.Message, occurrences, tag))
		}
	}
	if separator == '{' {
		output = append(output, '{')
	}
	return append(output, '}'), isValid
}

func isDefaultScalar(kind wire.FieldKind, value []byte) bool {
	return len(value) == 0 || kind.GetWireType() != protowire.BytesType && wire.DecodeNumber(kind, value) == 0
}

// appendJSONArray appends the fields of data that have tag, of which there is at least one.
func (f renderer) appendJSONArray(
	output []byte, field *wire.FieldSchema, tag uint64, data []byte,
) (extended []byte, isValid bool) {
	isValid = true
	for reader, separator := (wire.FieldReader{Data: data}), byte('['); isValid && reader.FindField(tag); separator = ',' {
		switch output = append(f.FlushIfLarge(output), separator); {
		case field.Kind != wire.MessageKind:
			output = f.appendJSONScalar(output, field, reader.GetValue())
		case field.Message == wire.KeyValueMessage:
			output, isValid = f.appendJSONAttribute(output, reader.GetValue())
		default:
			output, isValid = f.appendJSONObject(output, field.Message, reader.GetValue())
		}
	}
	return append(output, ']'), isValid
}

// appendJSONAttribute is appendJSONObject for a KeyValue. Those with a key and one scalar need no index.
func (f renderer) appendJSONAttribute(output, attribute []byte) (extended []byte, isValid bool) {
	key, value := wire.SplitScalarAttribute(attribute)
	if len(key) == 0 {
		return f.appendJSONObject(output, wire.KeyValueMessage, attribute)
	}
	if output = f.appendJSONString(append(output, `{"key":`...), key); value[0] == wire.TagStringValue {
		return append(f.appendJSONString(append(output, `,"value":{"stringValue":`...), value[2:]), "}}"...), true
	}
	field := &wire.Schema[wire.AnyValueMessage][value[0]>>3]
	output = append(append(append(output, `,"value":{"`...), field.Name...), '"', ':')
	return append(f.appendJSONScalar(output, field, value[1:]), "}}"...), true
}

func (f renderer) appendJSONScalar(output []byte, field *wire.FieldSchema, value []byte) []byte {
	switch field.Kind {
	case wire.StringKind:
		return f.appendJSONString(output, value)
	case wire.BytesKind:
		return append(f.AppendBase64(append(output, '"'), value), '"')
	case wire.IDKind:
		if f.usesProtoJSON {
			return append(f.AppendBase64(append(output, '"'), value), '"')
		}
		return append(hex.AppendEncode(append(output, '"'), value), '"')
	case wire.EnumKind:
		if !f.usesProtoJSON {
			break
		}
		if name, hasName := enumNames[field.Name][int32(wire.DecodeNumber(wire.EnumKind, value))]; hasName {
			return strconv.AppendQuote(output, name)
		}
	}
	return appendJSONNumber(output, field, value)
}

func appendJSONNumber(output []byte, field *wire.FieldSchema, value []byte) []byte {
	switch number := wire.DecodeNumber(field.Kind, value); field.Kind {
	case wire.BoolKind:
		return strconv.AppendBool(output, number != 0)
	case wire.Int64Kind:
		return append(strconv.AppendInt(append(output, '"'), int64(number), 10), '"')
	case wire.Fixed64Kind:
		return append(strconv.AppendUint(append(output, '"'), number, 10), '"')
	case wire.DoubleKind:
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
	text = wire.RepairUTF8(text)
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

// AppendValueText appends an AnyValue in label form as display text: a string, number or boolean as itself,
// and any other value as OTLP/JSON.
func AppendValueText(output, value []byte) []byte {
	reader := wire.FieldReader{Data: value}
	if !reader.ReadField() {
		return output
	}
	switch scalar := reader.GetValue(); reader.Tag {
	case wire.TagStringValue:
		return append(output, scalar...)
	case wire.TagBoolValue:
		return strconv.AppendBool(output, wire.DecodeNumber(wire.BoolKind, scalar) != 0)
	case wire.TagIntValue:
		return strconv.AppendInt(output, int64(wire.DecodeNumber(wire.Int64Kind, scalar)), 10)
	case wire.TagDoubleValue:
		return strconv.AppendFloat(output, math.Float64frombits(wire.DecodeNumber(wire.DoubleKind, scalar)), 'g', -1, 64)
	}
	output, _ = renderer{}.appendJSONObject(output, wire.AnyValueMessage, value)
	return output
}
