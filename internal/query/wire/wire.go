// Package wire reads the fields and the attribute values of stored OTLP without decoding it.
package wire

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of OTLP's messages.
const (
	ResourceSpansField = 1
	// ResourceSpans and ScopeSpans have the same layout.
	HeaderField, ChildField = 1, 2

	ResourceAttributeField            = 1
	ScopeNameField, ScopeVersionField = 1, 2

	TraceIDField, SpanIDField                 = 1, 2 // in Span and Link
	TraceStateField, ParentIDField            = 3, 4
	SpanNameField, SpanKindField              = 5, 6
	StartTimeField, EndTimeField              = 7, 8
	SpanAttributeField, EventField, LinkField = 9, 11, 13
	StatusField                               = 15

	DroppedAttributesField, DroppedEventsField, DroppedLinksField = 10, 12, 14

	EventTimeField, EventNameField, EventAttributeField = 1, 2, 3
	StatusMessageField, StatusCodeField                 = 2, 3

	KeyField, ValueField = 1, 2
	ElementField         = 1 // in ArrayValue and KeyValueList

	StringField, BoolField, IntField, DoubleField, ArrayField, MapField, BytesField = 1, 2, 3, 4, 5, 6, 7
)

// Message is a valid message in the normal form of package otlp. It is read in place, because a decoded event or
// attribute can take a hundred times the size of its encoding.
type Message []byte

// Field has data if it is length-delimited, and otherwise integer.
type Field struct {
	Number  protowire.Number
	Data    Message
	Integer uint64
}

// ReadField returns the first field of m and the following ones. Malformed input ends the message.
func (m Message) ReadField() (result Field, rest Message) {
	number, wireType, size := protowire.ConsumeTag(m)
	if size < 0 {
		return Field{}, nil
	}
	m, result.Number = m[size:], number
	switch wireType {
	case protowire.BytesType:
		result.Data, size = protowire.ConsumeBytes(m)
	case protowire.VarintType:
		result.Integer, size = protowire.ConsumeVarint(m)
	case protowire.Fixed64Type:
		result.Integer, size = protowire.ConsumeFixed64(m)
	default:
		size = protowire.ConsumeFieldValue(number, wireType, m)
	}
	if size < 0 {
		return Field{}, nil
	}
	return result, m[size:]
}

// GetField returns a singular field, or the zero value if m lacks it.
func (m Message) GetField(number protowire.Number) (result Field) {
	for len(m) > 0 {
		result, m = m.ReadField()
		if result.Number == number {
			return result
		}
	}
	return Field{}
}

// IterateMessages yields the elements of a repeated field.
func (m Message) IterateMessages(number protowire.Number) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for rest := m; len(rest) > 0; {
			var next Field
			next, rest = rest.ReadField()
			if next.Number == number && !yield(next.Data) {
				return
			}
		}
	}
}
