package otlp

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/prefetch"
)

// spanEncoder is the state with which a scan also encodes its request as Columns. A span that matches a template needs
// no parsing: its constant bytes are known to be valid, and the template has its label terms.
type spanEncoder struct {
	// dictionary is nil if the scan does not encode.
	dictionary *Dictionary
	match      template.Match
	lookahead  lookahead
	// The current resource and scope are pending until their first accepted span.
	resourceContext, scopeContext     columns.Context
	isResourcePending, isScopePending bool
	// The buffers hold contexts of several fields, and a span that lacks template.Padding.
	resourceBuffer, scopeBuffer, spanBuffer []byte
	writer                                  columns.Writer
}

// useContext validates the fields of a container, unless the dictionary has them, and makes a resource the current one.
func (s *scanState) useContext(message messageType, fields []byte) (columns.Context, error) {
	var hash uint64
	isAdmitted := false
	if s.dictionary != nil && len(fields) <= exemptContextSize {
		hash = xxh3.Hash(fields) + uint64(message)*goldenRatio
		entry, isTaken := s.dictionary.findContext(hash)
		if entry.resource != nil {
			prefetch.LoadValue(entry.resource)
		}
		if isTaken && (entry.resource != nil) == (message == resourceSpansMessage) && bytes.Equal(entry.Fields, fields) {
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
	entry := contextEntry{Context: columns.Context{Fields: bytes.Clone(fields)}}
	if message == resourceSpansMessage {
		entry.resource = s.saveResource()
	}
	return s.dictionary.addContext(hash, entry), nil
}

// encodeHintedSpans advances reader, which is in a ScopeSpans, over the spans that their first hinted templates
// summarize, and returns their number. It leaves every other field to the general path.
func (s *scanState) encodeHintedSpans(reader *fieldReader) (count int) {
	for ; ; count++ {
		start, end := findChild(reader.data, reader.end)
		span, hinted := reader.data[start:end], s.lookahead.getTemplate()
		if end == 0 || !hinted.isComplete {
			return count
		}
		literals, packed := s.writer.GetLiteralBuffer(len(span)), s.writer.GetPackedBuffer()
		if !hinted.matcher.MatchSpan(span, literals, packed, &s.match) || !s.tryAddMatch(span, hinted) {
			return count
		}
		reader.end = end
		s.lookahead.skipSpan()
	}
}

// tryAddMatch summarizes and writes a span that has matched a complete template, unless it has to be parsed because it
// is invalid or has a zero ID.
func (s *scanState) tryAddMatch(span []byte, matched *spanTemplate) bool {
	match := &s.match
	for match.HasUncheckedSlot() {
		if !IsValidSlot(matched.matcher.TakeUncheckedSlot(span, match)) {
			return false
		}
	}
	if match.SpanID == 0 || match.TraceID == [traceIDSize]byte{} {
		return false
	}
	s.addTemplateSpan(
		&matched.templateSummary, &match.TraceID, match.SpanID, match.ParentID, match.StartTime, match.EndTime)
	s.writeContexts()
	s.writer.AddSpan(matched.id, match)
	return true
}

// encodeSpan is scanSpan for a scan that encodes.
func (s *scanState) encodeSpan(span []byte) error {
	s.lookahead.skipSpan()
	if cap(span)-len(span) < template.Padding {
		s.spanBuffer = append(slices.Grow(s.spanBuffer[:0], len(span)+template.Padding), span...)
		span = s.spanBuffer
	}
	var hints spanHints
	hints[0], hints[1] = computeHints(span)
	matched := s.matchHints(span, hints)
	if matched != nil && matched.isComplete && s.tryAddMatch(span, matched) {
		return nil
	}
	if isAccepted, err := s.summarizeSpan(span); !isAccepted {
		return err
	}
	traceID := s.traceID
	if matched == nil {
		matched = s.learnTemplate(span, hints)
	}
	id := columns.Inline
	if matched != nil {
		id = matched.id
	} else {
		s.match = s.writer.PrepareInlineSpan(span, (*[traceIDSize]byte)(traceID))
	}
	s.writeContexts()
	s.writer.AddSpan(id, &s.match)
	return nil
}

// writeContexts must precede each span. A new resource has a new scope too.
func (s *scanState) writeContexts() {
	if s.isScopePending {
		s.beginGroup()
	}
}

func (s *scanState) beginGroup() {
	if s.isResourcePending {
		s.writer.BeginGroup(&s.resourceContext, &s.scopeContext, s.match.LiteralSize)
	} else {
		s.writer.BeginGroup(nil, &s.scopeContext, s.match.LiteralSize)
	}
	s.isResourcePending, s.isScopePending = false, false
}

// matchHints returns a template that span matches, or nil.
func (s *scanState) matchHints(span []byte, hints spanHints) *spanTemplate {
	table := &s.dictionary.hints
	for rank, key := range hints {
		for hinted, way := table.findTemplate(key, 0); hinted != nil; hinted, way = table.findTemplate(key, way) {
			if s.matchTemplate(span, hinted) {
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
	return candidate.matcher.MatchSpan(span, s.writer.GetLiteralBuffer(len(span)), s.writer.GetPackedBuffer(), &s.match)
}

// IsValidSlot validates a result of template.Matcher.TakeUncheckedSlot.
func IsValidSlot(literal []byte, fieldTag byte) bool {
	content := getSlotContent(literal)
	switch {
	case fieldTag == 0:
		return findText(content) != 0 || isInteger(content) || validateMessage(anyValueMessage, content, 0) == nil
	case fieldTag == tagEvent && skipPlainEvent(content):
		return true
	}
	field := fieldReader{data: literal, tag: uint64(fieldTag), start: len(literal) - len(content), end: len(literal)}
	return field.validateField(spanMessage, 0) == nil
}

func getSlotContent(literal []byte) []byte {
	_, prefixSize := binary.Uvarint(literal)
	return literal[prefixSize:]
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
	added = s.dictionary.addTemplate(shape, added)
	if earlier == nil && s.isLossless {
		// A shape's first template has one span's values as constants. Unless another span has them too, a node would
		// keep an entry that no other agent shares.
		return nil
	}
	return added
}
