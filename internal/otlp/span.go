package otlp

import (
	"encoding/binary"
	"fmt"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// spanParser validates a span and decodes the fields that the pipeline interprets. It is the one place that decides
// whether a span is accepted. The zero value computes no labels.
type spanParser struct {
	spanFields
	// linkTargets has the trace IDs of the span's links, except empty ones.
	linkTargets []model.TraceID

	labelers []labeler
	// keyFilter has service.name and the labelers' tag keys.
	keyFilter   keyFilter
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
	reader := fieldReader{data: data, end: p.parseCommonFields(data, p.parseLeadingIDs(data))}
	for ; reader.end < len(data) && reader.readField(); reader.end = p.parseCommonFields(data, reader.end) {
		var err error
		switch value := reader.getValue(); reader.tag {
		case tagSpanAttribute:
			err = p.parseAttribute(value)
		case tagTraceID:
			p.traceID = value
		case tagSpanID:
			p.spanID = value
		case tagParentID:
			p.parentID = value
		case tagSpanName:
			p.name = value
		case tagSpanKind:
			p.kind = int32(decodeNumber(enumKind, value))
		case tagStartTime:
			p.startTime = binary.LittleEndian.Uint64(value)
		case tagEndTime:
			p.endTime = binary.LittleEndian.Uint64(value)
		case tagStatus:
			err = p.parseStatus(value)
		case tagEvent:
			if !skipPlainEvent(value) {
				err = reader.validateField(spanMessage, 0)
			}
		case tagLink:
			err = p.parseLink(value)
		default:
			err = reader.validateField(spanMessage, 0)
		}
		if err != nil {
			return err
		}
	}
	return reader.getError()
}

// skipPlainEvent reports whether event has only times, short names, small counts and plain attributes, and is
// therefore valid.
func skipPlainEvent(event []byte) bool {
	offset := 0
	for offset+2 <= len(event) {
		switch tag, first := event[offset], int(event[offset+1]); {
		case tag == tagEventTime:
			offset += 9
		case first >= 0x80:
			return false
		case tag == tagEventName:
			offset += 2 + first
		case tag == tagEventDroppedCount:
			offset += 2
		default:
			end := skipPlainAttributes(event, offset, tagEventAttribute, &noKeys)
			if end == offset {
				return false
			}
			offset = end
		}
	}
	return offset == len(event)
}

// parseLeadingIDs decodes the IDs that most encoders write at fixed offsets, and returns the offset of the next field.
func (p *spanParser) parseLeadingIDs(data []byte) int {
	const spanIDField, parentIDField = 2 + traceIDSize, 4 + traceIDSize + spanIDSize
	const end = parentIDField + 2 + spanIDSize
	if len(data) < end || getLeadingTraceID(data) == nil ||
		binary.LittleEndian.Uint16(data[spanIDField:]) != tagSpanID|spanIDSize<<8 {
		return 0
	}
	p.traceID, p.spanID = data[2:spanIDField], data[spanIDField+2:parentIDField]
	if binary.LittleEndian.Uint16(data[parentIDField:]) != tagParentID|spanIDSize<<8 {
		return parentIDField
	}
	p.parentID = data[parentIDField+2 : end]
	return end
}

// parseTrailingIDs decodes fields, which start with the parent ID, if they are the three IDs in pdata's order.
func (p *spanParser) parseTrailingIDs(fields []byte) bool {
	spanIDField := 2 + int(fields[1])
	traceIDField := spanIDField + 2 + spanIDSize
	if len(fields) != traceIDField+2+traceIDSize || getLeadingTraceID(fields[traceIDField:]) == nil ||
		binary.LittleEndian.Uint16(fields[spanIDField:]) != tagSpanID|spanIDSize<<8 {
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
		case tag == tagSpanAttribute:
			end := skipPlainAttributes(data, offset, tagSpanAttribute, &p.keyFilter)
			if end < len(data) && data[end] == tagSpanAttribute {
				return end
			}
			offset = end
		case tag == tagStartTime && len(field) >= 18 && field[9] == tagEndTime:
			p.startTime, p.endTime = binary.LittleEndian.Uint64(field[1:9]), binary.LittleEndian.Uint64(field[10:18])
			offset += 18
		case tag == tagEndTime && len(field) >= 18 && field[9] == tagStartTime:
			p.endTime, p.startTime = binary.LittleEndian.Uint64(field[1:9]), binary.LittleEndian.Uint64(field[10:18])
			offset += 18
		case first >= 0x80:
			return offset
		case tag == tagSpanName && 2+first <= len(field):
			p.name = field[2 : 2+first]
			offset += 2 + first
		case tag == tagSpanKind:
			p.kind = int32(first)
			offset += 2
		case tag == tagStatus && first == 0, tag == tagDroppedAttributes, tag == tagDroppedEvents, tag == tagDroppedLinks:
			offset += 2
		case tag == tagSpanFlags&0x7f|0x80 && first == tagSpanFlags>>7 && len(field) >= 6:
			offset += 6
		case tag == tagParentID && p.parseTrailingIDs(field):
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
		if err := validateMessage(keyValueMessage, attribute, 0); err != nil {
			return fmt.Errorf("attributes: %w", err)
		}
	}
	if p.keyFilter.mayContain(key) {
		value := p.getAttributeValue(attribute, scalar)
		for index := range p.labelers {
			p.labelers[index].addSpanAttribute(key, value)
		}
	}
	return nil
}

// splitAttribute returns the key of an attribute, and the value that splitScalarAttribute returns.
func splitAttribute(attribute []byte) (key, scalar []byte) {
	if key, scalar = splitScalarAttribute(attribute); scalar == nil {
		key = findLastValue(attribute, tagKey)
	}
	return key, scalar
}

// getAttributeValue returns the AnyValue of a valid attribute in label form. The result is valid until the
// next call. scalar is a result of splitAttribute.
func (p *spanParser) getAttributeValue(attribute, scalar []byte) []byte {
	if scalar != nil && isNormalScalar(scalar) {
		return scalar
	}
	value := mergeOccurrences(attribute, tagValue)
	p.valueBuffer = labelForm.appendMessage(p.valueBuffer[:0], anyValueMessage, value)
	return p.valueBuffer
}

func (p *spanParser) parseStatus(data []byte) error {
	reader := fieldReader{data: data}
	for reader.readField() {
		if reader.tag == tagStatusCode {
			p.statusCode = int32(decodeNumber(enumKind, reader.getValue()))
		} else if err := reader.validateField(statusMessage, 0); err != nil {
			return fmt.Errorf("status: %w", err)
		}
	}
	return reader.getError()
}

func (p *spanParser) parseLink(data []byte) error {
	var traceID, spanID []byte
	reader := fieldReader{data: data}
	for reader.readField() {
		switch reader.tag {
		case tagTraceID:
			traceID = reader.getValue()
		case tagSpanID:
			spanID = reader.getValue()
		default:
			if err := reader.validateField(linkMessage, 0); err != nil {
				return fmt.Errorf("links: %w", err)
			}
		}
	}
	if !isOptionalID(traceID, traceIDSize) || !isOptionalID(spanID, spanIDSize) {
		p.hasInvalidLink = true
	} else if len(traceID) != 0 {
		p.linkTargets = append(p.linkTargets, model.TraceID(traceID))
	}
	return reader.getError()
}

func (f *spanFields) hasError() bool { return f.statusCode == statusCodeError }

func (f *spanFields) getClass() summary.Class { return summary.NewClass(f.kind, f.statusCode) }

// isTagKey reports whether a labeler uses the attribute key.
func (p *spanParser) isTagKey(key []byte) bool {
	for index := 0; index < len(p.labelers) && p.keyFilter.mayContain(key); index++ {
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
	case len(f.traceID) != traceIDSize:
		return "invalid trace ID: trace_id is not 16 bytes (32 hex digits in JSON)"
	case model.TraceID(f.traceID) == model.TraceID{}:
		return "invalid trace ID: trace_id is zero"
	case len(f.spanID) != spanIDSize:
		return "invalid span ID: span_id is not 8 bytes (16 hex digits in JSON)"
	case decodeSpanID(f.spanID) == 0:
		return "invalid span ID: span_id is zero"
	case !isOptionalID(f.parentID, spanIDSize):
		return "invalid parent span ID: parent_span_id is neither empty nor 8 bytes (16 hex digits in JSON)"
	case f.hasInvalidLink:
		return "invalid link: its trace_id or span_id has the wrong length"
	}
	return ""
}

// decodeSpanID returns zero for an empty id.
func decodeSpanID(id []byte) uint64 {
	if len(id) != spanIDSize {
		return 0
	}
	return binary.BigEndian.Uint64(id)
}

// getLeadingTraceID returns the trace ID in the first field of span, or nil if that field is anything else.
func getLeadingTraceID(span []byte) []byte {
	if len(span) >= 2+traceIDSize && span[0] == tagTraceID && span[1] == traceIDSize {
		return span[2 : 2+traceIDSize]
	}
	return nil
}
