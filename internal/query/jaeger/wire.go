package jaeger

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of OTLP's messages.
const (
	resourceSpansField = 1
	// ResourceSpans and ScopeSpans have the same layout.
	headerField, childField = 1, 2

	resourceAttributeField            = 1
	scopeNameField, scopeVersionField = 1, 2

	traceIDField, spanIDField                 = 1, 2 // in Span and Link
	traceStateField, parentIDField            = 3, 4
	spanNameField, spanKindField              = 5, 6
	startTimeField, endTimeField              = 7, 8
	spanAttributeField, eventField, linkField = 9, 11, 13
	statusField                               = 15

	droppedAttributesField, droppedEventsField, droppedLinksField = 10, 12, 14

	eventTimeField, eventNameField, eventAttributeField = 1, 2, 3
	statusMessageField, statusCodeField                 = 2, 3

	keyField, valueField = 1, 2
	elementField         = 1 // in ArrayValue and KeyValueList

	stringField, boolField, intField, doubleField, arrayField, mapField, bytesField = 1, 2, 3, 4, 5, 6, 7
)

// message is a valid message in the normal form of package otlp. It is read in place, because a decoded event or
// attribute can take a hundred times the size of its encoding.
type message []byte

// field has data if it is length-delimited, and otherwise integer.
type field struct {
	number  protowire.Number
	data    message
	integer uint64
}

// readField returns the first field of m and the following ones. Malformed input ends the message.
func (m message) readField() (result field, rest message) {
	number, wireType, size := protowire.ConsumeTag(m)
	if size < 0 {
		return field{}, nil
	}
	m, result.number = m[size:], number
	switch wireType {
	case protowire.BytesType:
		result.data, size = protowire.ConsumeBytes(m)
	case protowire.VarintType:
		result.integer, size = protowire.ConsumeVarint(m)
	case protowire.Fixed64Type:
		result.integer, size = protowire.ConsumeFixed64(m)
	default:
		size = protowire.ConsumeFieldValue(number, wireType, m)
	}
	if size < 0 {
		return field{}, nil
	}
	return result, m[size:]
}

// getField returns a singular field, or the zero value if m lacks it.
func (m message) getField(number protowire.Number) (result field) {
	for len(m) > 0 {
		result, m = m.readField()
		if result.number == number {
			return result
		}
	}
	return field{}
}

// iterateMessages yields the elements of a repeated field.
func (m message) iterateMessages(number protowire.Number) iter.Seq[message] {
	return func(yield func(message) bool) {
		for rest := m; len(rest) > 0; {
			var next field
			next, rest = rest.readField()
			if next.number == number && !yield(next.data) {
				return
			}
		}
	}
}
