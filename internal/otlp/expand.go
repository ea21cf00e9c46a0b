package otlp

import (
	"slices"

	"flowdedup/internal/otlp/compact"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// Expander converts compact fragments to OTLP, and keeps its buffers between traces. The zero value is ready.
type Expander struct{ rebuilder template.Rebuilder }

// ExpandFragments returns the spans of fragments as one TracesData, as they were received. It overwrites buffer.
func (e *Expander) ExpandFragments(buffer []byte, id *model.TraceID, fragments []compact.Fragment) ([]byte, error) {
	size := wire.AttributeWindowSize // With the spare capacity, a parser of the result stays on its fast path.
	for index := range fragments {
		size += fragments[index].Size
	}
	builder := wire.TraceBuilder{Output: slices.Grow(buffer[:0], size)}
	addSpan := func(resource, scope, span []byte) {
		builder.AddSpan(wire.SpanContext{Resource: resource, Scope: scope}, span)
	}
	for index := range fragments {
		if err := fragments[index].VisitSpans((*[wire.TraceIDSize]byte)(id), &e.rebuilder, addSpan); err != nil {
			return nil, err
		}
	}
	return builder.CloseContainers(), nil
}

// buildCompactFragment returns the encoded compact.Fragment of list, whose spans are at e.spanIndexes.
func (e *Extractor) buildCompactFragment(traceIndex int, list spanList) ([]byte, error) {
	defer e.compactBuilder.Reset()
	decoder, contextIndex := &e.decoder, int32(-1)
	for index := list.first; list.count > 0; index, list.count = e.spans[index].next, list.count-1 {
		if e.spans[index].context != contextIndex {
			contextIndex = e.spans[index].context
			e.compactBuilder.SetContext(e.contexts[contextIndex].Resource, e.contexts[contextIndex].Scope)
		}
		var values template.Values
		definition, literals, err := decoder.readSpan(&decoder.Spans[e.spanIndexes[index]], &values)
		if err != nil {
			return nil, err
		}
		e.compactBuilder.AddSpan(definition, &values, literals)
	}
	return e.compactBuilder.AppendEncoding(e.output[:0], e.GetTable(traceIndex)), nil
}
