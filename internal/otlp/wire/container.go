package wire

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// SpanContext has the fields of a span's ResourceSpans and ScopeSpans other than their children.
type SpanContext struct{ Resource, Scope []byte }

// SpanIterator visits the spans of a TracesData in order.
type SpanIterator struct {
	resources, Scopes, Spans FieldReader
	// context caches GetContext. A nil member is not computed yet.
	context SpanContext
}

// NewSpanIterator returns an iterator over a TracesData, positioned before its first span.
func NewSpanIterator(data []byte) SpanIterator {
	return SpanIterator{resources: FieldReader{Data: data}}
}

// ReadSpan advances to the next span. It returns false after the last span or on malformed input.
func (i *SpanIterator) ReadSpan() bool {
	for !i.Spans.FindField(TagContainerChild) {
		for i.Spans.ErrorCode != 0 || !i.Scopes.FindField(TagContainerChild) {
			if i.GetError() != nil || !i.resources.FindField(TagResourceSpans) {
				return false
			}
			i.Scopes, i.context.Resource = FieldReader{Data: i.resources.GetValue()}, nil
		}
		i.Spans, i.context.Scope = FieldReader{Data: i.Scopes.GetValue()}, nil
	}
	return true
}

// GetSpan returns the current span.
func (i *SpanIterator) GetSpan() []byte { return i.Spans.GetValue() }

// HasNewResource reports whether GetContext has not been called within the current ResourceSpans.
func (i *SpanIterator) HasNewResource() bool { return i.context.Resource == nil }

// HasNewScope reports whether GetContext has not been called within the current ScopeSpans.
func (i *SpanIterator) HasNewScope() bool { return i.context.Scope == nil }

// GetContext returns the context of the current span. Spans of one container share the returned memory.
func (i *SpanIterator) GetContext() SpanContext {
	if i.HasNewResource() {
		i.context.Resource = GetContainerFields(i.Scopes.Data, new([]byte))
	}
	if i.HasNewScope() {
		i.context.Scope = GetContainerFields(i.Spans.Data, new([]byte))
	}
	return i.context
}

// GetError returns the error that ended the iteration, if any.
func (i *SpanIterator) GetError() error {
	return cmp.Or(i.Spans.GetError(), i.Scopes.GetError(), i.resources.GetError())
}

// FindChild returns the range of the value of the child at offset in a container. It returns zeros if there is none, or
// if it has 16 KiB or more.
func FindChild(container []byte, offset int) (start, end int) {
	if offset+3 > len(container) || container[offset] != TagContainerChild {
		return 0, 0
	}
	start, size := offset+2, int(container[offset+1])
	if size >= 0x80 {
		start, size = start+1, size-0x80+int(container[start])<<7
	}
	if size >= 1<<14 || start+size > len(container) {
		return 0, 0
	}
	return start, start + size
}

// GetContainerFields returns the header and schema URL fields of container. The result is not nil. It is a copy, in
// buffer, only if other fields are between them.
func GetContainerFields(container []byte, buffer *[]byte) []byte {
	fields, previousEnd, isCopy := []byte{}, 0, false
	reader := FieldReader{Data: container}
	for offset := 0; reader.ReadField(); offset = reader.End {
		if reader.Tag != TagContainerHeader && reader.Tag != TagContainerSchemaURL {
			for _, end := FindChild(container, reader.End); end != 0; _, end = FindChild(container, end) {
				reader.End = end
			}
			continue
		}
		if len(fields) == 0 || offset == previousEnd {
			fields, previousEnd = container[offset-len(fields):reader.End], reader.End
			continue
		}
		if !isCopy {
			*buffer, isCopy = append((*buffer)[:0], fields...), true
		}
		*buffer = append(*buffer, container[offset:reader.End]...)
		fields = *buffer
	}
	return fields
}

// TraceBuilder encodes a TracesData. Consecutive spans with an equal resource or scope share its container.
type TraceBuilder struct {
	Output  []byte
	context SpanContext
	// resourceStart and scopeStart are the offsets of the open containers' values in output.
	resourceStart, scopeStart int
}

// AddSpan appends span, after opening containers for context where needed.
// bytes.Equal takes constant time for shared memory, so the cost per span is independent of the context's size.
func (b *TraceBuilder) AddSpan(context SpanContext, span []byte) {
	hasNewResource := len(b.Output) == 0 || !bytes.Equal(b.context.Resource, context.Resource)
	hasNewScope := hasNewResource || !bytes.Equal(b.context.Scope, context.Scope)
	b.context = context
	if hasNewResource {
		const prefixesSize = 16 // three tags and lengths
		b.Output = slices.Grow(b.CloseContainers(), len(context.Resource)+len(context.Scope)+len(span)+prefixesSize)
		b.Output, b.resourceStart = beginContainer(b.Output, TagResourceSpans)
		b.Output = append(b.Output, context.Resource...)
	} else if hasNewScope {
		b.Output = endContainer(b.Output, b.scopeStart)
	}
	if hasNewScope {
		b.Output, b.scopeStart = beginContainer(b.Output, TagContainerChild)
		b.Output = append(b.Output, context.Scope...)
	}
	b.Output = AppendBytesField(b.Output, TagContainerChild, span)
}

// CloseContainers ends the open containers and returns the encoding, which is empty if no span was added.
func (b *TraceBuilder) CloseContainers() []byte {
	if len(b.Output) == 0 {
		return b.Output
	}
	return endContainer(endContainer(b.Output, b.scopeStart), b.resourceStart)
}

// beginContainer and endContainer are BeginValue and EndValue for a value whose length usually takes two bytes.
func beginContainer(output []byte, tag byte) (extended []byte, start int) {
	return append(output, tag, 0, 0), len(output) + 3
}

func endContainer(output []byte, start int) []byte {
	var buffer [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(buffer[:0], uint64(len(output)-start))
	if len(length) != 2 {
		return slices.Replace(output, start-2, start, length...)
	}
	output[start-2], output[start-1] = length[0], length[1]
	return output
}
