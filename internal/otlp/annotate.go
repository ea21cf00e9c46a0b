package otlp

import "slices"

// SetResourceAttributes returns data, a valid TracesData, with attributes as strings at the end of every
// resource and without other attributes of their keys. It copies the spans without decoding them.
func SetResourceAttributes(data []byte, attributes []Tag) []byte {
	var encoded []byte
	for _, attribute := range attributes {
		key := appendBytesField(nil, tagKey, []byte(attribute.Key))
		value := appendBytesField(nil, tagStringValue, []byte(attribute.Value))
		encoded = appendBytesField(encoded, tagResourceAttribute, appendBytesField(key, tagValue, value))
	}
	isResource := func(tag uint64, _ []byte) bool { return tag == tagContainerHeader }
	isReplaced := func(tag uint64, value []byte) bool {
		if tag != tagResourceAttribute {
			return false
		}
		key := findLastValue(value, tagKey)
		return slices.ContainsFunc(attributes, func(attribute Tag) bool { return attribute.Key == string(key) })
	}
	output := make([]byte, 0, len(data)+min(len(data), maxSharingSize))
	for reader := (fieldReader{data: data}); reader.findField(tagResourceSpans); {
		var containerStart, resourceStart int
		output, containerStart = beginValue(append(output, tagResourceSpans))
		output, resourceStart = beginValue(append(output, tagContainerHeader))
		output = appendOtherFields(output, mergeOccurrences(reader.getValue(), tagContainerHeader), isReplaced)
		output = endValue(append(output, encoded...), resourceStart)
		output = endValue(appendOtherFields(output, reader.getValue(), isResource), containerStart)
	}
	return output
}

// appendOtherFields appends the fields of message for which isOmitted is false.
func appendOtherFields(output, message []byte, isOmitted func(tag uint64, value []byte) bool) []byte {
	reader := fieldReader{data: message}
	for offset := 0; reader.readField(); offset = reader.end {
		if !isOmitted(reader.tag, reader.getValue()) {
			output = append(output, message[offset:reader.end]...)
		}
	}
	return output
}
