package stored

import (
	"slices"

	"flowdedup/internal/otlp/wire"
)

const (
	// paddedPrefixSize is the size of a container's tag and of its length as a varint of five bytes.
	paddedPrefixSize = 6
	// maxSharingSize limits the spans that share a large resource and scope in one part.
	maxSharingSize = 8 << 20
	// maxCompactedSize limits the parts that are copied to give their containers minimal length prefixes.
	maxCompactedSize = 8 << 20
)

// partBuffer collects the parts of a trace, and holds the only copy of each span, resource and scope. Its containers
// have length prefixes of a fixed size, so that their content stays in place as they grow.
type partBuffer struct {
	input   *traceInput
	maxSize int
	visit   func(part []byte) error

	// data[:spansEnd] is a TracesData. The rest belongs to containers that have no span yet.
	data     []byte
	spansEnd int
	// resource and scope locate the open containers in data, from their tags to their first children.
	resource, scope struct{ start, size int }
	compacted       []byte
}

func (b *partBuffer) beginResource() error {
	b.resource.size, b.scope.size = 0, 0
	err := b.appendPrefix(wire.TagResourceSpans)
	b.resource.start, b.resource.size = len(b.data)-paddedPrefixSize, paddedPrefixSize
	return err
}

func (b *partBuffer) beginScope() error {
	b.scope.size = 0
	err := b.appendPrefix(wire.TagContainerChild)
	b.scope.start, b.scope.size = len(b.data)-paddedPrefixSize, paddedPrefixSize
	return err
}

func (b *partBuffer) appendPrefix(tag byte) error {
	err := b.ensureCapacity(paddedPrefixSize)
	if err == nil {
		b.data = append(b.data, tag, 0, 0, 0, 0, 0)
	}
	return err
}

// readField moves the next size bytes of the input to the innermost open container.
func (b *partBuffer) readField(size int) error {
	err := b.ensureCapacity(size)
	for end := len(b.data) + size; err == nil && len(b.data) < end; {
		err = b.input.fillBuffer(1)
		b.data = append(b.data, b.input.takeBytes(min(end-len(b.data), len(b.input.unread)))...)
	}
	return err
}

// readSpan is readField for a span.
func (b *partBuffer) readSpan(size int) error {
	if err := b.readField(size); err != nil {
		return err
	}
	b.spansEnd = len(b.data)
	for _, start := range [...]int{b.resource.start, b.scope.start} {
		length := b.spansEnd - start - paddedPrefixSize
		for index := range paddedPrefixSize - 1 {
			b.data[start+1+index] = byte(length>>(7*index)) | 0x80
		}
		b.data[start+paddedPrefixSize-1] &^= 0x80
	}
	return nil
}

// ensureCapacity prepares for size more bytes, after visiting the current part if they do not fit in it.
func (b *partBuffer) ensureCapacity(size int) error {
	// A context is repeated in each part. Raising the limit for a large one keeps the total size linear.
	contextSize := b.resource.size + b.scope.size
	if b.spansEnd > 0 && len(b.data)+size > max(b.maxSize, contextSize+min(2*contextSize, maxSharingSize)) {
		if err := b.flushPart(); err != nil {
			return err
		}
	}
	if size += len(b.data); size <= cap(b.data) {
		return nil
	}
	capacity := size + min(size, maxSharingSize)
	err := b.input.growReservation(capacity)
	if err == nil {
		b.data = append(make([]byte, 0, capacity), b.data...)
	}
	return err
}

// flushPart visits the collected spans, and keeps the open containers for the next part.
func (b *partBuffer) flushPart() error {
	part := slices.Clip(b.data[:b.spansEnd])
	if len(part) <= maxCompactedSize {
		builder := wire.TraceBuilder{Output: slices.Grow(b.compacted[:0], len(part)+wire.AttributeWindowSize)}
		for iterator := wire.NewSpanIterator(part); iterator.ReadSpan(); {
			builder.AddSpan(iterator.GetContext(), iterator.GetSpan())
		}
		b.compacted = builder.CloseContainers()
		part = b.compacted
	}
	err := b.visit(part)
	resource, scope := b.data[b.resource.start:][:b.resource.size], b.data[b.scope.start:][:b.scope.size]
	b.data = append(append(b.data[:0], resource...), scope...)
	b.resource.start, b.scope.start, b.spansEnd = 0, len(resource), 0
	return err
}
