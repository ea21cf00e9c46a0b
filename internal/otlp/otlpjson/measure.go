package otlpjson

import (
	"encoding/base64"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/wire"
)

// MeasureJSON returns a close upper bound on the size of the OTLP/JSON encoding of a part of a Trace.
func MeasureJSON(part []byte) int { return MeasureMessage(wire.TracesDataMessage, part) }

// MeasureMessage is MeasureJSON for a message of any type.
func MeasureMessage(message wire.MessageType, data []byte) int {
	size := len("{}")
	var namedFields uint32
	for reader := (wire.FieldReader{Data: data}); reader.ReadField(); {
		field := message.FindField(reader.Tag >> 3)
		if field == nil || protowire.Type(reader.Tag&7) != field.Kind.GetWireType() {
			continue
		}
		if bit := uint32(1) << (reader.Tag >> 3); namedFields&bit == 0 {
			namedFields, size = namedFields|bit, size+len(field.Name)+len(`"":`)
			if field.IsRepeated {
				size += len("[]")
			}
		}
		size += len(",") + measureValue(field, reader.GetValue())
	}
	if namedFields != 0 {
		size -= len(",")
	}
	return size
}

func measureValue(field *wire.FieldSchema, value []byte) int {
	switch field.Kind {
	case wire.MessageKind:
		return MeasureMessage(field.Message, value)
	case wire.StringKind:
		return len(`""`) + len(value) + measureEscapes(value)
	case wire.BytesKind:
		return len(`""`) + base64.StdEncoding.EncodedLen(len(value))
	case wire.IDKind:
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
