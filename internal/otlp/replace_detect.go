package otlp

import (
	"math"

	"flowdedup/internal/otlp/wire"
)

// Replacements lists the parts of a request that a TextReplacer changes.
type Replacements struct {
	// SpanIndexes is an argument of TextReplacer.ReplaceInSpans.
	SpanIndexes []int
	// ChangesContext is true for a resource or a scope.
	ChangesContext bool
}

// IsEmpty reports whether the request stays as it is.
func (r *Replacements) IsEmpty() bool { return len(r.SpanIndexes) == 0 && !r.ChangesContext }

// ReplacementDetector tells whether a TextReplacer changes the parts of a valid request. It is not safe for concurrent
// use.
type ReplacementDetector struct {
	walker replacementWalker
	field  []byte
}

// NewDetector returns a detector that never calls OnReplace.
func (t *TextReplacer) NewDetector() *ReplacementDetector {
	silent := *t
	silent.OnReplace = nil
	return &ReplacementDetector{walker: replacementWalker{TextReplacer: &silent, minNumber: math.Pow10(t.MinSize - 1)}}
}

// ChangesSpan takes the fields of a span.
func (d *ReplacementDetector) ChangesSpan(span []byte) bool {
	return d.changesMessage(wire.SpanMessage, span)
}

// ChangesResource takes the fields of a ResourceSpans.
func (d *ReplacementDetector) ChangesResource(fields []byte) bool {
	return d.changesMessage(wire.ResourceSpansMessage, fields)
}

// ChangesScope takes the fields of a ScopeSpans.
func (d *ReplacementDetector) ChangesScope(fields []byte) bool {
	return d.changesMessage(wire.ScopeSpansMessage, fields)
}

// ChangesSlot takes the arguments of IsValidSlot. It disregards the key of a value slot, which may be exempt.
func (d *ReplacementDetector) ChangesSlot(literal []byte, fieldTag byte) bool {
	if fieldTag != 0 {
		d.field = append(append(d.field[:0], fieldTag), literal...)
		return d.ChangesSpan(d.field)
	}
	value := getSlotContent(literal)
	if offset := findText(value); offset != 0 {
		return d.walker.replaceText(value[offset:]) != nil
	}
	return d.changesMessage(wire.AnyValueMessage, value)
}

func (d *ReplacementDetector) changesMessage(message wire.MessageType, data []byte) bool {
	d.walker = replacementWalker{TextReplacer: d.walker.TextReplacer, minNumber: d.walker.minNumber, request: data}
	d.walker.visitMessage(message, data, 0, 0)
	return d.walker.output != nil || d.walker.isInvalid
}
