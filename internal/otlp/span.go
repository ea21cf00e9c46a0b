package otlp

import (
	"encoding/binary"
	"fmt"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// spanParser validates a span and decodes the fields that the pipeline interprets. It is the one place that decides
// whether a span is accepted. The zero value computes no labels.
type spanParser struct {
	spanFields
	// linkTargets has the trace IDs of the span's links, except empty ones.
	linkTargets []model.TraceID

	labelers []labeler
	// KeyFilter has service.name and the labelers' tag keys.
	keyFilter   wire.KeyFilter
	valueBuffer []byte
}

// spanFields refers to the memory of the parsed span.
type spanFields struct {
	traceID, spanID, parentID, name []byte
	startTime, endTime              uint64
	statusCode, kind                int32
	hasInvalidLink                  bool
}

// parseSpan returns an error if data is malformed. Invalid IDs are reported by getRejection instead.
func (p *spanParser) parseSpan(data []byte) error {
	p.spanFields, p.linkTargets = spanFields{}, p.linkTargets[:0]
	for index := range p.labelers {
		p.labelers[index].beginSpan()
	}
	reader := wire.FieldReader{Data: data, End: p.parseCommonFields(data, p.parseLeadingIDs(data))}
	for ; reader.End < len(data) && reader.ReadField(); reader.End = p.parseCommonFields(data, reader.End) {
		var err error
		switch value := reader.GetValue(); reader.Tag {
		case wire.TagSpanAttribute:
			err = p.parseAttribute(value)
		case wire.TagTraceID:
			p.traceID = value
		case wire.TagSpanID:
			p.spanID = value
		case wire.TagParentID:
			p.parentID = value
		case wire.TagSpanName:
			p.name = value
		case wire.TagSpanKind:
			p.kind = int32(wire.DecodeNumber(wire.EnumKind, value))
		case wire.TagStartTime:
			p.startTime = binary.LittleEndian.Uint64(value)
		case wire.TagEndTime:
			p.endTime = binary.LittleEndian.Uint64(value)
		case wire.TagStatus:
			err = p.parseStatus(value)
		case wire.TagEvent:
			if !wire.SkipPlainEvent(value) {
				err = reader.ValidateField(wire.SpanMessage, 0)
			}
		case wire.TagLink:
			err = p.parseLink(value)
		default:
			err = reader.ValidateField(wire.SpanMessage, 0)
		}
		if err != nil {
			return err
		}
	}
	return reader.GetError()
}

// parseLeadingIDs decodes the IDs that most encoders write at fixed offsets, and returns the offset of the next field.
func (p *spanParser) parseLeadingIDs(data []byte) int {
	const spanIDField, parentIDField = 2 + wire.TraceIDSize, 4 + wire.TraceIDSize + wire.SpanIDSize
	const end = parentIDField + 2 + wire.SpanIDSize
	if len(data) < end || getLeadingTraceID(data) == nil ||
		binary.LittleEndian.Uint16(data[spanIDField:]) != wire.TagSpanID|wire.SpanIDSize<<8 {
		return 0
	}
	p.traceID, p.spanID = data[2:spanIDField], data[spanIDField+2:parentIDField]
	if binary.LittleEndian.Uint16(data[parentIDField:]) != wire.TagParentID|wire.SpanIDSize<<8 {
		return parentIDField
	}
	p.parentID = data[parentIDField+2 : end]
	return end
}

// parseTrailingIDs decodes fields, which start with the parent ID, if they are the three IDs in pdata's order.
func (p *spanParser) parseTrailingIDs(fields []byte) bool {
	spanIDField := 2 + int(fields[1])
	traceIDField := spanIDField + 2 + wire.SpanIDSize
	if len(fields) != traceIDField+2+wire.TraceIDSize || getLeadingTraceID(fields[traceIDField:]) == nil ||
		binary.LittleEndian.Uint16(fields[spanIDField:]) != wire.TagSpanID|wire.SpanIDSize<<8 {
		return false
	}
	p.parentID, p.spanID, p.traceID = fields[2:spanIDField], fields[spanIDField+2:traceIDField], fields[traceIDField+2:]
	return true
}

// parseCommonFields decodes the fields from data[offset] on that have a frequent and certainly valid encoding, and
// returns the offset of the first other field.
func (p *spanParser) parseCommonFields(data []byte, offset int) int {
	for offset+2 <= len(data) {
		field := data[offset:]
		tag, first := field[0], int(field[1])
		switch {
		case tag == wire.TagSpanAttribute:
			end := wire.SkipPlainAttributes(data, offset, wire.TagSpanAttribute, &p.keyFilter)
			if end < len(data) && data[end] == wire.TagSpanAttribute {
				return end
			}
			offset = end
		case tag == wire.TagStartTime && len(field) >= 18 && field[9] == wire.TagEndTime:
			p.startTime, p.endTime = binary.LittleEndian.Uint64(field[1:9]), binary.LittleEndian.Uint64(field[10:18])
			offset += 18
		case tag == wire.TagEndTime && len(field) >= 18 && field[9] == wire.TagStartTime:
			p.endTime, p.startTime = binary.LittleEndian.Uint64(field[1:9]), binary.LittleEndian.Uint64(field[10:18])
			offset += 18
		case first >= 0x80:
			return offset
		case tag == wire.TagSpanName && 2+first <= len(field):
			p.name = field[2 : 2+first]
			offset += 2 + first
		case tag == wire.TagSpanKind:
			p.kind = int32(first)
			offset += 2
		case tag == wire.TagStatus && first == 0,
			tag == wire.TagDroppedAttributes, tag == wire.TagDroppedEvents, tag == wire.TagDroppedLinks:
			offset += 2
		case tag == wire.TagSpanFlags&0x7f|0x80 && first == wire.TagSpanFlags>>7 && len(field) >= 6:
			offset += 6
		case tag == wire.TagParentID && p.parseTrailingIDs(field):
			return len(data)
		default:
			return offset
		}
	}
	return offset
}

// parseAttribute validates attribute and passes it to the labelers.
func (p *spanParser) parseAttribute(attribute []byte) error {
	key, scalar := splitAttribute(attribute)
	if scalar == nil {
		if err := wire.ValidateMessage(wire.KeyValueMessage, attribute, 0); err != nil {
			return fmt.Errorf("attributes: %w", err)
		}
	}
	if p.keyFilter.MayContain(key) {
		value := p.getAttributeValue(attribute, scalar)
		for index := range p.labelers {
			p.labelers[index].addSpanAttribute(key, value)
		}
	}
	return nil
}

// splitAttribute returns the key of an attribute, and the value that SplitScalarAttribute returns.
func splitAttribute(attribute []byte) (key, scalar []byte) {
	if key, scalar = wire.SplitScalarAttribute(attribute); scalar == nil {
		key = wire.FindLastValue(attribute, wire.TagKey)
	}
	return key, scalar
}

// getAttributeValue returns the AnyValue of a valid attribute in label form. The result is valid until the
// next call. scalar is a result of splitAttribute.
func (p *spanParser) getAttributeValue(attribute, scalar []byte) []byte {
	if scalar != nil && wire.IsNormalScalar(scalar) {
		return scalar
	}
	value := wire.MergeOccurrences(attribute, wire.TagValue)
	p.valueBuffer = wire.LabelForm.AppendMessage(p.valueBuffer[:0], wire.AnyValueMessage, value)
	return p.valueBuffer
}

func (p *spanParser) parseStatus(data []byte) error {
	reader := wire.FieldReader{Data: data}
	for reader.ReadField() {
		if reader.Tag == wire.TagStatusCode {
			p.statusCode = int32(wire.DecodeNumber(wire.EnumKind, reader.GetValue()))
		} else if err := reader.ValidateField(wire.StatusMessage, 0); err != nil {
			return fmt.Errorf("status: %w", err)
		}
	}
	return reader.GetError()
}

func (p *spanParser) parseLink(data []byte) error {
	var traceID, spanID []byte
	reader := wire.FieldReader{Data: data}
	for reader.ReadField() {
		switch reader.Tag {
		case wire.TagTraceID:
			traceID = reader.GetValue()
		case wire.TagSpanID:
			spanID = reader.GetValue()
		default:
			if err := reader.ValidateField(wire.LinkMessage, 0); err != nil {
				return fmt.Errorf("links: %w", err)
			}
		}
	}
	if !isOptionalID(traceID, wire.TraceIDSize) || !isOptionalID(spanID, wire.SpanIDSize) {
		p.hasInvalidLink = true
	} else if len(traceID) != 0 {
		p.linkTargets = append(p.linkTargets, model.TraceID(traceID))
	}
	return reader.GetError()
}

func (f *spanFields) hasError() bool { return f.statusCode == wire.StatusCodeError }

func (f *spanFields) getClass() summary.Class { return summary.NewClass(f.kind, f.statusCode) }

// isTagKey reports whether a labeler uses the attribute key.
func (p *spanParser) isTagKey(key []byte) bool {
	for index := 0; index < len(p.labelers) && p.keyFilter.MayContain(key); index++ {
		if p.labelers[index].findTag(key) != nil {
			return true
		}
	}
	return false
}

func isOptionalID(id []byte, size int) bool { return len(id) == size || len(id) == 0 }

// getRejection returns the reason why the span is rejected, or "" if it is accepted.
func (f *spanFields) getRejection() string {
	switch {
	case len(f.traceID) != wire.TraceIDSize:
		return "invalid trace ID: trace_id is not 16 bytes (32 hex digits in JSON)"
	case model.TraceID(f.traceID) == model.TraceID{}:
		return "invalid trace ID: trace_id is zero"
	case len(f.spanID) != wire.SpanIDSize:
		return "invalid span ID: span_id is not 8 bytes (16 hex digits in JSON)"
	case wire.DecodeSpanID(f.spanID) == 0:
		return "invalid span ID: span_id is zero"
	case !isOptionalID(f.parentID, wire.SpanIDSize):
		return "invalid parent span ID: parent_span_id is neither empty nor 8 bytes (16 hex digits in JSON)"
	case f.hasInvalidLink:
		return "invalid link: its trace_id or span_id has the wrong length"
	}
	return ""
}

// getLeadingTraceID returns the trace ID in the first field of span, or nil if that field is anything else.
func getLeadingTraceID(span []byte) []byte {
	if len(span) >= 2+wire.TraceIDSize && span[0] == wire.TagTraceID && span[1] == wire.TraceIDSize {
		return span[2 : 2+wire.TraceIDSize]
	}
	return nil
}
