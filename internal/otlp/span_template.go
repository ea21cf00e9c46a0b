package otlp

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/template"
	"flowdedup/internal/platform/model"
)

const (
	// A span with more fields, or more events and links, gets no template.
	maxTemplateFields = 160
	maxTemplateEvents = 32
	// A larger field is always a slot.
	maxConstantFieldSize = 12 << 10
)

// spanTemplate is a template with what its spans' summaries have in common. It fills three cache lines, of which most
// spans need the first two.
type spanTemplate struct {
	matcher template.Matcher
	id      columns.EntryID
	templateSummary
	definition template.Definition
	_          [8]byte
}

// templateSummary is the part of a summary that a template decides under some rules.
type templateSummary struct {
	// isComplete is false if a span must be parsed, because it has links or a variable part can affect its summary.
	isComplete bool
	class      summary.Class
	terms      [2]spanTerms
}

// summarizeTemplate parses the example of definition, which replaces the current span.
func (s *scanState) summarizeTemplate(definition template.Definition) (result templateSummary, err error) {
	example := definition.GetExample()
	if err := s.parseSpan(example); err != nil {
		return result, err
	}
	result = templateSummary{isComplete: len(s.linkTargets) == 0, class: s.getClass()}
	for index := range s.labelers {
		result.isComplete = result.isComplete && len(s.labelers[index].tags) <= maxMaskedTags
		result.terms[index] = s.labelers[index].saveSpanTerms(s.name, s.statusCode)
	}
	result.isComplete = result.isComplete && !s.keep.evaluateTemplate(definition).MayMatch()
	reader := fieldReader{data: example}
	for part := range definition.IterateParts {
		for reader.end <= part.Offset {
			if !reader.readField() {
				return result, errMalformedTemplate
			}
		}
		switch reader.tag {
		case tagSpanAttribute:
			result.isComplete = result.isComplete && part.Kind != template.FieldSlot &&
				!s.isTagKey(findLastValue(reader.getValue(), tagKey))
		case tagSpanName, tagStatus, tagLink:
			result.isComplete = false
		}
	}
	return result, nil
}

// addTemplateSpan adds the summary of a span whose templateSummary is complete.
func (s *scanState) addTemplateSpan(
	common *templateSummary, traceID *[traceIDSize]byte, spanID, parentID, startTime, endTime uint64,
) {
	s.addServiceToBatch()
	span := s.batch.AddSpan((*model.TraceID)(traceID), uint64(GetSpanDuration(startTime, endTime)))
	span.ID, span.ParentID, span.Class = spanID, parentID, common.class
	span.TimeDigest = summary.NewTimeDigest(startTime, endTime)
	var isIgnored, wasIgnored bool
	span.Label, isIgnored = s.labelers[0].computeSavedLabel(&common.terms[0], span)
	if len(s.labelers) > 1 {
		span.PreviousLabel, wasIgnored = s.labelers[1].computeSavedLabel(&common.terms[1], span)
	}
	if s.batch.HasIgnoreFlags {
		span.SetIgnoreFlags(isIgnored, wasIgnored)
	}
}

// hashShapes returns two hashes of the span that was parsed last. Spans with an equal general shape have the same
// fields, attribute keys and event names, in the same order. The specific shape adds what determines the label.
func (s *scanState) hashShapes(span []byte) (specific, general uint64, isSuitable bool) {
	specific = xxh3.HashSeed(s.name, uint64(s.statusCode))
	reader := fieldReader{data: span}
	eventCount := 0
	for count, offset := 0, 0; reader.readField(); count, offset = count+1, reader.end {
		if reader.tag == tagEvent || reader.tag == tagLink {
			eventCount++
		}
		if count == maxTemplateFields || eventCount > maxTemplateEvents {
			return 0, 0, false
		}
		term := reader.tag
		switch value := reader.getValue(); reader.tag {
		case tagTraceID, tagSpanID, tagTraceState, tagSpanName, tagStartTime, tagEndTime, tagLink, tagStatus:
		case tagParentID:
			term += uint64(len(value)) << 8
		case tagSpanAttribute:
			key, _ := splitAttribute(value)
			term += uint64(reader.start-offset) << 8
			if term = xxh3.HashSeed(key, term); s.isTagKey(key) {
				specific = xxh3.HashSeed(value, specific)
			}
		case tagEvent:
			term = xxh3.HashSeed(findLastValue(value, tagEventName), term)
		default:
			term = xxh3.HashSeed(value, term)
		}
		general = mixHash(general, term)
	}
	return mixHash(general, specific), general, true
}

func mixHash(hash, term uint64) uint64 {
	high, low := bits.Mul64(hash^term^0xa0761d6478bd642f, 0xe7037ed1a0b428db)
	return high ^ low
}

// buildDefinition returns a template for an accepted span, or nil. What is variable in earlier, which is nil or a
// template of the same shape, or differs from it, is variable in the result. So a shape's templates converge.
func buildDefinition(span []byte, earlier template.Definition) template.Definition {
	var builder template.Builder
	var earlierParts []template.Part
	for part := range earlier.IterateParts {
		earlierParts = append(earlierParts, part)
	}
	reader, example := fieldReader{data: span}, fieldReader{data: earlier.GetExample()}
	for offset := 0; reader.readField(); offset = reader.end {
		field := templateField{data: span[offset:reader.end], tag: reader.tag, valueStart: reader.start - offset}
		field.earlier = field.data
		if earlierOffset := example.end; example.readField() {
			field.earlier = example.data[earlierOffset:example.end]
		}
		for ; len(earlierParts) > 0 && earlierParts[0].Offset < example.end; earlierParts = earlierParts[1:] {
			field.earlierKind = earlierParts[0].Kind
		}
		field.addTo(&builder)
	}
	return builder.Finish()
}

// templateField is a field of a span, with its counterpart in the example of an earlier template.
type templateField struct {
	data, earlier []byte
	tag           uint64
	valueStart    int
	// earlierKind is that of the last part in earlier.
	earlierKind template.Kind
}

// fixedParts is constant.
var fixedParts = map[uint64]template.Kind{
	tagTraceID: template.TraceID, tagSpanID: template.SpanID, tagParentID: template.ParentID,
	tagStartTime: template.StartTime, tagEndTime: template.EndTime,
}

func (f *templateField) addTo(builder *template.Builder) {
	if kind, isFixed := fixedParts[f.tag]; isFixed {
		builder.AddFixedField(f.data[:f.valueStart], kind, len(f.data)-f.valueStart)
		return
	}
	canBeSlot := f.data[0] < 0x80 && protowire.Type(f.tag&7) == protowire.BytesType
	switch {
	case !canBeSlot:
		builder.AddConstant(f.data)
	case f.earlierKind == template.FieldSlot || len(f.data) > maxConstantFieldSize || f.tag == tagLink:
		builder.AddFieldSlot(f.data[0])
	case f.tag == tagEvent && f.tryAddEvent(builder), f.tag == tagSpanAttribute && f.tryAddAttribute(builder):
	case f.tag != tagEvent && bytes.Equal(f.data, f.earlier):
		builder.AddConstant(f.data)
	default:
		builder.AddFieldSlot(f.data[0])
	}
}

// tryAddEvent adds an event that differs from the earlier one only in its time.
func (f *templateField) tryAddEvent(builder *template.Builder) bool {
	reader := fieldReader{data: f.data, end: f.valueStart}
	return reader.findField(tagEventTime) && builder.TryAddEvent(f.data, f.earlier, reader.start)
}

// tryAddAttribute adds an attribute that consists of a key and a value, in either order.
func (f *templateField) tryAddAttribute(builder *template.Builder) bool {
	var value fieldReader
	var lengthStart, fieldCount int
	reader := fieldReader{data: f.data, end: f.valueStart}
	for offset := reader.end; reader.readField(); offset, fieldCount = reader.end, fieldCount+1 {
		if f.data[offset] == tagValue {
			value, lengthStart = reader, offset+1
		}
	}
	if fieldCount != 2 || lengthStart == 0 {
		return false
	}
	// Only the text of a string may vary without a check of its encoding.
	textStart := value.end
	if offset := findText(value.getValue()); offset != 0 {
		textStart = value.start + offset
	}
	return !f.earlierKind.IsValueSlot() && builder.TryAddDigits(f.data, f.earlier, textStart, value.end) ||
		builder.TryAddValueSlot(f.data, f.valueStart, lengthStart, value.end)
}

// findText returns the offset of the text in an AnyValue that is exactly one string of under 16 KiB, or else zero.
func findText(value []byte) int {
	switch size := len(value); {
	case size < 2 || value[0] != tagStringValue:
	case size < 0x82 && int(value[1]) == size-2:
		return 2
	case size >= 0x83 && size < 1<<14 && int(binary.LittleEndian.Uint16(value[1:])) == (size-3)&0x7f|0x80|(size-3)>>7<<8:
		return 3
	}
	return 0
}
