package otlp

import (
	"encoding/base64"
	"encoding/hex"
	"math"
	"strconv"
)

// AppendJSON appends the OTLP/JSON encoding of data, a TracesData in normal form.
func AppendJSON(output, data []byte) ([]byte, error) {
	output, err := AppendResourceSpansJSON(append(output, `{"resourceSpans":[`...), data)
	return append(output, "]}"...), err
}

// AppendResourceSpansJSON is like AppendJSON, but appends only the comma-separated elements of the resourceSpans
// array, so that a caller can stream many traces as one TracesData.
func AppendResourceSpansJSON(output, data []byte) ([]byte, error) {
	if err := validateMessage(tracesDataMessage, data, 0); err != nil {
		return output, err
	}
	reader := fieldReader{data: data}
	for separator := ""; reader.findField(tagResourceSpans); separator = "," {
		output = appendJSONObject(append(output, separator...), resourceSpansMessage, reader.getValue())
	}
	return output, nil
}

// appendJSONObject requires a valid message in which the occurrences of each field are adjacent.
func appendJSONObject(output []byte, message messageType, data []byte) []byte {
	output = append(output, '{')
	var previous *fieldSchema
	for reader := (fieldReader{data: data}); reader.readField(); {
		field := message.findField(reader.tag >> 3)
		if field == nil {
			continue
		}
		if field == previous && field.isRepeated {
			output[len(output)-1] = ',' // replaces the closing bracket
		} else {
			if previous != nil {
				output = append(output, ',')
			}
			output = append(append(append(output, '"'), field.name...), '"', ':')
			if field.isRepeated {
				output = append(output, '[')
			}
		}
		output = appendJSONValue(output, field, reader.getValue())
		if field.isRepeated {
			output = append(output, ']')
		}
		previous = field
	}
	return append(output, '}')
}

func appendJSONValue(output []byte, field *fieldSchema, value []byte) []byte {
	switch field.kind {
	case messageKind:
		return appendJSONObject(output, field.message, value)
	case stringKind:
		return appendJSONString(output, value)
	case bytesKind:
		return append(base64.StdEncoding.AppendEncode(append(output, '"'), value), '"')
	case idKind:
		return append(hex.AppendEncode(append(output, '"'), value), '"')
	}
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

func appendJSONString(output, text []byte) []byte {
	output, text = append(output, '"'), repairUTF8(text)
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
	return append(append(output, text[start:]...), '"')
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
	return appendJSONObject(output, anyValueMessage, value)
}
