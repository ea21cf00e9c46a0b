package otlp

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// mergeOccurrences returns the value of a singular message field: the concatenation of its occurrences in parent.
// It allocates only if there are several.
func mergeOccurrences(parent []byte, tag uint64) (merged []byte) {
	for reader, index := (fieldReader{data: parent}), 0; reader.findField(tag); index++ {
		switch index {
		case 0:
			merged = reader.getValue()
		case 1:
			merged = slices.Concat(merged, reader.getValue())
		default:
			merged = append(merged, reader.getValue()...)
		}
	}
	return merged
}

// mergeRecursively is mergeOccurrences for the extent of a field whose values have the type message. It merges the
// fields nested in a copy too, so that a caller that recurses holds one copy, and not one for each level.
func mergeRecursively(message messageType, extent []byte, tag uint64) []byte {
	if reader := (fieldReader{data: extent}); reader.readField() && reader.end == len(extent) {
		return reader.getValue()
	}
	return mergeInPlace(message, mergeOccurrences(extent, tag))
}

// mergeInPlace overwrites data with an equivalent message in which no extent of a singular message field, at any depth,
// has several occurrences. No write passes the reader, because no field grows. It leaves an invalid message unchanged.
func mergeInPlace(message messageType, data []byte) []byte {
	var fields messageIndex
	if !fields.indexMessage(message, data) {
		return data
	}
	for number, field := range schema[message] {
		if field.kind == messageKind && !field.isRepeated && fields.presentFields&(1<<number) != 0 {
			first, end := fields.extents[number].first, fields.extents[number].end
			data = append(data[:int(first)+len(joinExtent(data[first:end]))], data[end:]...)
			break // No message has two such fields at once.
		}
	}
	output, reader := data[:0], fieldReader{data: data}
	for offset := 0; reader.readField(); offset = reader.end {
		if field := message.findField(reader.tag >> 3); field != nil && field.kind == messageKind {
			output = protowire.AppendBytes(append(output, byte(reader.tag)), mergeInPlace(field.message, reader.getValue()))
		} else {
			output = append(output, data[offset:reader.end]...)
		}
	}
	return output
}

// joinExtent overwrites extent with one occurrence of its first field, followed by the other fields.
func joinExtent(extent []byte) []byte {
	reader := fieldReader{data: extent}
	if reader.readField(); reader.end == len(extent) {
		return extent
	}
	tag, otherFields := reader.tag, []byte(nil)
	output, start := beginValue(append(extent[:0], byte(tag)))
	output = append(output, reader.getValue()...)
	for offset := reader.end; reader.readField(); offset = reader.end {
		if reader.tag == tag {
			output = append(output, reader.getValue()...)
		} else {
			otherFields = append(otherFields, extent[offset:reader.end]...)
		}
	}
	return append(endValue(output, start), otherFields...)
}
