package summary

// Class is a span's kind and status code, as OTLP numbers them.
type Class uint8

// The kinds that call another service or are called by one, and the status code ERROR.
const (
	ServerKind   = 2
	ClientKind   = 3
	ProducerKind = 4
	ConsumerKind = 5
	ErrorStatus  = 2
)

const (
	kindBits = 3
	kindMask = 1<<kindBits - 1
)

// NewClass replaces a value that OTLP does not define with zero, which is "unspecified" or "unset".
func NewClass(kind, statusCode int32) Class {
	if uint32(kind) > ConsumerKind {
		kind = 0
	}
	if uint32(statusCode) > ErrorStatus {
		statusCode = 0
	}
	return Class(statusCode<<kindBits | kind)
}

// GetKind returns a value of OTLP's SpanKind.
func (c Class) GetKind() int32 { return int32(c & kindMask) }

// GetStatusCode returns a value of OTLP's StatusCode.
func (c Class) GetStatusCode() int32 { return int32(c >> kindBits) }

// HasError reports whether the status code is ERROR.
func (c Class) HasError() bool { return c>>kindBits == ErrorStatus }

// IsEntry reports whether the kind is server or consumer.
func (c Class) IsEntry() bool { return (1<<ServerKind|1<<ConsumerKind)>>(c&kindMask)&1 != 0 }

// IsExit reports whether the kind is client or producer.
func (c Class) IsExit() bool { return (1<<ClientKind|1<<ProducerKind)>>(c&kindMask)&1 != 0 }
