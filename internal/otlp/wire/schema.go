package wire

import "google.golang.org/protobuf/encoding/protowire"

// Tags (field number<<3 | wire type) of the fields that the server interprets.
const (
	TagResourceSpans = 1<<3 | 2

	// ResourceSpans and ScopeSpans, called containers here, have the same layout.
	TagContainerHeader    = 1<<3 | 2 // resource or scope
	TagContainerChild     = 2<<3 | 2 // scope_spans or spans
	TagContainerSchemaURL = 3<<3 | 2

	TagResourceAttribute = 1<<3 | 2
	TagEventTime         = 1<<3 | 1
	TagEventName         = 2<<3 | 2
	TagEventAttribute    = 3<<3 | 2
	TagEventDroppedCount = 4 << 3

	TagTraceID       = 1<<3 | 2 // in Span and Link
	TagSpanID        = 2<<3 | 2 // in Span and Link
	TagTraceState    = 3<<3 | 2
	TagParentID      = 4<<3 | 2
	TagSpanName      = 5<<3 | 2
	TagSpanKind      = 6 << 3
	TagStartTime     = 7<<3 | 1
	TagEndTime       = 8<<3 | 1
	TagSpanAttribute = 9<<3 | 2
	TagEvent         = 11<<3 | 2
	TagLink          = 13<<3 | 2
	TagStatus        = 15<<3 | 2
	TagSpanFlags     = 16<<3 | 5

	TagDroppedAttributes = 10 << 3
	TagDroppedEvents     = 12 << 3
	TagDroppedLinks      = 14 << 3

	TagStatusCode = 3 << 3

	TagMapEntry = 1<<3 | 2
	TagKey      = 1<<3 | 2
	TagValue    = 2<<3 | 2

	TagStringValue      = 1<<3 | 2
	TagBoolValue        = 2 << 3
	TagIntValue         = 3 << 3
	TagDoubleValue      = 4<<3 | 1
	TagArrayValue       = 5<<3 | 2
	TagMapValue         = 6<<3 | 2
	TagBytesValue       = 7<<3 | 2
	TagStringIndexValue = 8 << 3

	TagArrayElement = 1<<3 | 2
)

// Sizes of IDs, status codes, and the largest field number of the schema.
const (
	TraceIDSize     = 16
	SpanIDSize      = 8
	StatusCodeOK    = 1
	StatusCodeError = 2
	maxFieldNumber  = 16
)

// MessageType is an index into schema.
type MessageType uint8

// The messages of the schema.
const (
	TracesDataMessage MessageType = iota
	ResourceSpansMessage
	ResourceMessage
	EntityRefMessage
	ScopeSpansMessage
	ScopeMessage
	SpanMessage
	EventMessage
	LinkMessage
	StatusMessage
	KeyValueMessage
	AnyValueMessage // all its fields belong to one oneof
	ArrayMessage
	KeyValueListMessage
)

// IsCollection reports whether the message counts toward MaxNesting.
func (m MessageType) IsCollection() bool { return m == ArrayMessage || m == KeyValueListMessage }

// IsContainer reports whether the message is a TracesData, a ResourceSpans or a ScopeSpans.
func (m MessageType) IsContainer() bool {
	return m == TracesDataMessage || m == ResourceSpansMessage || m == ScopeSpansMessage
}

// getChildNumber returns the number of the field through which a container holds its spans.
func (m MessageType) getChildNumber() int {
	if m == TracesDataMessage {
		return TagResourceSpans >> 3
	}
	return TagContainerChild >> 3
}

// getAttributeTag returns the tag of the attributes of a resource, span or event, and zero for other messages.
func (m MessageType) getAttributeTag() uint32 {
	switch m {
	case ResourceMessage:
		return TagResourceAttribute
	case SpanMessage:
		return TagSpanAttribute
	case EventMessage:
		return TagEventAttribute
	}
	return 0
}

// FieldKind is the protobuf type of a field.
type FieldKind uint8

// The kinds of fields, ordered by wire type.
const (
	UnknownKind FieldKind = iota
	MessageKind
	StringKind
	BytesKind
	IDKind // bytes that are hex in JSON
	BoolKind
	Int32Kind
	EnumKind
	Uint32Kind
	Int64Kind
	Fixed32Kind
	Fixed64Kind
	DoubleKind
)

// GetWireType returns the wire type of a field of this kind.
func (k FieldKind) GetWireType() protowire.Type {
	switch {
	case k <= IDKind:
		return protowire.BytesType
	case k <= Int64Kind:
		return protowire.VarintType
	case k == Fixed32Kind:
		return protowire.Fixed32Type
	default:
		return protowire.Fixed64Type
	}
}

// FieldSchema describes one field of a message.
type FieldSchema struct {
	// Name is the key in OTLP/JSON.
	Name       string
	Kind       FieldKind
	Message    MessageType
	IsRepeated bool
}

// HoldsSpans reports whether the field's elements are spans or containers.
func (f *FieldSchema) HoldsSpans() bool {
	return f.Kind == MessageKind && (f.Message == SpanMessage || f.Message.IsContainer())
}

// Schema lists the fields of each message of opentelemetry-proto 1.11 by field number. It is constant.
var Schema = [...][]FieldSchema{
	TracesDataMessage: {
		1: {Name: "resourceSpans", Kind: MessageKind, Message: ResourceSpansMessage, IsRepeated: true},
	},
	ResourceSpansMessage: {
		1: {Name: "resource", Kind: MessageKind, Message: ResourceMessage},
		2: {Name: "scopeSpans", Kind: MessageKind, Message: ScopeSpansMessage, IsRepeated: true},
		3: {Name: "schemaUrl", Kind: StringKind},
	},
	ResourceMessage: {
		1: {Name: "attributes", Kind: MessageKind, Message: KeyValueMessage, IsRepeated: true},
		2: {Name: "droppedAttributesCount", Kind: Uint32Kind},
		3: {Name: "entityRefs", Kind: MessageKind, Message: EntityRefMessage, IsRepeated: true},
	},
	EntityRefMessage: {
		1: {Name: "schemaUrl", Kind: StringKind},
		2: {Name: "type", Kind: StringKind},
		3: {Name: "idKeys", Kind: StringKind, IsRepeated: true},
		4: {Name: "descriptionKeys", Kind: StringKind, IsRepeated: true},
	},
	ScopeSpansMessage: {
		1: {Name: "scope", Kind: MessageKind, Message: ScopeMessage},
		2: {Name: "spans", Kind: MessageKind, Message: SpanMessage, IsRepeated: true},
		3: {Name: "schemaUrl", Kind: StringKind},
	},
	ScopeMessage: {
		1: {Name: "name", Kind: StringKind},
		2: {Name: "version", Kind: StringKind},
		3: {Name: "attributes", Kind: MessageKind, Message: KeyValueMessage, IsRepeated: true},
		4: {Name: "droppedAttributesCount", Kind: Uint32Kind},
	},
	SpanMessage: {
		1:  {Name: "traceId", Kind: IDKind},
		2:  {Name: "spanId", Kind: IDKind},
		3:  {Name: "traceState", Kind: StringKind},
		4:  {Name: "parentSpanId", Kind: IDKind},
		5:  {Name: "name", Kind: StringKind},
		6:  {Name: "kind", Kind: EnumKind},
		7:  {Name: "startTimeUnixNano", Kind: Fixed64Kind},
		8:  {Name: "endTimeUnixNano", Kind: Fixed64Kind},
		9:  {Name: "attributes", Kind: MessageKind, Message: KeyValueMessage, IsRepeated: true},
		10: {Name: "droppedAttributesCount", Kind: Uint32Kind},
		11: {Name: "events", Kind: MessageKind, Message: EventMessage, IsRepeated: true},
		12: {Name: "droppedEventsCount", Kind: Uint32Kind},
		13: {Name: "links", Kind: MessageKind, Message: LinkMessage, IsRepeated: true},
		14: {Name: "droppedLinksCount", Kind: Uint32Kind},
		15: {Name: "status", Kind: MessageKind, Message: StatusMessage},
		16: {Name: "flags", Kind: Fixed32Kind},
	},
	EventMessage: {
		1: {Name: "timeUnixNano", Kind: Fixed64Kind},
		2: {Name: "name", Kind: StringKind},
		3: {Name: "attributes", Kind: MessageKind, Message: KeyValueMessage, IsRepeated: true},
		4: {Name: "droppedAttributesCount", Kind: Uint32Kind},
	},
	LinkMessage: {
		1: {Name: "traceId", Kind: IDKind},
		2: {Name: "spanId", Kind: IDKind},
		3: {Name: "traceState", Kind: StringKind},
		4: {Name: "attributes", Kind: MessageKind, Message: KeyValueMessage, IsRepeated: true},
		5: {Name: "droppedAttributesCount", Kind: Uint32Kind},
		6: {Name: "flags", Kind: Fixed32Kind},
	},
	StatusMessage: {
		2: {Name: "message", Kind: StringKind},
		3: {Name: "code", Kind: EnumKind},
	},
	KeyValueMessage: {
		1: {Name: "key", Kind: StringKind},
		2: {Name: "value", Kind: MessageKind, Message: AnyValueMessage},
		3: {Name: "keyStrindex", Kind: Int32Kind},
	},
	AnyValueMessage: {
		1: {Name: "stringValue", Kind: StringKind},
		2: {Name: "boolValue", Kind: BoolKind},
		3: {Name: "intValue", Kind: Int64Kind},
		4: {Name: "doubleValue", Kind: DoubleKind},
		5: {Name: "arrayValue", Kind: MessageKind, Message: ArrayMessage},
		6: {Name: "kvlistValue", Kind: MessageKind, Message: KeyValueListMessage},
		7: {Name: "bytesValue", Kind: BytesKind},
		8: {Name: "stringValueStrindex", Kind: Int32Kind},
	},
	ArrayMessage: {
		1: {Name: "values", Kind: MessageKind, Message: AnyValueMessage, IsRepeated: true},
	},
	KeyValueListMessage: {
		1: {Name: "values", Kind: MessageKind, Message: KeyValueMessage, IsRepeated: true},
	},
}

// FindField returns the schema of a field, or nil if the message has no field with that number.
func (m MessageType) FindField(number uint64) *FieldSchema {
	if fields := Schema[m]; number < uint64(len(fields)) && fields[number].Kind != UnknownKind {
		return &fields[number]
	}
	return nil
}
