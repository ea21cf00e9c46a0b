package otlp

import (
	"encoding/base64"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
)

// MeasureJSON returns a close upper bound on the size of the OTLP/JSON encoding of a part of a StoredTrace.
func MeasureJSON(part []byte) int { return measureMessage(tracesDataMessage, part) }

func measureMessage(message messageType, data []byte) int {
	size := len("{}")
	var namedFields uint32
	for reader := (fieldReader{data: data}); reader.readField(); {
		field := message.findField(reader.tag >> 3)
		if field == nil || protowire.Type(reader.tag&7) != field.kind.getWireType() {
			continue
		}
		if bit := uint32(1) << (reader.tag >> 3); namedFields&bit == 0 {
			namedFields, size = namedFields|bit, size+len(field.name)+len(`"":`)
			if field.isRepeated {
				size += len("[]")
			}
		}
		size += len(",") + measureValue(field, reader.getValue())
	}
	if namedFields != 0 {
		size -= len(",")
	}
	return size
}

func measureValue(field *fieldSchema, value []byte) int {
	switch field.kind {
	case messageKind:
		return measureMessage(field.message, value)
	case stringKind:
		return len(`""`) + len(value) + measureEscapes(value)
	case bytesKind:
		return len(`""`) + base64.StdEncoding.EncodedLen(len(value))
	case idKind:
		return len(`""`) + 2*len(value)
	}
	var buffer [32]byte
	return len(appendJSONNumber(buffer[:0], field, value))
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
