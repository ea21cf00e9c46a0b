package stored

import (
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/wire"
)

// SetResourceAttributes returns data, a valid TracesData, with attributes as strings at the end of every
// resource and without other attributes of their keys. It copies the spans without decoding them.
func SetResourceAttributes(data []byte, attributes []otlp.Tag) []byte {
	var encoded []byte
	for _, attribute := range attributes {
		key := wire.AppendBytesField(nil, wire.TagKey, []byte(attribute.Key))
		value := wire.AppendBytesField(nil, wire.TagStringValue, []byte(attribute.Value))
		encoded = wire.AppendBytesField(encoded, wire.TagResourceAttribute, wire.AppendBytesField(key, wire.TagValue, value))
	}
	isResource := func(tag uint64, _ []byte) bool { return tag == wire.TagContainerHeader }
	isReplaced := func(tag uint64, value []byte) bool {
		if tag != wire.TagResourceAttribute {
			return false
		}
		key := wire.FindLastValue(value, wire.TagKey)
		return slices.ContainsFunc(attributes, func(attribute otlp.Tag) bool { return attribute.Key == string(key) })
	}
	output := make([]byte, 0, len(data)+min(len(data), maxSharingSize))
	for reader := (wire.FieldReader{Data: data}); reader.FindField(wire.TagResourceSpans); {
		var containerStart, resourceStart int
		output, containerStart = wire.BeginValue(append(output, wire.TagResourceSpans))
		output, resourceStart = wire.BeginValue(append(output, wire.TagContainerHeader))
		output = appendOtherFields(output, wire.MergeOccurrences(reader.GetValue(), wire.TagContainerHeader), isReplaced)
		output = wire.EndValue(append(output, encoded...), resourceStart)
		output = wire.EndValue(appendOtherFields(output, reader.GetValue(), isResource), containerStart)
	}
	return output
}

// appendOtherFields appends the fields of message for which isOmitted is false.
func appendOtherFields(output, message []byte, isOmitted func(tag uint64, value []byte) bool) []byte {
	reader := wire.FieldReader{Data: message}
	for offset := 0; reader.ReadField(); offset = reader.End {
		if !isOmitted(reader.Tag, reader.GetValue()) {
			output = append(output, message[offset:reader.End]...)
		}
	}
	return output
}
