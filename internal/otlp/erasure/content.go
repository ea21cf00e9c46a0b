package erasure

import (
	"encoding/binary"

	"flowdedup/internal/otlp/wire"
)

// RemoveContent returns a copy of a valid TracesData without attributes, events, status messages and unknown fields,
// apart from each resource's service.name. It keeps the order of the other fields, and so the normal form.
func RemoveContent(data []byte) []byte { return appendRemainder(nil, wire.TracesDataMessage, data) }

func appendRemainder(output []byte, message wire.MessageType, data []byte) []byte {
	reader := wire.FieldReader{Data: data}
	for start := 0; reader.ReadField(); start = reader.End {
		switch field := message.FindField(reader.Tag >> 3); {
		case field == nil, message == wire.StatusMessage && field.Kind == wire.StringKind:
		case field.Kind != wire.MessageKind, message == wire.ResourceMessage && isServiceName(field, reader.GetValue()):
			output = append(output, data[start:reader.End]...)
		case field.Message != wire.KeyValueMessage && field.Message != wire.EventMessage &&
			field.Message != wire.EntityRefMessage:
			var valueStart int
			output, valueStart = wire.BeginValue(binary.AppendUvarint(output, reader.Tag))
			output = wire.EndValue(appendRemainder(output, field.Message, reader.GetValue()), valueStart)
		}
	}
	return output
}

func isServiceName(field *wire.FieldSchema, value []byte) bool {
	return field.Message == wire.KeyValueMessage && string(wire.FindLastValue(value, wire.TagKey)) == "service.name"
}
