package otlp

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
)

// spanEncoder is the state with which a scan also encodes its request as Columns. A span that matches a template needs
// no parsing: its constant bytes are known to be valid, and the template has its label terms.
type spanEncoder struct {
	// dictionary is nil if the scan does not encode.
	dictionary *Dictionary
	writer     columns.Writer
	match      template.Match
	hintReader hintReader
	// The current resource and scope are pending until their first accepted span.
	resourceContext, scopeContext     columns.Context
	isResourcePending, isScopePending bool
	// The buffers hold contexts of several fields, and a span that lacks template.Padding.
	resourceBuffer, scopeBuffer, spanBuffer []byte
}

// useContext validates the fields of a container, unless the dictionary has them, and makes a resource the current one.
func (s *scanState) useContext(message messageType, fields []byte) (columns.Context, error) {
	var hash uint64
	isAdmitted := false
	if s.dictionary != nil && len(fields) <= exemptContextSize {
		hash = xxh3.Hash(fields) + uint64(message)*goldenRatio
		entry, isTaken := s.dictionary.findContext(hash, fields)
		if entry != nil && (entry.resource != nil) == (message == resourceSpansMessage) {
			if entry.resource != nil {
				s.restoreResource(entry.resource)
			}
			return entry.Context, nil
		}
		isAdmitted = !isTaken && s.dictionary.admitHash(hash)
	}
	if err := s.parseContext(message, fields); err != nil || !isAdmitted {
		return columns.Context{Fields: fields}, err
	}
	entry := &contextEntry{Context: columns.Context{Fields: bytes.Clone(fields)}}
	if message == resourceSpansMessage {
		entry.resource = s.saveResource()
	}
	s.dictionary.addContext(hash, entry)
	return entry.Context, nil
}

// encodeSpan is scanSpan for a scan that encodes.
func (s *scanState) encodeSpan(span []byte) error {
	if cap(span)-len(span) < template.Padding {
		s.spanBuffer = append(slices.Grow(s.spanBuffer[:0], len(span)+template.Padding), span...)
		span = s.spanBuffer
	}
	hints := s.hintReader.readHints(&s.dictionary.hints)
	matched := s.matchHints(span, hints)
	if matched != nil && matched.isComplete && s.match.SpanID != 0 && *s.match.TraceID != [traceIDSize]byte{} {
		s.addTemplateSpan(&matched.templateSummary, &s.match.Values)
		s.writeSpan(span, matched, nil)
		return nil
	}
	if isAccepted, err := s.summarizeSpan(span); !isAccepted {
		return err
	}
	traceID := s.traceID
	if matched == nil {
		matched = s.learnTemplate(span, hints)
	}
	s.writeSpan(span, matched, traceID)
	return nil
}

// writeSpan writes a span that has matched, or else one of traceID without a template.
func (s *scanState) writeSpan(span []byte, matched *spanTemplate, traceID []byte) {
	if s.isResourcePending {
		s.writer.BeginGroup(&s.resourceContext, &s.scopeContext)
	} else if s.isScopePending {
		s.writer.BeginGroup(nil, &s.scopeContext)
	}
	s.isResourcePending, s.isScopePending = false, false
	if matched == nil {
		s.writer.AddInlineSpan(span, (*[traceIDSize]byte)(traceID))
		return
	}
	for index := range matched.matcher.GetSlotCount() {
		literal, _ := matched.matcher.GetSlot(span, &s.match, index)
		s.writer.AddLiteral(literal)
	}
	s.writer.AddSpan(matched.id, &s.match.Values)
}

// matchHints returns a template that span matches with valid slots, or nil.
func (s *scanState) matchHints(span []byte, hints spanHints) *spanTemplate {
	table := &s.dictionary.hints
	for rank, key := range hints {
		for hinted, way := table.findTemplate(key, 0); hinted != nil; hinted, way = table.findTemplate(key, way) {
			if s.matchTemplate(span, hinted) && (!hinted.isComplete || s.checkSlots(span, hinted)) {
				// Moving a sample of the matches to the front orders the hints by frequency, with few writes.
				if rank > 0 || way > 1 && s.match.SpanID%64 == 0 {
					table.addHint(hints[0], hinted)
				}
				return hinted
			}
		}
	}
	return nil
}

func (s *scanState) matchTemplate(span []byte, candidate *spanTemplate) bool {
	return candidate.matcher.MatchSpan(span, s.writer.GetPackedBuffer(), &s.match)
}

// checkSlots reports whether the slots of a span that has matched are valid.
func (s *scanState) checkSlots(span []byte, matched *spanTemplate) bool {
	for index := range matched.matcher.GetSlotCount() {
		literal, tag := matched.matcher.GetSlot(span, &s.match, index)
		isString := tag == 0 && literal[0] < 0x80 && findText(literal[1:]) != 0
		if !isString && !isValidSlot(literal, tag) {
			return false
		}
	}
	return true
}

// isValidSlot validates a result of template.Matcher.GetSlot.
func isValidSlot(literal []byte, fieldTag byte) bool {
	_, prefixSize := binary.Uvarint(literal)
	switch content := literal[prefixSize:]; {
	case fieldTag == 0:
		return findText(content) != 0 || isInteger(content) || validateMessage(anyValueMessage, content, 0) == nil
	case fieldTag == tagEvent && skipPlainEvent(content):
		return true
	}
	field := fieldReader{data: literal, tag: uint64(fieldTag), start: prefixSize, end: len(literal)}
	return field.validateField(spanMessage, 0) == nil
}

// isInteger reports whether value, an AnyValue, is exactly one integer.
func isInteger(value []byte) bool {
	if len(value) < 2 || value[0] != tagIntValue {
		return false
	}
	_, size := binary.Uvarint(value[1:])
	return size == len(value)-1
}

// learnTemplate returns a template that span, which was parsed last, matches, or nil. A span whose name and tag values
// are new uses the template of its general shape, so that unique names add no entries.
func (s *scanState) learnTemplate(span []byte, hints spanHints) *spanTemplate {
	specific, general, isSuitable := s.hashShapes(span)
	if !isSuitable {
		return nil
	}
	if matched := s.matchShape(span, specific); matched != nil {
		s.dictionary.hints.addHint(hints[0], matched)
		s.dictionary.hints.addHint(hints[1], matched)
		return matched
	}
	return s.matchShape(span, general)
}

// matchShape returns the template of shape, after adding or generalizing it so that span matches, or nil.
func (s *scanState) matchShape(span []byte, shape uint64) *spanTemplate {
	var earlier template.Definition
	if current, isKnown := s.dictionary.findTemplate(shape); current != nil {
		if s.matchTemplate(span, current) {
			return current
		}
		earlier = current.definition
	} else if isKnown || !s.dictionary.admitHash(shape) {
		return nil
	}
	if s.dictionary.isFull.Load() {
		return nil
	}
	definition := buildDefinition(span, earlier)
	if definition == nil {
		s.dictionary.excludeShape(shape)
		return nil
	}
	common, err := s.summarizeTemplate(definition)
	added := &spanTemplate{templateSummary: common, matcher: template.NewMatcher(definition), definition: definition}
	if err != nil || !s.matchTemplate(span, added) {
		return nil
	}
	return s.dictionary.addTemplate(shape, added)
}
