package wire

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// TagDeprecatedScopeSpans is instrumentation_library_spans of opentelemetry-proto 0.15 to 0.18. Its elements
	// are encoded like those of scope_spans.
	TagDeprecatedScopeSpans = 1000<<3 | 2

	// tagTranscoderNote is a field with a text from TranscodeJSON, which Scan passes to the client. It is either the
	// only field of a span, which is therefore rejected, or in a container without children.
	tagTranscoderNote = uint64(protowire.MaxValidNumber)<<3 | 2
	maxNoteSize       = 1 << 10
)

// AppendNote appends the field that FindNote reads.
func AppendNote(output []byte, text string) []byte {
	return protowire.AppendString(protowire.AppendVarint(output, tagTranscoderNote), text)
}

// FindNote returns the text of the note in message, or "".
func FindNote(message []byte) string {
	note := FindLastValue(message, tagTranscoderNote)
	return strings.ToValidUTF8(string(note[:min(len(note), maxNoteSize)]), "?")
}

// DescribeIgnoredField returns a warning if container, which has no children, has an unknown field that could
// hold spans. Otherwise it returns "".
func DescribeIgnoredField(message MessageType, container []byte) string {
	if note := FindNote(container); note != "" {
		return note
	}
	for reader := (FieldReader{Data: container}); reader.ReadField(); {
		number, wireType := protowire.DecodeTag(reader.Tag)
		if message.FindField(uint64(number)) == nil && wireType == protowire.BytesType && len(reader.GetValue()) > 0 {
			return FormatIgnoredField(message, fmt.Sprintf("field %d", number))
		}
	}
	return ""
}

// FormatIgnoredField returns the warning for an unknown field in a container of type message.
func FormatIgnoredField(message MessageType, field string) string {
	return fmt.Sprintf("expected %s, found the unknown %s, whose content is not saved",
		Schema[message][message.getChildNumber()].Name, field)
}

// renameDeprecatedFields returns request with the elements of each deprecated field as further scope_spans.
// A sender that fills both fields sends exact copies, which count once. Malformed input stays malformed.
func renameDeprecatedFields(request []byte) []byte {
	output := make([]byte, 0, len(request))
	resources := FieldReader{Data: request}
	for offset := 0; resources.ReadField(); offset = resources.End {
		if resources.Tag != TagResourceSpans {
			output = append(output, request[offset:resources.End]...)
			continue
		}
		var start int
		output, start = BeginValue(append(output, TagResourceSpans))
		fields, copiedSize := FieldReader{Data: resources.GetValue()}, 0
		for ; fields.ReadField(); copiedSize = fields.End {
			if fields.Tag == TagDeprecatedScopeSpans {
				output = AppendBytesField(output, TagContainerChild, fields.GetValue())
			} else {
				output = append(output, fields.Data[copiedSize:fields.End]...)
			}
		}
		output = EndValue(append(output, fields.Data[copiedSize:]...), start)
	}
	return append(output, request[resources.End:]...)
}
