package otlp

import (
	"encoding/base64"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// Measurement has the figures that decide the memory for converting a message, which its size does not: an event can
// have two bytes.
type Measurement struct {
	// JSONSize is a close upper bound on the size of the OTLP/JSON encoding. Escaping adds EscapeSize of those bytes.
	JSONSize, EscapeSize int
	// ValueCount counts the messages of type AnyValue, AttributeCount those of KeyValue, and OtherCount the rest.
	ValueCount, AttributeCount, OtherCount int
}

// MeasurePart measures a part of a StoredTrace.
func MeasurePart(part []byte) Measurement { return measureMessage(tracesDataMessage, part) }

func measureMessage(message messageType, data []byte) (result Measurement) {
	result.addMessage(message, data)
	return result
}

func (m *Measurement) addMessage(message messageType, data []byte) {
	switch m.JSONSize += len("{}"); message {
	case anyValueMessage:
		m.ValueCount++
	case keyValueMessage:
		m.AttributeCount++
	default:
		m.OtherCount++
	}
	var namedFields uint32
	for reader := (fieldReader{data: data}); reader.readField(); {
		field := message.findField(reader.tag >> 3)
		if field == nil || protowire.Type(reader.tag&7) != field.kind.getWireType() {
			continue
		}
		if bit := uint32(1) << (reader.tag >> 3); namedFields&bit == 0 {
			namedFields, m.JSONSize = namedFields|bit, m.JSONSize+len(field.name)+len(`"":`)
			if field.isRepeated {
				m.JSONSize += len("[]")
			}
		}
		m.JSONSize += len(",")
		m.addValue(field, reader.getValue())
	}
}

func (m *Measurement) addValue(field *fieldSchema, value []byte) {
	switch field.kind {
	case messageKind:
		m.addMessage(field.message, value)
	case stringKind:
		escapeSize := measureEscapes(value)
		m.JSONSize, m.EscapeSize = m.JSONSize+len(`""`)+len(value)+escapeSize, m.EscapeSize+escapeSize
	case bytesKind:
		m.JSONSize += len(`""`) + base64.StdEncoding.EncodedLen(len(value))
	case idKind:
		m.JSONSize += len(`""`) + 2*len(value)
	default:
		var buffer [32]byte
		m.JSONSize += len(appendJSONScalar(buffer[:0], field, value))
	}
}

// measureEscapes returns the bytes that appendJSONString adds to text, apart from the quotes.
func measureEscapes(text []byte) (size int) {
	if isPlainText(text) {
		return 0
	}
	for len(text) > 0 {
		character, width := utf8.DecodeRune(text)
		switch text = text[width:]; {
		case character == '"' || character == '\\':
			size++
		case character < ' ':
			size += len(`\u0000`) - width
		case character == utf8.RuneError:
			size += utf8.RuneLen(character) - width
		}
	}
	return size
}
