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
	HeaderField = 1
	ChildField  = 2

	ResourceAttributeField = 1
	ScopeNameField         = 1
	ScopeVersionField      = 2

	// Span and Link have the same ID fields.
	TraceIDField       = 1
	SpanIDField        = 2
	TraceStateField    = 3
	ParentIDField      = 4
	SpanNameField      = 5
	SpanKindField      = 6
	StartTimeField     = 7
	EndTimeField       = 8
	SpanAttributeField = 9
	EventField         = 11
	LinkField          = 13
	StatusField        = 15

	DroppedAttributesField = 10
	DroppedEventsField     = 12
	DroppedLinksField      = 14

	EventTimeField      = 1
	EventNameField      = 2
	EventAttributeField = 3
	StatusMessageField  = 2
	StatusCodeField     = 3

	KeyField     = 1
	ValueField   = 2
	ElementField = 1 // in ArrayValue and KeyValueList

	StringField = 1
	BoolField   = 2
	IntField    = 3
	DoubleField = 4
	ArrayField  = 5
	MapField    = 6
	BytesField  = 7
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
