package otlp

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/otlp/wire"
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
	// writer points to ownWriter, except in EncodeLosslessly.
	writer    *columns.Writer
	ownWriter columns.Writer
}

// useContext validates the fields of a container, unless the dictionary has them, and makes a resource the current one.
func (s *scanState) useContext(message wire.MessageType, fields []byte) (columns.Context, error) {
	var hash uint64
	isAdmitted := false
	if s.dictionary != nil && len(fields) <= exemptContextSize {
		hash = xxh3.Hash(fields) + uint64(message)*goldenRatio
		entry, isTaken := s.dictionary.findContext(hash)
		if entry.resource != nil {
			prefetch.LoadValue(entry.resource)
		}
		if isTaken && (entry.resource != nil) == (message == wire.ResourceSpansMessage) && bytes.Equal(entry.Fields, fields) {
			if entry.resource != nil {
				s.restoreResource(entry.resource)
			}
			return entry.Context, nil
		}
		isAdmitted = !isTaken && !s.dictionary.isNearlyFull.Load() &&
			s.dictionary.sightings.countSighting(hash, sharedSightings)
	}
	if err := s.parseContext(message, fields); err != nil || !isAdmitted {
		return columns.Context{Fields: fields}, err
	}
	entry := contextEntry{Context: columns.Context{Fields: bytes.Clone(fields)}}
	if message == wire.ResourceSpansMessage {
		entry.resource = s.saveResource()
	}
	return s.dictionary.addContext(hash, entry), nil
}

// encodeHintedSpans advances reader, which is in a ScopeSpans, over the spans that their first hinted templates
// summarize, and returns their number. It leaves every other field to the general path.
func (s *scanState) encodeHintedSpans(reader *wire.FieldReader) (count int) {
	for ; ; count++ {
		start, end := wire.FindChild(reader.Data, reader.End)
		span, hinted := reader.Data[start:end], s.lookahead.getTemplate()
		if end == 0 || !hinted.isComplete {
			return count
		}
		literals, packed := s.writer.GetLiteralBuffer(len(span)), s.writer.GetPackedBuffer()
		if !hinted.matcher.MatchSpan(span, literals, packed, &s.match) || !s.tryAddMatch(span, hinted) {
			return count
		}
		reader.End = end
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
	if match.SpanID == 0 || match.TraceID == [wire.TraceIDSize]byte{} {
		return false
	}
	if s.writer == &s.ownWriter {
		common := s.applyLabelSlots(&matched.templateSummary, s.writer.GetPendingLiterals(match))
		s.addTemplateSpan(common, &match.TraceID, match.SpanID, match.ParentID, match.StartTime, match.EndTime)
		if evaluated := matched.keep; evaluated != nil {
			s.addTemplateMatches(evaluated, s.keep.findCandidates(evaluated, match.StartTime, match.EndTime),
				s.writer.GetPackedBuffer()[:match.PackedSize], s.writer.GetPendingLiterals(match))
		}
	} else {
		// The process that logs the record summarizes it.
		s.addServiceToBatch()
		s.batch.SpanCount++
	}
	s.writeContexts()
	s.writer.AddSpan(matched.id, matched.matcher.GetSlotCount(), match)
	return true
}

// encodeSpan is scanSpan for a scan that encodes.
func (s *scanState) encodeSpan(span []byte) error {
	matched := s.lookahead.getTemplate()
	s.lookahead.skipSpan()
	if cap(span)-len(span) < template.Padding {
		s.spanBuffer = append(slices.Grow(s.spanBuffer[:0], len(span)+template.Padding), span...)
		span = s.spanBuffer
	}
	var shapes spanShapes
	isFrequent := false
	// encodeHintedSpans has tried a complete template.
	if matched.isComplete || !s.matchTemplate(span, matched) {
		shapes = s.hashShapes(span)
		matched, isFrequent = s.matchHintedShapes(span, shapes)
	}
	if matched != nil && matched.isComplete && !isFrequent && s.tryAddMatch(span, matched) {
		return nil
	}
	if isAccepted, err := s.summarizeSpan(span); !isAccepted {
		return err
	}
	traceID := (*[wire.TraceIDSize]byte)(s.traceID)
	if matched == nil || isFrequent {
		matched = s.learnTemplate(span, shapes, isFrequent)
	}
	if matched == nil {
		s.match.LiteralSize = 0
		s.writeContexts()
		s.writer.AddInlineSpan(span, traceID)
		return nil
	}
	s.writeContexts()
	s.writer.AddSpan(matched.id, matched.matcher.GetSlotCount(), &s.match)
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

func (s *scanState) matchTemplate(span []byte, candidate *spanTemplate) bool {
	return candidate != noTemplate &&
		candidate.matcher.MatchSpan(span, s.writer.GetLiteralBuffer(len(span)), s.writer.GetPackedBuffer(), &s.match)
}

// IsValidSlot validates a result of template.Matcher.TakeUncheckedSlot.
func IsValidSlot(literal []byte, fieldTag byte) bool {
	content := getSlotContent(literal)
	switch {
	case fieldTag == 0:
		return findText(content) != 0 || isInteger(content) || wire.ValidateMessage(wire.AnyValueMessage, content, 0) == nil
	case fieldTag == wire.TagEvent && wire.SkipPlainEvent(content):
		return true
	}
	field := wire.FieldReader{Data: literal, Tag: uint64(fieldTag), Start: len(literal) - len(content), End: len(literal)}
	return field.ValidateField(wire.SpanMessage, 0) == nil
}

func getSlotContent(literal []byte) []byte {
	_, prefixSize := binary.Uvarint(literal)
	return literal[prefixSize:]
}

// isInteger reports whether value, an AnyValue, is exactly one integer.
func isInteger(value []byte) bool {
	if len(value) < 2 || value[0] != wire.TagIntValue {
		return false
	}
	_, size := binary.Uvarint(value[1:])
	return size == len(value)-1
}
