package loadgen

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Values of Config.Encoder.
const (
	// EncoderPlain is the generator's own field order, without span flags.
	EncoderPlain      = "plain"
	EncoderCollector  = "collector"
	EncoderGo         = "go"
	EncoderJava       = "java"
	EncoderPython     = "python"
	EncoderJavaScript = "javascript"
)

// Span flags.
const (
	flagSampled     = 0x001
	flagHasIsRemote = 0x100
)

// messageLayout describes how an exporter marshals one message type. It lists every field, in the order of output.
type messageLayout []fieldLayout

type fieldLayout struct {
	number protowire.Number
	// message is nil if the field's bytes are copied.
	message *messageLayout
	// fallback is written if the message lacks the field.
	fallback []byte
	// isAttribute is true if message is a KeyValue.
	isAttribute bool
}

// newRequestLayout returns the layout of an ExportTraceServiceRequest of encoder, or nil for EncoderPlain.
func newRequestLayout(encoder string) (*messageLayout, error) {
	switch encoder {
	case EncoderPlain:
		return nil, nil
	case EncoderCollector:
		return exporterTraits{flags: flagHasIsRemote | flagSampled, isPdata: true}.buildLayout(), nil
	case EncoderGo, EncoderJava:
		return exporterTraits{flags: flagHasIsRemote | flagSampled}.buildLayout(), nil
	case EncoderPython:
		return exporterTraits{flags: flagHasIsRemote}.buildLayout(), nil
	case EncoderJavaScript:
		return exporterTraits{flags: flagHasIsRemote | flagSampled, writesZeros: true}.buildLayout(), nil
	default:
		return nil, fmt.Errorf("encoder is %q, expected plain, collector, go, java, python or javascript", encoder)
	}
}

// exporterTraits are the ways in which exporters differ from writing the fields that are set in ascending order.
type exporterTraits struct {
	// flags are those of spans and links that have none.
	flags uint32
	// isPdata reverses the order in which the .proto file declares the fields, and gives a root an empty parent ID.
	isPdata bool
	// writesZeros adds the dropped counts and the status code even if they are 0.
	writesZeros bool
}

func (t exporterTraits) buildLayout() *messageLayout {
	value := new(messageLayout)
	keyValue := t.newMessage(copyFields(1), nestField(2, value), copyFields(3))
	*value = *t.newMessage(copyFields(1, 2, 3, 4), nestField(5, t.newMessage(nestField(1, value))),
		nestField(6, t.newMessage(nestAttributes(1, keyValue))), copyFields(7, 8))
	event := t.newMessage(copyFields(1, 2), nestAttributes(3, keyValue), t.newCountField(4))
	link := t.newMessage(copyFields(1, 2, 3), nestAttributes(4, keyValue), t.newCountField(5), t.newFlagsField(6))
	status := t.newMessage(copyFields(2), t.newCountField(fieldStatusCode))
	parent := copyFields(fieldParentSpanID)
	if t.isPdata {
		parent[0].fallback = appendBytesField(nil, fieldParentSpanID, "")
	}
	span := t.newMessage(copyFields(1, 2, 3), parent, t.newFlagsField(16), copyFields(5, 6, 7, 8),
		nestAttributes(fieldSpanAttributes, keyValue), t.newCountField(10), nestField(fieldSpanEvents, event),
		t.newCountField(12), nestField(fieldSpanLinks, link), t.newCountField(14), nestField(fieldSpanStatus, status))
	scope := t.newMessage(copyFields(1, 2), nestAttributes(3, keyValue), copyFields(4))
	scopeSpans := t.newMessage(nestField(fieldHeader, scope), nestField(fieldChildren, span), copyFields(3))
	resource := t.newMessage(nestAttributes(fieldResourceAttributes, keyValue), t.newCountField(2), copyFields(3))
	resourceSpans := t.newMessage(nestField(fieldHeader, resource), nestField(fieldChildren, scopeSpans), copyFields(3))
	return t.newMessage(nestField(fieldResourceSpans, resourceSpans))
}

// newMessage orders fields, which are given in the order of their declaration.
func (t exporterTraits) newMessage(fields ...messageLayout) *messageLayout {
	layout := slices.Concat(fields...)
	if t.isPdata {
		slices.Reverse(layout)
	} else {
		slices.SortFunc(layout, func(a, b fieldLayout) int { return int(a.number - b.number) })
	}
	return &layout
}

func (t exporterTraits) newCountField(number protowire.Number) messageLayout {
	if !t.writesZeros {
		return copyFields(number)
	}
	return messageLayout{{number: number, fallback: appendVarintField(nil, number, 0)}}
}

func (t exporterTraits) newFlagsField(number protowire.Number) messageLayout {
	tag := protowire.AppendTag(nil, number, protowire.Fixed32Type)
	return messageLayout{{number: number, fallback: protowire.AppendFixed32(tag, t.flags)}}
}

func copyFields(numbers ...protowire.Number) (fields messageLayout) {
	for _, number := range numbers {
		fields = append(fields, fieldLayout{number: number})
	}
	return fields
}

func nestField(number protowire.Number, message *messageLayout) messageLayout {
	return messageLayout{{number: number, message: message}}
}

func nestAttributes(number protowire.Number, keyValue *messageLayout) messageLayout {
	return messageLayout{{number: number, message: keyValue, isAttribute: true}}
}

// parsedField is a field with its tag.
type parsedField struct {
	number protowire.Number
	data   []byte
}

// layoutWriter rewrites valid messages. Its stack holds the fields of the messages that are being written.
type layoutWriter struct{ stack []parsedField }

// appendMessage appends the fields of message to output as layout describes.
func (w *layoutWriter) appendMessage(output, message []byte, layout messageLayout) []byte {
	first, presentFields := len(w.stack), uint32(0)
	for len(message) > 0 {
		number, size := protowire.Number(message[0]>>3), getShortFieldSize(message)
		if size == 0 {
			number, _, size = protowire.ConsumeField(message)
		}
		w.stack = append(w.stack, parsedField{number, message[:size]})
		message, presentFields = message[size:], presentFields|1<<number
	}
	fields := w.stack[first:]
	for _, rule := range layout {
		if presentFields&(1<<rule.number) == 0 {
			output = append(output, rule.fallback...)
			continue
		}
		for _, field := range fields {
			switch {
			case field.number != rule.number:
			case rule.message == nil:
				output = append(output, field.data...)
			case rule.isAttribute && isScalarAttribute(field.data):
				output = appendScalarAttribute(output, field.data, *rule.message)
			default:
				content, _ := protowire.ConsumeBytes(field.data[1:])
				prefixSize := len(field.data) - len(content)
				output = append(output, field.data[:prefixSize]...)
				start := len(output)
				output = setLengthPrefix(w.appendMessage(output, content, *rule.message), start-prefixSize+1, start)
			}
		}
	}
	w.stack = w.stack[:first]
	return output
}

// getShortFieldSize returns the size of the first field of message if it has a one-byte tag and length, or else 0.
func getShortFieldSize(message []byte) int {
	if len(message) < 2 || protowire.Type(message[0]&0x87) != protowire.BytesType || message[1] >= 0x80 {
		return 0
	}
	return 2 + int(message[1])
}

// isScalarAttribute reports whether field is a short KeyValue with a key, and then a value that nests no message.
func isScalarAttribute(field []byte) bool {
	if getShortFieldSize(field) <= 2 || field[2] != encodeTag(fieldKey, protowire.BytesType) {
		return false
	}
	value := field[2+getShortFieldSize(field[2:]):]
	return len(value) > 2 && getShortFieldSize(value) == len(value) &&
		value[0] == encodeTag(fieldValue, protowire.BytesType) && value[2]>>3 <= fieldIntValue
}

// appendScalarAttribute is a faster appendMessage for most fields of a request.
func appendScalarAttribute(output, field []byte, keyValue messageLayout) []byte {
	if keyValue[0].number == fieldKey {
		return append(output, field...)
	}
	keyEnd := 2 + getShortFieldSize(field[2:])
	return append(append(append(output, field[0], field[1]), field[keyEnd:]...), field[2:keyEnd]...)
}

// setLengthPrefix replaces output[prefixStart:contentStart] with the varint size of output[contentStart:].
func setLengthPrefix(output []byte, prefixStart, contentStart int) []byte {
	size := uint64(len(output) - contentStart)
	if protowire.SizeVarint(size) != contentStart-prefixStart {
		return slices.Replace(output, prefixStart, contentStart, protowire.AppendVarint(nil, size)...)
	}
	binary.PutUvarint(output[prefixStart:], size)
	return output
}
