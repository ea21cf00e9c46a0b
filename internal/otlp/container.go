package otlp

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
)

// spanContext has the fields of a span's ResourceSpans and ScopeSpans other than their children.
type spanContext struct{ resource, scope []byte }

// spanIterator visits the spans of a TracesData in order.
type spanIterator struct {
	resources, scopes, spans fieldReader
	// context caches getContext. A nil member is not computed yet.
	context spanContext
}

func newSpanIterator(data []byte) spanIterator {
	return spanIterator{resources: fieldReader{data: data}}
}

// readSpan advances to the next span. It returns false after the last span or on malformed input.
func (i *spanIterator) readSpan() bool {
	for !i.spans.findField(tagContainerChild) {
		for i.spans.errorCode != 0 || !i.scopes.findField(tagContainerChild) {
			if i.getError() != nil || !i.resources.findField(tagResourceSpans) {
				return false
			}
			i.scopes, i.context.resource = fieldReader{data: i.resources.getValue()}, nil
		}
		i.spans, i.context.scope = fieldReader{data: i.scopes.getValue()}, nil
	}
	return true
}

func (i *spanIterator) getSpan() []byte { return i.spans.getValue() }

// hasNewResource reports whether getContext has not been called within the current ResourceSpans.
func (i *spanIterator) hasNewResource() bool { return i.context.resource == nil }

// hasNewScope reports whether getContext has not been called within the current ScopeSpans.
func (i *spanIterator) hasNewScope() bool { return i.context.scope == nil }

// getContext returns the context of the current span. Spans of one container share the returned memory.
func (i *spanIterator) getContext() spanContext {
	if i.hasNewResource() {
		i.context.resource = getContainerFields(i.scopes.data, new([]byte))
	}
	if i.hasNewScope() {
		i.context.scope = getContainerFields(i.spans.data, new([]byte))
	}
	return i.context
}

func (i *spanIterator) getError() error {
	return cmp.Or(i.spans.getError(), i.scopes.getError(), i.resources.getError())
}

// findChild returns the range of the value of the child at offset in a container. It returns zeros if there is none, or
// if it has 16 KiB or more.
func findChild(container []byte, offset int) (start, end int) {
	if offset+3 > len(container) || container[offset] != tagContainerChild {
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

// getContainerFields returns the header and schema URL fields of container. The result is not nil. It is a copy, in
// buffer, only if other fields are between them.
func getContainerFields(container []byte, buffer *[]byte) []byte {
	fields, previousEnd, isCopy := []byte{}, 0, false
	reader := fieldReader{data: container}
	for offset := 0; reader.readField(); offset = reader.end {
		if reader.tag != tagContainerHeader && reader.tag != tagContainerSchemaURL {
			for _, end := findChild(container, reader.end); end != 0; _, end = findChild(container, end) {
				reader.end = end
			}
			continue
		}
		if len(fields) == 0 || offset == previousEnd {
			fields, previousEnd = container[offset-len(fields):reader.end], reader.end
			continue
		}
		if !isCopy {
			*buffer, isCopy = append((*buffer)[:0], fields...), true
		}
		*buffer = append(*buffer, container[offset:reader.end]...)
		fields = *buffer
	}
	return fields
}

// traceBuilder encodes a TracesData. Consecutive spans with an equal resource or scope share its container.
type traceBuilder struct {
	output  []byte
	context spanContext
	// resourceStart and scopeStart are the offsets of the open containers' values in output.
	resourceStart, scopeStart int
}

// addSpan appends span, after opening containers for context where needed.
// bytes.Equal takes constant time for shared memory, so the cost per span is independent of the context's size.
func (b *traceBuilder) addSpan(context spanContext, span []byte) {
	hasNewResource := len(b.output) == 0 || !bytes.Equal(b.context.resource, context.resource)
	hasNewScope := hasNewResource || !bytes.Equal(b.context.scope, context.scope)
	b.context = context
	if hasNewResource {
		const prefixesSize = 16 // three tags and lengths
		b.output = slices.Grow(b.closeContainers(), len(context.resource)+len(context.scope)+len(span)+prefixesSize)
		b.output, b.resourceStart = beginContainer(b.output, tagResourceSpans)
		b.output = append(b.output, context.resource...)
	} else if hasNewScope {
		b.output = endContainer(b.output, b.scopeStart)
	}
	if hasNewScope {
		b.output, b.scopeStart = beginContainer(b.output, tagContainerChild)
		b.output = append(b.output, context.scope...)
	}
	b.output = appendBytesField(b.output, tagContainerChild, span)
}

// closeContainers ends the open containers and returns the encoding, which is empty if no span was added.
func (b *traceBuilder) closeContainers() []byte {
	if len(b.output) == 0 {
		return b.output
	}
	return endContainer(endContainer(b.output, b.scopeStart), b.resourceStart)
}

// beginContainer and endContainer are beginValue and endValue for a value whose length usually takes two bytes.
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
