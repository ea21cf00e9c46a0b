package loadgen

import (
	"encoding/binary"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of the OTLP messages.
const (
	fieldResourceSpans = 1 // ExportTraceServiceRequest
	fieldHeader        = 1 // ResourceSpans.resource and ScopeSpans.scope
	fieldChildren      = 2 // ResourceSpans.scope_spans and ScopeSpans.spans
	fieldSchemaURL     = 3 // ResourceSpans

	fieldResourceAttributes = 1
	fieldScopeName          = 1
	fieldScopeVersion       = 2

	fieldTraceID        = 1 // Span and Span.Link
	fieldSpanID         = 2 // Span and Span.Link
	fieldParentSpanID   = 4
	fieldSpanName       = 5
	fieldSpanKind       = 6
	fieldStartTime      = 7
	fieldEndTime        = 8
	fieldSpanAttributes = 9
	fieldSpanEvents     = 11
	fieldSpanLinks      = 13
	fieldSpanStatus     = 15
	fieldStatusCode     = 3

	fieldEventTime       = 1
	fieldEventName       = 2
	fieldEventAttributes = 3

	fieldKey         = 1
	fieldValue       = 2
	fieldStringValue = 1
	fieldIntValue    = 3
)

// Attribute keys whose values differ between traces of one flow.
const (
	keyRequestID = "request.id"
	keyUserID    = "user.id"
	keyEntityID  = "entity.id"
	keyThread    = "thread.name"
	keyHostName  = "host.name"
	keyPodName   = "k8s.pod.name"
)

// IsVariableKey reports whether the value of the attribute key differs between traces of one flow.
func IsVariableKey(key string) bool {
	return slices.Contains([]string{
		keyRequestID, keyUserID, keyEntityID, keyThread, keyHostName, keyPodName,
		keyQueryText, keyURLPath, keyURLQuery, keyURLFull,
	}, key)
}

// attribute is a key with a value of type string, int or randomText.
type attribute struct {
	key   string
	value any
}

// randomText is a string value that consists of prefix and digitCount random hexadecimal digits.
type randomText struct {
	prefix     string
	digitCount int
}

// template is a sequence of encoded protobuf fields with ranges that are filled with random digits on each use.
type template struct {
	data         []byte
	randomRanges []randomRange
}

// randomRange is at most digitsPerKey long. Ranges with equal salts get equal digits from one key.
type randomRange struct {
	start, end int
	salt       uint64
}

const digitsPerKey = 16

// addAttributes appends one KeyValue message with the number field for each of attributes.
func (t *template) addAttributes(field protowire.Number, attributes []attribute) {
	for _, attribute := range attributes {
		var encoded []byte
		digitCount := 0
		switch value := attribute.value.(type) {
		case string:
			encoded = appendBytesField(nil, fieldStringValue, value)
		case int:
			encoded = appendVarintField(nil, fieldIntValue, uint64(value))
		case randomText:
			digitCount = value.digitCount
			encoded = appendBytesField(nil, fieldStringValue, value.prefix+strings.Repeat("0", digitCount))
		}
		keyValue := appendBytesField(appendBytesField(nil, fieldKey, attribute.key), fieldValue, encoded)
		t.data = appendBytesField(t.data, field, keyValue)
		for start := len(t.data) - digitCount; start < len(t.data); start += digitsPerKey {
			end := min(start+digitsPerKey, len(t.data))
			t.randomRanges = append(t.randomRanges, randomRange{start, end, uint64(len(t.randomRanges))})
		}
	}
}

// appendInstance appends the template to output, with random digits derived from key.
func (t *template) appendInstance(output []byte, key randomKey) []byte {
	offset := len(output)
	output = append(output, t.data...)
	for _, target := range t.randomRanges {
		bits := key.deriveKey(target.salt)
		digits := output[offset+target.start : offset+target.end]
		for ; len(digits) >= 8; digits, bits = digits[8:], bits>>4 {
			binary.LittleEndian.PutUint64(digits, convertToDigits(uint64(bits)))
		}
		for index := range digits {
			digits[index] = byte(convertToDigits(uint64(bits)) >> (8 * index))
		}
		ensureLetter(output[offset+target.start : offset+target.end])
	}
	return output
}

// ensureLetter keeps digits, at most digitsPerKey, from being all or most of a card number, which an agent would mask.
func ensureLetter(digits []byte) {
	const minSize, letterBits = 10, 0x4040404040404040
	if len(digits) >= minSize &&
		(binary.LittleEndian.Uint64(digits)|binary.LittleEndian.Uint64(digits[len(digits)-8:]))&letterBits == 0 {
		digits[0] = 'a'
	}
}

// convertToDigits replaces each byte of bits with the hexadecimal ASCII digit of its low four bits.
func convertToDigits(bits uint64) uint64 {
	const ones = 0x0101010101010101
	nibbles := bits & (15 * ones)
	isLetter := (nibbles + 6*ones) >> 4 & ones
	return nibbles + '0'*ones + isLetter*('a'-'0'-10)
}

// appendLengthPrefix appends the tag and the size of a length-delimited field. field must be below 16.
func appendLengthPrefix(output []byte, field protowire.Number, size int) []byte {
	return protowire.AppendVarint(append(output, encodeTag(field, protowire.BytesType)), uint64(size))
}

func appendBytesField[T string | []byte](output []byte, field protowire.Number, value T) []byte {
	return append(appendLengthPrefix(output, field, len(value)), value...)
}

func appendVarintField(output []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(append(output, encodeTag(field, protowire.VarintType)), value)
}

// encodeTag returns the one-byte tag of a field below 16.
func encodeTag(field protowire.Number, wireType protowire.Type) byte {
	return byte(protowire.EncodeTag(field, wireType))
}
