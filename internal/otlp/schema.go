package otlp

import "google.golang.org/protobuf/encoding/protowire"

// Tags (field number<<3 | wire type) of the fields that the package interprets.
const (
	tagResourceSpans = 1<<3 | 2

	// ResourceSpans and ScopeSpans, called containers here, have the same layout.
	tagContainerHeader    = 1<<3 | 2 // resource or scope
	tagContainerChild     = 2<<3 | 2 // scope_spans or spans
	tagContainerSchemaURL = 3<<3 | 2

	tagResourceAttribute = 1<<3 | 2
	tagEventTime         = 1<<3 | 1
	tagEventName         = 2<<3 | 2
	tagEventAttribute    = 3<<3 | 2
	tagEventDroppedCount = 4 << 3

	tagTraceID       = 1<<3 | 2 // in Span and Link
	tagSpanID        = 2<<3 | 2 // in Span and Link
	tagTraceState    = 3<<3 | 2
	tagParentID      = 4<<3 | 2
	tagSpanName      = 5<<3 | 2
	tagSpanKind      = 6 << 3
	tagStartTime     = 7<<3 | 1
	tagEndTime       = 8<<3 | 1
	tagSpanAttribute = 9<<3 | 2
	tagEvent         = 11<<3 | 2
	tagLink          = 13<<3 | 2
	tagStatus        = 15<<3 | 2
	tagSpanFlags     = 16<<3 | 5

	tagDroppedAttributes = 10 << 3
	tagDroppedEvents     = 12 << 3
	tagDroppedLinks      = 14 << 3

	tagStatusCode = 3 << 3

	tagMapEntry = 1<<3 | 2
	tagKey      = 1<<3 | 2
	tagValue    = 2<<3 | 2

	tagStringValue = 1<<3 | 2
	tagBoolValue   = 2 << 3
	tagIntValue    = 3 << 3
	tagDoubleValue = 4<<3 | 1
)

const (
	traceIDSize     = 16
	spanIDSize      = 8
	statusCodeOK    = 1
	statusCodeError = 2
	maxFieldNumber  = 16
)

// messageType is an index into schema.
type messageType uint8

const (
	tracesDataMessage messageType = iota
	resourceSpansMessage
	resourceMessage
	entityRefMessage
	scopeSpansMessage
	scopeMessage
	spanMessage
	eventMessage
	linkMessage
	statusMessage
	keyValueMessage
	anyValueMessage // all its fields belong to one oneof
	arrayMessage
	keyValueListMessage
)

// isCollection reports whether the message counts toward MaxNesting.
func (m messageType) isCollection() bool { return m == arrayMessage || m == keyValueListMessage }

// isContainer reports whether the message is a TracesData, a ResourceSpans or a ScopeSpans.
func (m messageType) isContainer() bool {
	return m == tracesDataMessage || m == resourceSpansMessage || m == scopeSpansMessage
}

// getChildNumber returns the number of the field through which a container holds its spans.
func (m messageType) getChildNumber() int {
	if m == tracesDataMessage {
		return tagResourceSpans >> 3
	}
	return tagContainerChild >> 3
}

// getAttributeTag returns the tag of the attributes of a resource, span or event, and zero for other messages.
func (m messageType) getAttributeTag() uint32 {
	switch m {
	case resourceMessage:
		return tagResourceAttribute
	case spanMessage:
		return tagSpanAttribute
	case eventMessage:
		return tagEventAttribute
	}
	return 0
}

type fieldKind uint8

const (
	unknownKind fieldKind = iota
	messageKind
	stringKind
	bytesKind
	idKind // bytes that are hex in JSON
	boolKind
	int32Kind
	enumKind
	uint32Kind
	int64Kind
	fixed32Kind
	fixed64Kind
	doubleKind
)

func (k fieldKind) getWireType() protowire.Type {
	switch {
	case k <= idKind:
		return protowire.BytesType
	case k <= int64Kind:
		return protowire.VarintType
	case k == fixed32Kind:
		return protowire.Fixed32Type
	default:
		return protowire.Fixed64Type
	}
}

type fieldSchema struct {
	// name is the key in OTLP/JSON.
	name       string
	kind       fieldKind
	message    messageType
	isRepeated bool
}

// holdsSpans reports whether the field's elements are spans or containers.
func (f *fieldSchema) holdsSpans() bool {
	return f.kind == messageKind && (f.message == spanMessage || f.message.isContainer())
}

// schema lists the fields of each message of opentelemetry-proto 1.11 by field number. It is constant.
var schema = [...][]fieldSchema{
	tracesDataMessage: {
		1: {name: "resourceSpans", kind: messageKind, message: resourceSpansMessage, isRepeated: true},
	},
	resourceSpansMessage: {
		1: {name: "resource", kind: messageKind, message: resourceMessage},
		2: {name: "scopeSpans", kind: messageKind, message: scopeSpansMessage, isRepeated: true},
		3: {name: "schemaUrl", kind: stringKind},
	},
	resourceMessage: {
		1: {name: "attributes", kind: messageKind, message: keyValueMessage, isRepeated: true},
		2: {name: "droppedAttributesCount", kind: uint32Kind},
		3: {name: "entityRefs", kind: messageKind, message: entityRefMessage, isRepeated: true},
	},
	entityRefMessage: {
		1: {name: "schemaUrl", kind: stringKind},
		2: {name: "type", kind: stringKind},
		3: {name: "idKeys", kind: stringKind, isRepeated: true},
		4: {name: "descriptionKeys", kind: stringKind, isRepeated: true},
	},
	scopeSpansMessage: {
		1: {name: "scope", kind: messageKind, message: scopeMessage},
		2: {name: "spans", kind: messageKind, message: spanMessage, isRepeated: true},
		3: {name: "schemaUrl", kind: stringKind},
	},
	scopeMessage: {
		1: {name: "name", kind: stringKind},
		2: {name: "version", kind: stringKind},
		3: {name: "attributes", kind: messageKind, message: keyValueMessage, isRepeated: true},
		4: {name: "droppedAttributesCount", kind: uint32Kind},
	},
	spanMessage: {
		1:  {name: "traceId", kind: idKind},
		2:  {name: "spanId", kind: idKind},
		3:  {name: "traceState", kind: stringKind},
		4:  {name: "parentSpanId", kind: idKind},
		5:  {name: "name", kind: stringKind},
		6:  {name: "kind", kind: enumKind},
		7:  {name: "startTimeUnixNano", kind: fixed64Kind},
		8:  {name: "endTimeUnixNano", kind: fixed64Kind},
		9:  {name: "attributes", kind: messageKind, message: keyValueMessage, isRepeated: true},
		10: {name: "droppedAttributesCount", kind: uint32Kind},
		11: {name: "events", kind: messageKind, message: eventMessage, isRepeated: true},
		12: {name: "droppedEventsCount", kind: uint32Kind},
		13: {name: "links", kind: messageKind, message: linkMessage, isRepeated: true},
		14: {name: "droppedLinksCount", kind: uint32Kind},
		15: {name: "status", kind: messageKind, message: statusMessage},
		16: {name: "flags", kind: fixed32Kind},
	},
	eventMessage: {
		1: {name: "timeUnixNano", kind: fixed64Kind},
		2: {name: "name", kind: stringKind},
		3: {name: "attributes", kind: messageKind, message: keyValueMessage, isRepeated: true},
		4: {name: "droppedAttributesCount", kind: uint32Kind},
	},
	linkMessage: {
		1: {name: "traceId", kind: idKind},
		2: {name: "spanId", kind: idKind},
		3: {name: "traceState", kind: stringKind},
		4: {name: "attributes", kind: messageKind, message: keyValueMessage, isRepeated: true},
		5: {name: "droppedAttributesCount", kind: uint32Kind},
		6: {name: "flags", kind: fixed32Kind},
	},
	statusMessage: {
		2: {name: "message", kind: stringKind},
		3: {name: "code", kind: enumKind},
	},
	keyValueMessage: {
		1: {name: "key", kind: stringKind},
		2: {name: "value", kind: messageKind, message: anyValueMessage},
		3: {name: "keyStrindex", kind: int32Kind},
	},
	anyValueMessage: {
		1: {name: "stringValue", kind: stringKind},
		2: {name: "boolValue", kind: boolKind},
		3: {name: "intValue", kind: int64Kind},
		4: {name: "doubleValue", kind: doubleKind},
		5: {name: "arrayValue", kind: messageKind, message: arrayMessage},
		6: {name: "kvlistValue", kind: messageKind, message: keyValueListMessage},
		7: {name: "bytesValue", kind: bytesKind},
		8: {name: "stringValueStrindex", kind: int32Kind},
	},
	arrayMessage: {
		1: {name: "values", kind: messageKind, message: anyValueMessage, isRepeated: true},
	},
	keyValueListMessage: {
		1: {name: "values", kind: messageKind, message: keyValueMessage, isRepeated: true},
	},
}

// findField returns the schema of a field, or nil if the message has no field with that number.
func (m messageType) findField(number uint64) *fieldSchema {
	if fields := schema[m]; number < uint64(len(fields)) && fields[number].kind != unknownKind {
		return &fields[number]
	}
	return nil
}
