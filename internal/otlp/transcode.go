package otlp

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// ByteOrderMark is the optional prefix of UTF-8 text.
	ByteOrderMark = "\xef\xbb\xbf"

	// maxDecimalSize and decimalPrecision bound the work for an integer written with a fraction or an exponent.
	maxDecimalSize   = 48
	decimalPrecision = 256
)

type transcoder struct {
	decoder *jsontext.Decoder
	output  []byte
	// textBuffer holds the last string that had escape sequences.
	textBuffer []byte
}

// TranscodeJSON appends the protobuf encoding of an OTLP/JSON request to output. Like the OpenTelemetry Collector,
// it also accepts snake_case keys and enum names. An ID that is not hex becomes an ID of the wrong length, so that
// Scan rejects its span alone. Errors may quote the input.
func TranscodeJSON(output, document []byte) ([]byte, error) {
	if document = bytes.TrimPrefix(document, []byte(ByteOrderMark)); len(bytes.TrimSpace(document)) == 0 {
		return output, nil
	}
	// The decoder reads a bytes.Buffer in place.
	decoder := jsontext.NewDecoder(bytes.NewBuffer(document),
		jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	transcoder := transcoder{decoder: decoder, output: output}
	if err := transcoder.transcodeMessage(tracesDataMessage, 0); err != nil {
		return nil, fmt.Errorf("invalid OTLP/JSON: %w", err)
	}
	end := decoder.InputOffset()
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("invalid OTLP/JSON: unexpected data after the request, which ends at offset %d", end)
	}
	return transcoder.output, nil
}

func (t *transcoder) transcodeMessage(message messageType, depth int) error {
	if message.isCollection() {
		if depth++; depth > MaxNesting {
			return ErrTooDeep
		}
	}
	if err := t.readDelimiter('{', "an object"); err != nil {
		return err
	}
	for t.decoder.PeekKind() != '}' {
		key, _, err := t.readText()
		if err != nil {
			return err
		}
		number := message.findJSONField(key)
		switch field := &schema[message][number]; {
		case number == 0 || t.decoder.PeekKind() == 'n':
			err = t.decoder.SkipValue()
		case field.isRepeated:
			err = t.transcodeRepeatedField(number, field, depth)
		default:
			err = t.transcodeField(number, field, depth)
		}
		if err != nil {
			return err
		}
	}
	_, err := t.decoder.ReadToken()
	return err
}

func (t *transcoder) transcodeRepeatedField(number int, field *fieldSchema, depth int) error {
	if err := t.readDelimiter('[', "an array"); err != nil {
		return err
	}
	for t.decoder.PeekKind() != ']' {
		if err := t.transcodeField(number, field, depth); err != nil {
			return err
		}
	}
	_, err := t.decoder.ReadToken()
	return err
}

func (t *transcoder) transcodeField(number int, field *fieldSchema, depth int) error {
	t.output = appendTag(t.output, number, field.kind)
	if field.kind == messageKind {
		var start int
		t.output, start = beginValue(t.output)
		err := t.transcodeMessage(field.message, depth)
		t.output = endValue(t.output, start)
		return err
	}
	text, isString, err := t.readText()
	if err != nil {
		return err
	}
	var isValid bool
	if field.kind.getWireType() != protowire.BytesType {
		var value uint64
		value, isValid = parseNumber(field, text)
		t.output = appendNumber(t.output, field.kind, value)
	} else if isString {
		t.output, isValid = appendDecodedText(t.output, field.kind, text)
	}
	if !isValid {
		return fmt.Errorf("%.200q: %.40q is not a valid %s", t.decoder.StackPointer(), text, field.name)
	}
	return nil
}

func (t *transcoder) readDelimiter(kind jsontext.Kind, expected string) error {
	token, err := t.decoder.ReadToken()
	if err == nil && token.Kind() != kind {
		return fmt.Errorf("%.200q: expected %s, found %s", t.decoder.StackPointer(), expected, token.Kind())
	}
	return err
}

// readText reads a value. It returns a string's content, or the source text of any other value.
func (t *transcoder) readText() (text []byte, isString bool, err error) {
	value, err := t.decoder.ReadValue()
	if err != nil || value[0] != '"' {
		return value, false, err
	}
	if bytes.IndexByte(value, '\\') < 0 {
		return value[1 : len(value)-1], true, nil
	}
	// The syntax is valid, so an error only reports that invalid UTF-8 was replaced with U+FFFD.
	t.textBuffer, _ = jsontext.AppendUnquote(t.textBuffer[:0], value)
	return t.textBuffer, true, nil
}

// findJSONField returns the number of the field with a lowerCamelCase or snake_case key, or zero.
func (m messageType) findJSONField(key []byte) int {
	fields := schema[m]
	for number := range fields {
		if fields[number].name == string(key) {
			return number
		}
	}
	for number := range fields {
		if matchesSnakeCase(key, fields[number].name) {
			return number
		}
	}
	return 0
}

func matchesSnakeCase(key []byte, camelCaseName string) bool {
	for _, letter := range []byte(camelCaseName) {
		switch {
		case letter >= 'a' && len(key) >= 1 && key[0] == letter:
			key = key[1:]
		case letter < 'a' && len(key) >= 2 && key[0] == '_' && key[1] == letter-'A'+'a':
			key = key[2:]
		default:
			return false
		}
	}
	return len(key) == 0
}

// appendDecodedText appends the length-prefixed value of a string, bytes or ID field.
func appendDecodedText(output []byte, kind fieldKind, text []byte) (extended []byte, isValid bool) {
	if kind == stringKind {
		return protowire.AppendBytes(output, text), true
	}
	output, start := beginValue(output)
	if kind == idKind {
		decoded, err := hex.AppendDecode(output, text)
		if err != nil {
			return endValue(append(output, 0), start), true
		}
		return endValue(decoded, start), true
	}
	// Protobuf's JSON mapping allows both base64 alphabets, with or without padding.
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	output, err := encoding.AppendDecode(output, bytes.TrimRight(text, "="))
	return endValue(output, start), err == nil
}

// parseNumber converts the text of a numeric field to the representation of decodeNumber.
func parseNumber(field *fieldSchema, text []byte) (number uint64, isValid bool) {
	switch field.kind {
	case boolKind:
		if string(text) == "true" {
			return 1, true
		}
		return 0, string(text) == "false"
	case doubleKind:
		value, err := strconv.ParseFloat(string(text), 64)
		return math.Float64bits(value), err == nil
	case int64Kind:
		return parseInteger(text, true, 64)
	case fixed64Kind:
		return parseInteger(text, false, 64)
	case uint32Kind, fixed32Kind:
		return parseInteger(text, false, 32)
	case enumKind:
		values := tracepb.Span_SpanKind_value
		if field == statusMessage.findField(tagStatusCode>>3) {
			values = tracepb.Status_StatusCode_value
		}
		if value, isName := values[string(text)]; isName {
			return uint64(value), true
		}
	}
	return parseInteger(text, true, 32)
}

// parseInteger also accepts a fraction or an exponent if the value is integral, as protobuf's JSON mapping requires.
func parseInteger(text []byte, isSigned bool, bitSize int) (number uint64, isValid bool) {
	if number, isValid = parseDigits(string(text), isSigned, bitSize); isValid || len(text) > maxDecimalSize {
		return number, isValid
	}
	decimal, _, err := big.ParseFloat(string(text), 10, decimalPrecision, big.ToNearestEven)
	if err != nil || !decimal.IsInt() || decimal.MantExp(nil) > bitSize {
		return 0, false
	}
	return parseDigits(decimal.Text('f', 0), isSigned, bitSize)
}

func parseDigits(digits string, isSigned bool, bitSize int) (number uint64, isValid bool) {
	if isSigned {
		value, err := strconv.ParseInt(digits, 10, bitSize)
		return uint64(value), err == nil
	}
	number, err := strconv.ParseUint(digits, 10, bitSize)
	return number, err == nil
}
