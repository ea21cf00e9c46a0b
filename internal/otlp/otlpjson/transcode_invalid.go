package otlpjson

import (
	"fmt"

	"github.com/go-json-experiment/json/jsontext"

	"flowdedup/internal/otlp/wire"
)

// invalidValues tracks the well-formed JSON values that do not fit their field. Such a value invalidates the
// innermost span or container that encloses it, whose spans become placeholders that Scan rejects.
type invalidValues struct {
	// hasInvalidValue applies to the innermost open span or container.
	hasInvalidValue bool
	// firstError describes the document's first invalid value. Locating a value reads the document up to it.
	firstError error
	// noteEnd is an offset in the output at or before the end of the note with firstError, or zero without a note.
	noteEnd int
	// spanCount counts the spans that have been read, and childCount the containers too.
	spanCount, childCount int
}

// transcodeChild transcodes a span or a container, or placeholders for its spans if it has an invalid value.
func (t *transcoder) transcodeChild(message wire.MessageType) error {
	start, firstSpan, isParentInvalid := len(t.output), t.spanCount, t.hasInvalidValue
	t.hasInvalidValue = false
	if t.childCount++; message == wire.SpanMessage {
		t.spanCount++
	}
	err := t.transcodeMessage(message, 0)
	if t.hasInvalidValue {
		if t.output = t.output[:start]; t.noteEnd > start {
			t.noteEnd = 0
		}
		if t.warningEnd > start {
			t.warningEnd = 0
		}
		t.appendPlaceholders(message, t.spanCount-firstSpan)
	}
	t.hasInvalidValue = isParentInvalid
	return err
}

// appendPlaceholders appends the fields of a message with spanCount spans that have no IDs.
func (t *transcoder) appendPlaceholders(message wire.MessageType, spanCount int) {
	if message == wire.SpanMessage {
		if t.noteEnd == 0 {
			t.output = wire.AppendNote(t.output, "invalid OTLP/JSON value: "+t.firstError.Error())
			t.noteEnd = len(t.output)
		}
		return
	}
	child, childCount := wire.ScopeSpansMessage, 1
	if message == wire.ScopeSpansMessage {
		child, childCount = wire.SpanMessage, spanCount
	}
	for range childCount {
		var start int
		t.output, start = wire.BeginValue(append(t.output, wire.TagContainerChild))
		t.appendPlaceholders(child, spanCount)
		t.output = wire.EndValue(t.output, start)
	}
}

// recordInvalidValue follows the reading of text, which is no value of field.
func (t *transcoder) recordInvalidValue(field *wire.FieldSchema, text []byte) {
	if t.hasInvalidValue = true; t.firstError == nil {
		t.firstError = t.newValueError(t.offset, quoteInput(string(text), 40)+" is not a valid "+field.Name)
	}
}

// skipInvalidValue skips a value that should be of the kind expected. If that value should hold spans, their number is
// unknown, and the result is an error.
func (t *transcoder) skipInvalidValue(holdsSpans bool, expected string) error {
	if t.hasInvalidValue = true; t.firstError == nil || holdsSpans {
		actual := jsontext.Value(t.input[t.offset:]).Kind()
		t.firstError = t.newValueError(t.offset+1, fmt.Sprintf("expected %s, found %s", expected, actual))
	}
	if holdsSpans {
		return t.firstError
	}
	_, _, err := t.readText()
	return err
}
