package otlp

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// tagDeprecatedScopeSpans is instrumentation_library_spans of opentelemetry-proto 0.15 to 0.18. Its elements
	// are encoded like those of scope_spans.
	tagDeprecatedScopeSpans = 1000<<3 | 2

	// tagTranscoderNote is a field with a text from TranscodeJSON, which Scan passes to the client. It is either the
	// only field of a span, which is therefore rejected, or in a container without children.
	tagTranscoderNote = uint64(protowire.MaxValidNumber)<<3 | 2
	maxNoteSize       = 1 << 10
)

func appendNote(output []byte, text string) []byte {
	return protowire.AppendString(protowire.AppendVarint(output, tagTranscoderNote), text)
}

// findNote returns the text of the note in message, or "".
func findNote(message []byte) string {
	note := findLastValue(message, tagTranscoderNote)
	return strings.ToValidUTF8(string(note[:min(len(note), maxNoteSize)]), "?")
}

// describeIgnoredField returns a warning if container, which has no children, has an unknown field that could
// hold spans. Otherwise it returns "".
func describeIgnoredField(message messageType, container []byte) string {
	if note := findNote(container); note != "" {
		return note
	}
	for reader := (fieldReader{data: container}); reader.readField(); {
		number, wireType := protowire.DecodeTag(reader.tag)
		if message.findField(uint64(number)) == nil && wireType == protowire.BytesType && len(reader.getValue()) > 0 {
			return formatIgnoredField(message, fmt.Sprintf("field %d", number))
		}
	}
	return ""
}

func formatIgnoredField(message messageType, field string) string {
	return fmt.Sprintf("expected %s, found the unknown %s, whose content is not saved",
		schema[message][message.getChildNumber()].name, field)
}

// renameDeprecatedFields returns request with the elements of each deprecated field as further scope_spans.
// A sender that fills both fields sends exact copies, which count once. Malformed input stays malformed.
func renameDeprecatedFields(request []byte) []byte {
	output := make([]byte, 0, len(request))
	resources := fieldReader{data: request}
	for offset := 0; resources.readField(); offset = resources.end {
		if resources.tag != tagResourceSpans {
			output = append(output, request[offset:resources.end]...)
			continue
		}
		var start int
		output, start = beginValue(append(output, tagResourceSpans))
		fields, copiedSize := fieldReader{data: resources.getValue()}, 0
		for ; fields.readField(); copiedSize = fields.end {
			if fields.tag == tagDeprecatedScopeSpans {
				output = appendBytesField(output, tagContainerChild, fields.getValue())
			} else {
				output = append(output, fields.data[copiedSize:fields.end]...)
			}
		}
		output = endValue(append(output, fields.data[copiedSize:]...), start)
	}
	return append(output, request[resources.end:]...)
}
