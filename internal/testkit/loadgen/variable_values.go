package loadgen

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// Attribute keys whose values have variable length.
const (
	keyQueryText        = "db.query.text"
	keyURLPath          = "url.path"
	keyURLQuery         = "url.query"
	keyURLFull          = "url.full"
	keyExceptionMessage = "exception.message"
	keyStackTrace       = "exception.stacktrace"
)

// variableText is a string attribute that consists of prefix and a random suffix of variable length.
type variableText struct {
	key, prefix  string
	appendSuffix func(output []byte, key randomKey) []byte
}

// valueWords is constant.
var valueWords = strings.Fields(`id status amount currency created_at updated_at merchant_id customer_id country
	reference description limit cursor expand method brand network reason region version owner source balance fee
	tenant_id external_id expires_at settled_at category channel locale risk_score`)

func drawWord(key randomKey) string { return valueWords[uint64(key)%uint64(len(valueWords))] }

// drawCount returns a number from 1 to 32 whose mean is about 4.
func drawCount(key randomKey) uint64 {
	return 1 + uint64(key>>32)%(2<<min(bits.TrailingZeros64(uint64(key)), 4))
}

// appendNumber appends up to 9 digits, too few for a card number.
func appendNumber(output []byte, key randomKey) []byte {
	return strconv.AppendUint(output, uint64(key)>>(35+key&15), 10)
}

func appendPlaceholders(output []byte, key randomKey) []byte {
	for index := range drawCount(key) {
		output = append(strconv.AppendUint(append(output, '$'), index+2, 10), ", "...)
	}
	return append(output[:len(output)-2], ')')
}

func appendLiterals(output []byte, key randomKey) []byte {
	for index := range drawCount(key) {
		output = append(appendNumber(output, key.deriveKey(index)), ", "...)
	}
	output = append(append(output[:len(output)-2], ") AND tag = '"...), drawWord(key>>8)...)
	return append(output, '\'')
}

func appendQueryString(output []byte, key randomKey) []byte {
	for index := range min(drawCount(key), 8) {
		parameter := key.deriveKey(index)
		output = append(append(output, drawWord(parameter>>8)...), '=')
		if parameter&16 == 0 {
			output = appendNumber(output, parameter)
		} else {
			output = append(output, drawWord(parameter>>16)...)
		}
		output = append(output, '&')
	}
	return output[:len(output)-1]
}

func appendURLSuffix(output []byte, key randomKey) []byte {
	return appendQueryString(append(appendNumber(output, key), '?'), key.deriveKey(0))
}

// getStackFrames returns the lines of which stack traces are made.
var getStackFrames = sync.OnceValue(func() []string {
	frames := make([]string, 1024)
	for index := range frames {
		key := randomKey(index).deriveKey(0)
		class := drawWord(key>>8) + "_handler"
		frames[index] = fmt.Sprintf("\n\tat com.finchline.%s.%s.get_%s(%s.java:%d)",
			drawWord(key), class, drawWord(key>>16), class, 20+key>>55)
	}
	return frames
})

// appendStackTrace appends 8 to 64 frames, in runs that many stack traces share.
func appendStackTrace(output []byte, key randomKey) []byte {
	const runLength = 8
	frames := getStackFrames()
	for index := range 1 + uint64(key)%8 {
		first := uint64(key.deriveKey(index)) % uint64(len(frames)/runLength) * runLength
		for _, frame := range frames[first : first+runLength] {
			output = append(output, frame...)
		}
	}
	return output
}

// describeVariableTexts returns the attributes of variable length of spec, which has a variant, and of its exception
// event. A third of the statements are constant, a third have a list of placeholders, and a third have literals.
func describeVariableTexts(spec operationSpec) (attributes, exception []variableText) {
	verb, object, _ := strings.Cut(spec.name, " ")
	switch spec.kind {
	case kindHTTPServer:
		attributes = []variableText{{keyURLPath, object + "/", appendNumber}, {keyURLQuery, "", appendQueryString}}
	case kindHTTPClient:
		attributes = []variableText{{keyURLFull, "https://api.finchline.internal:8443" + object + "/", appendURLSuffix}}
	case kindDatabase:
		key := randomKey(spec.variant).deriveKey(0)
		columns := make([]string, 3+key%10)
		for index := range columns {
			columns[index] = drawWord(key.deriveKey(uint64(index)))
		}
		text := fmt.Sprintf("%s %s FROM %s WHERE %s = $1", verb, strings.Join(columns, ", "), object, drawWord(key>>8))
		attributes = []variableText{[]variableText{
			{keyQueryText, text, func(output []byte, _ randomKey) []byte { return output }},
			{keyQueryText, text + " AND id IN (", appendPlaceholders},
			{keyQueryText, text + " AND id IN (", appendLiterals},
		}[key>>16%3]}
	default:
	}
	if spec.isFailed {
		exception = []variableText{
			{keyExceptionMessage, "deadline exceeded for request ", appendNumber},
			{keyStackTrace, "java.util.concurrent.TimeoutException", appendStackTrace},
		}
	}
	return attributes, exception
}

// appendVariableTexts appends one KeyValue message with the number field for each of texts.
func (e *encoder) appendVariableTexts(
	output []byte, field protowire.Number, texts []variableText, key randomKey,
) []byte {
	for index := range texts {
		text := &texts[index]
		e.suffix = text.appendSuffix(e.suffix[:0], (^key).deriveKey(uint64(index)+uint64(field)))
		textSize := len(text.prefix) + len(e.suffix)
		valueSize := 1 + protowire.SizeBytes(textSize)
		output = appendLengthPrefix(output, field, 2+protowire.SizeBytes(len(text.key))+protowire.SizeBytes(valueSize))
		output = appendLengthPrefix(appendBytesField(output, fieldKey, text.key), fieldValue, valueSize)
		output = append(append(appendLengthPrefix(output, fieldStringValue, textSize), text.prefix...), e.suffix...)
	}
	return output
}

// appendException appends an event with the given attributes.
func (e *encoder) appendException(output []byte, attributes []variableText, key randomKey, time uint64) []byte {
	output = append(output, encodeTag(fieldSpanEvents, protowire.BytesType), 0, 0)
	offset := len(output)
	output = appendBytesField(appendTimestamp(output, fieldEventTime, time), fieldEventName, "exception")
	return setLengthPrefix(e.appendVariableTexts(output, fieldEventAttributes, attributes, key), offset-2, offset)
}
