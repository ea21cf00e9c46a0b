package otlpjson

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"strconv"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
)

const (
	// ByteOrderMark is the optional prefix of UTF-8 text.
	ByteOrderMark = "\xef\xbb\xbf"

	// maxDecimalSize and decimalPrecision bound the work for an integer written with a fraction or an exponent.
	maxDecimalSize   = 48
	decimalPrecision = 256
	// maxPlainDigitCount is the length up to which digits fit in an int64.
	maxPlainDigitCount = 18
	// maxFieldCount exceeds each field number of wire.Schema.
	maxFieldCount = 32
)

type transcoder struct {
	jsonReader
	invalidValues
	output []byte
	// warningEnd is an offset in output at or before the end of the note about an ignored key, or zero without one. Scan
	// reports only the first, and each is ten times the size of the smallest container that causes it.
	warningEnd int
	// misplacedKey is the first key for which isMisplacedKey is true, or "".
	misplacedKey string
	// successors is indexed like wire.Schema, and has the number of the field that has last followed each field. The
	// field zero stands for the start of the message too.
	successors [len(wire.Schema)][maxFieldCount]uint8
}

// TranscodeJSON appends the protobuf encoding of an OTLP/JSON request to output. Like the OpenTelemetry Collector,
// it also accepts snake_case keys and enum names. A number or a boolean in a string field becomes its text, and an
// intValue that is no 64-bit integer becomes a doubleValue. Any other invalid value makes Scan reject the spans that
// it belongs to, and no others. Errors may quote the input.
func TranscodeJSON(output, document []byte) ([]byte, error) {
	if document = bytes.TrimPrefix(document, []byte(ByteOrderMark)); len(bytes.TrimSpace(document)) == 0 {
		return output, nil
	}
	transcoder := transcoder{jsonReader: jsonReader{input: document}, output: output}
	err := transcoder.transcodeMessage(wire.TracesDataMessage, 0)
	if transcoder.peekByte(); err == nil && transcoder.offset < len(document) {
		err = transcoder.newSyntaxError()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid OTLP/JSON: %w", err)
	}
	if transcoder.misplacedKey != "" && transcoder.warningEnd == 0 {
		warning := fmt.Sprintf("the key %q is at a wrong level, so its spans are not saved", transcoder.misplacedKey)
		return wire.AppendBytesField(transcoder.output, wire.TagResourceSpans, wire.AppendNote(nil, warning)), nil
	}
	return transcoder.output, nil
}

// isMisplacedKey reports whether key, which m does not define, shows that m holds spans or is one.
func isMisplacedKey(m wire.MessageType, key []byte) bool {
	switch string(key) {
	case "resourceSpans", "resource_spans", "scopeSpans", "scope_spans", "spans", "spanId", "span_id":
		return m.IsContainer() || m == wire.ResourceMessage || m == wire.ScopeMessage
	}
	return false
}

func (t *transcoder) transcodeMessage(message wire.MessageType, depth int) error {
	if message.IsCollection() {
		if depth++; depth > wire.MaxNesting {
			return wire.ErrTooDeep
		}
	}
	if !t.skipByte('{') {
		return t.skipInvalidValue(message.IsContainer() || message == wire.SpanMessage, "an object")
	}
	var ignoredKey string
	firstChild, successor := t.childCount, &t.successors[message][0]
	for isFirst := true; !t.skipByte('}'); isFirst = false {
		if !isFirst && !t.skipByte(',') {
			return t.newSyntaxError()
		}
		key, number, err := t.readKey(message, int(*successor))
		if err != nil {
			return err
		}
		*successor = uint8(number)
		successor = &t.successors[message][number]
		switch field := &wire.Schema[message][number]; {
		case number == 0 || t.peekByte() == 'n':
			err = t.skipMember(message, key, &ignoredKey)
		case field.IsRepeated:
			err = t.transcodeRepeatedField(number, field, depth)
		default:
			err = t.transcodeField(number, field, depth)
		}
		if err != nil {
			return err
		}
	}
	if ignoredKey != "" && t.childCount == firstChild && t.warningEnd == 0 {
		t.output = wire.AppendNote(t.output, wire.FormatIgnoredField(message, "key "+quoteInput(ignoredKey, 80)))
		t.warningEnd = len(t.output)
	}
	return nil
}

// readKey reads a key and its colon, and returns the result of findJSONField. An encoder repeats its order of keys, so
// it first compares the input with the name of the field expectedNumber.
func (t *transcoder) readKey(message wire.MessageType, expectedNumber int) (key []byte, number int, err error) {
	name, rest := wire.Schema[message][expectedNumber].Name, t.input[t.offset:]
	if end := 1 + len(name); end+1 < len(rest) && rest[0] == '"' && rest[end] == '"' && rest[end+1] == ':' &&
		string(rest[1:end]) == name {
		t.offset += end + 2
		return rest[1:end], expectedNumber, nil
	}
	key, isString, err := t.readText()
	if err != nil || !isString || !t.skipByte(':') {
		return nil, 0, t.newSyntaxError()
	}
	return key, findJSONField(message, key), nil
}

// skipMember reads a null, or the value of a key that message does not define. It sets misplacedKey, and
// ignoredKey for an array or object in a container. The empty value of a misplaced key counts as a null.
func (t *transcoder) skipMember(message wire.MessageType, key []byte, ignoredKey *string) error {
	// Reading a string can overwrite key.
	first, name, isMisplaced := t.peekByte(), string(key), isMisplacedKey(message, key)
	content, _, err := t.readText()
	isCollection := first == '[' || first == '{'
	if err == nil && isCollection {
		content = bytes.TrimSpace(content[1 : len(content)-1])
	}
	if err != nil || first == 'n' || isMisplaced && len(content) == 0 {
		return err
	}
	if isCollection && message.IsContainer() {
		*ignoredKey = name
	}
	if isMisplaced && t.misplacedKey == "" {
		t.misplacedKey = name
	}
	return nil
}

func (t *transcoder) transcodeRepeatedField(number int, field *wire.FieldSchema, depth int) error {
	if !t.skipByte('[') {
		return t.skipInvalidValue(field.HoldsSpans(), "an array")
	}
	for isFirst := true; !t.skipByte(']'); isFirst = false {
		if !isFirst && !t.skipByte(',') {
			return t.newSyntaxError()
		}
		if field.Message == wire.KeyValueMessage && t.transcodePlainAttribute(number) {
			continue
		}
		if err := t.transcodeField(number, field, depth); err != nil {
			return err
		}
	}
	return nil
}

func (t *transcoder) transcodeField(number int, field *wire.FieldSchema, depth int) (err error) {
	if field.Kind != wire.MessageKind {
		return t.transcodeScalar(number, field)
	}
	var start int
	t.output, start = wire.BeginValue(wire.AppendTag(t.output, number, field.Kind))
	if field.HoldsSpans() {
		err = t.transcodeChild(field.Message)
	} else {
		err = t.transcodeMessage(field.Message, depth)
	}
	t.output = wire.EndValue(t.output, start)
	return err
}

func (t *transcoder) transcodeScalar(number int, field *wire.FieldSchema) error {
	text, isString, err := t.readText()
	if err != nil {
		return err
	}
	var isValid bool
	if field.Kind.GetWireType() != protowire.BytesType {
		var value uint64
		kind := field.Kind
		if value, isValid = parseNumber(field, text); !isValid && kind == wire.Int64Kind {
			// The JavaScript SDK writes every integral number as an intValue.
			number, kind = wire.TagDoubleValue>>3, wire.DoubleKind
			value, isValid = parseNumber(&wire.Schema[wire.AnyValueMessage][number], text)
		}
		t.output = wire.AppendNumber(wire.AppendTag(t.output, number, kind), kind, value)
	} else if isString || field.Kind == wire.StringKind && !bytes.ContainsAny(text[:1], "[{n") {
		t.output, isValid = appendDecodedText(wire.AppendTag(t.output, number, field.Kind), field.Kind, text)
	}
	if !isValid {
		t.recordInvalidValue(field, text)
	}
	return nil
}

// jsonFieldHints is indexed by message and hashJSONKey, and has the number of a field whose name has that hash. It is
// constant.
var jsonFieldHints = func() (hints [len(wire.Schema)][math.MaxUint8 + 1]uint8) {
	for message, fields := range wire.Schema {
		for number, field := range fields {
			if field.Name != "" {
				hints[message][hashJSONKey([]byte(field.Name))] = uint8(number)
			}
		}
	}
	return hints
}()

func hashJSONKey(key []byte) uint8 {
	if len(key) == 0 {
		return 0
	}
	return key[0] + key[len(key)/2] + uint8(len(key))*12
}

// findJSONField returns the number of the field with a lowerCamelCase or snake_case key, or zero.
func findJSONField(m wire.MessageType, key []byte) int {
	fields := wire.Schema[m]
	if hint := jsonFieldHints[m][hashJSONKey(key)]; fields[hint].Name == string(key) {
		return int(hint)
	}
	for number := range fields {
		if fields[number].Name == string(key) {
			return number
		}
	}
	for number := range fields {
		if matchesSnakeCase(key, fields[number].Name) {
			return number
		}
	}
	for _, deprecated := range deprecatedKeys {
		if deprecated.message == m && (deprecated.name == string(key) || matchesSnakeCase(key, deprecated.name)) {
			return deprecated.tag >> 3
		}
	}
	return 0
}

// deprecatedKeys has the names of opentelemetry-proto before 0.19, and pdata's name for field 1000. It is constant.
var deprecatedKeys = [...]struct {
	message wire.MessageType
	name    string
	tag     int
}{
	{wire.ResourceSpansMessage, "instrumentationLibrarySpans", wire.TagContainerChild},
	{wire.ResourceSpansMessage, "deprecatedScopeSpans", wire.TagContainerChild},
	{wire.ScopeSpansMessage, "instrumentationLibrary", wire.TagContainerHeader},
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
func appendDecodedText(output []byte, kind wire.FieldKind, text []byte) (extended []byte, isValid bool) {
	if kind == wire.StringKind {
		return protowire.AppendBytes(output, text), true
	}
	output, start := wire.BeginValue(output)
	if kind == wire.IDKind {
		decoded, err := hex.AppendDecode(output, text)
		if err != nil {
			return wire.EndValue(append(output, 0), start), true
		}
		return wire.EndValue(decoded, start), true
	}
	// Protobuf's JSON mapping allows both base64 alphabets, with or without padding.
	encoding := base64.RawStdEncoding
	if bytes.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	output, err := encoding.AppendDecode(output, bytes.TrimRight(text, "="))
	return wire.EndValue(output, start), err == nil
}

// parseNumber converts the text of a numeric field to the representation of DecodeNumber.
func parseNumber(field *wire.FieldSchema, text []byte) (number uint64, isValid bool) {
	switch field.Kind {
	case wire.BoolKind:
		if string(text) == "true" {
			return 1, true
		}
		return 0, string(text) == "false"
	case wire.DoubleKind:
		value, err := strconv.ParseFloat(string(text), 64)
		return math.Float64bits(value), err == nil
	case wire.Int64Kind:
		return parseInteger(text, true, 64)
	case wire.Fixed64Kind:
		if number, isValid = parseTimestamp(text); isValid {
			return number, true
		}
		return parseInteger(text, false, 64)
	case wire.Uint32Kind, wire.Fixed32Kind:
		return parseInteger(text, false, 32)
	case wire.EnumKind:
		if len(text) == 1 && text[0]-'0' < 10 {
			return uint64(text[0] - '0'), true
		}
		values := tracepb.Span_SpanKind_value
		if field == wire.StatusMessage.FindField(wire.TagStatusCode>>3) {
			values = tracepb.Status_StatusCode_value
		}
		if value, isName := values[string(text)]; isName {
			return uint64(value), true
		}
	}
	return parseInteger(text, true, 32)
}

// parseTimestamp recognizes exactly 19 digits, which every time in nanoseconds since 2001 has. They cannot overflow.
func parseTimestamp(text []byte) (number uint64, isValid bool) {
	const digitCount, zeros, highBits = 19, 0x3030303030303030, 0x8080808080808080
	if len(text) != digitCount {
		return 0, false
	}
	// Each word has eight digits, with the most significant in its low byte. The first one is padded with zeros.
	words := [...]uint64{
		binary.LittleEndian.Uint64(text)<<40 | zeros>>24, binary.LittleEndian.Uint64(text[3:]),
		binary.LittleEndian.Uint64(text[11:]),
	}
	for _, word := range words {
		// A byte above 9 has its high bit set either before or after adding 0x76.
		if word ^= zeros; (word|(word+0x7676767676767676))&highBits != 0 {
			return 0, false
		}
		word = (word*10 + word>>8) & 0x00ff00ff00ff00ff
		word = (word*100 + word>>16) & 0x0000ffff0000ffff
		number = number*100_000_000 + (word*10_000+word>>32)&math.MaxUint32
	}
	return number, true
}

// parseInteger also accepts a fraction or an exponent if the value is integral, as protobuf's JSON mapping requires.
func parseInteger(text []byte, isSigned bool, bitSize int) (number uint64, isValid bool) {
	if plain, size := readPlainDigits(text); size == len(text) && size > 0 && plain <= math.MaxInt32 {
		return plain, true
	}
	if number, isValid = parseDigits(string(text), isSigned, bitSize); isValid || len(text) > maxDecimalSize {
		return number, isValid
	}
	decimal, _, err := big.ParseFloat(string(text), 10, decimalPrecision, big.ToNearestEven)
	if err != nil || !decimal.IsInt() || decimal.MantExp(nil) > bitSize {
		return 0, false
	}
	return parseDigits(decimal.Text('f', 0), isSigned, bitSize)
}

// readPlainDigits returns the value and the count of up to maxPlainDigitCount digits at the start of text.
func readPlainDigits(text []byte) (number uint64, size int) {
	for ; size < min(len(text), maxPlainDigitCount) && text[size]-'0' < 10; size++ {
		number = number*10 + uint64(text[size]-'0')
	}
	return number, size
}

func parseDigits(digits string, isSigned bool, bitSize int) (number uint64, isValid bool) {
	if isSigned {
		value, err := strconv.ParseInt(digits, 10, bitSize)
		return uint64(value), err == nil
	}
	number, err := strconv.ParseUint(digits, 10, bitSize)
	return number, err == nil
}
