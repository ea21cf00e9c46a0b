package tempo

import (
	"iter"
	"strings"

	"flowdedup/internal/otlp/filter"
	"flowdedup/internal/query/wire"
)

// maxTextSize limits a name, a key or a value in a response other than a trace.
const maxTextSize = 1 << 10

// storedSpan refers to the memory of a part.
type storedSpan struct {
	wire.Message
	resource wire.Message
	// resourceIndex counts the resources of the part.
	resourceIndex int
	isMatch       bool
}

// iterateSpans yields the spans of part, which is from stored.Trace.VisitParts, with the result of set.
func iterateSpans(part wire.Message, set *filter.Set) iter.Seq[*storedSpan] {
	return func(yield func(*storedSpan) bool) {
		var span storedSpan
		for resourceSpans := range part.IterateMessages(wire.ResourceSpansField) {
			evaluated := set.EvaluateResource(resourceSpans)
			span.resource, span.resourceIndex = resourceSpans.GetField(wire.HeaderField).Data, span.resourceIndex+1
			for scopeSpans := range resourceSpans.IterateMessages(wire.ChildField) {
				for span.Message = range scopeSpans.IterateMessages(wire.ChildField) {
					span.isMatch = set.MatchSpan(&evaluated, span.Message) != 0
					if !yield(&span) {
						return
					}
				}
			}
		}
	}
}

// visitAttributes passes the attributes of the span, then those of its events, and then those of its resource.
func (s *storedSpan) visitAttributes(visit func(scope filter.Field, tag wire.Tag)) {
	for attribute := range s.IterateMessages(wire.SpanAttributeField) {
		visit(filter.SpanAttribute, wire.ReadTag(attribute))
	}
	for event := range s.IterateMessages(wire.EventField) {
		for attribute := range event.IterateMessages(wire.EventAttributeField) {
			visit(filter.EventAttribute, wire.ReadTag(attribute))
		}
	}
	for attribute := range s.resource.IterateMessages(wire.ResourceAttributeField) {
		visit(filter.ResourceAttribute, wire.ReadTag(attribute))
	}
}

// getKeyword returns the literal for filter.Status or filter.Kind, or "" for an unknown code.
func (s *storedSpan) getKeyword(field filter.Field) string {
	code := s.GetField(wire.SpanKindField).Integer
	if field == filter.Status {
		code = s.GetField(wire.StatusField).Data.GetField(wire.StatusCodeField).Integer
	}
	if keywords := filter.ListKeywords(field); code < uint64(len(keywords)) {
		return keywords[code]
	}
	return ""
}

// formatValue returns at most maxTextSize bytes of the text of value.
func formatValue(value wire.Value) string {
	var text []byte
	value.VisitText(func(chunk []byte) { text = append(text, chunk[:min(len(chunk), maxTextSize-len(text))]...) })
	return strings.ToValidUTF8(string(text), "")
}
