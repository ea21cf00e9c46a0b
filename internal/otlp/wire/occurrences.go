package wire

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// MergeOccurrences returns the value of a singular message field: the concatenation of its occurrences in parent.
// It allocates only if there are several.
func MergeOccurrences(parent []byte, tag uint64) (merged []byte) {
	for reader, index := (FieldReader{Data: parent}), 0; reader.FindField(tag); index++ {
		switch index {
		case 0:
			merged = reader.GetValue()
		case 1:
			merged = slices.Concat(merged, reader.GetValue())
		default:
			merged = append(merged, reader.GetValue()...)
		}
	}
	return merged
}

// MergeRecursively is MergeOccurrences for the extent of a field whose values have the type message. It merges the
// fields nested in a copy too, so that a caller that recurses holds one copy, and not one for each level.
func MergeRecursively(message MessageType, extent []byte, tag uint64) []byte {
	if reader := (FieldReader{Data: extent}); reader.ReadField() && reader.End == len(extent) {
		return reader.GetValue()
	}
	return mergeInPlace(message, MergeOccurrences(extent, tag))
}

// mergeInPlace overwrites data with an equivalent message in which no extent of a singular message field, at any depth,
// has several occurrences. No write passes the reader, because no field grows. It leaves an invalid message unchanged.
func mergeInPlace(message MessageType, data []byte) []byte {
	var fields MessageIndex
	if !fields.IndexMessage(message, data) {
		return data
	}
	for number, field := range Schema[message] {
		if field.Kind == MessageKind && !field.IsRepeated && fields.PresentFields&(1<<number) != 0 {
			first, end := fields.Extents[number].First, fields.Extents[number].End
			data = append(data[:int(first)+len(joinExtent(data[first:end]))], data[end:]...)
			break // No message has two such fields at once.
		}
	}
	output, reader := data[:0], FieldReader{Data: data}
	for offset := 0; reader.ReadField(); offset = reader.End {
		if field := message.FindField(reader.Tag >> 3); field != nil && field.Kind == MessageKind {
			output = protowire.AppendBytes(append(output, byte(reader.Tag)), mergeInPlace(field.Message, reader.GetValue()))
		} else {
			output = append(output, data[offset:reader.End]...)
		}
	}
	return output
}

// joinExtent overwrites extent with one occurrence of its first field, followed by the other fields.
func joinExtent(extent []byte) []byte {
	reader := FieldReader{Data: extent}
	if reader.ReadField(); reader.End == len(extent) {
		return extent
	}
	tag, otherFields := reader.Tag, []byte(nil)
	output, start := BeginValue(append(extent[:0], byte(tag)))
	output = append(output, reader.GetValue()...)
	for offset := reader.End; reader.ReadField(); offset = reader.End {
		if reader.Tag == tag {
			output = append(output, reader.GetValue()...)
		} else {
			otherFields = append(otherFields, extent[offset:reader.End]...)
		}
	}
	return append(EndValue(output, start), otherFields...)
}
