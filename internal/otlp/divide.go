package otlp

import "slices"

// The spans of a divided part take at least 1/maxContextRatio of the size of their resource and scope, even if that
// exceeds the limit. Otherwise a resource that fills the limit would be repeated for each of a million spans.
const maxContextRatio = 64

// DividePart passes the spans of part, which is from VisitParts, to visit in TracesData messages of at most maxSize
// bytes. One is larger only if a span with its resource and scope is, or for maxContextRatio.
func DividePart(part []byte, maxSize int, visit func([]byte) error) error {
	return dividePart(part, maxSize, func(_ messageType, data []byte) int { return len(data) }, visit)
}

// DivideJSONPart is DividePart with a limit on the size of the result of AppendJSON.
func DivideJSONPart(part []byte, maxSize int, visit func([]byte) error) error {
	measure := func(message messageType, data []byte) int { return measureMessage(message, data).JSONSize }
	return dividePart(part, maxSize, measure, visit)
}

func dividePart(part []byte, maxSize int, measure func(messageType, []byte) int, visit func([]byte) error) error {
	if measure(tracesDataMessage, part) <= maxSize {
		return visit(part)
	}
	// These bound the framing in both encodings.
	const containerFramingSize, spanFramingSize = 48, 5
	var builder traceBuilder
	var size, resourceSize, scopeSize int
	iterator := newSpanIterator(part)
	for iterator.readSpan() {
		hasNewResource, hasNewScope := iterator.hasNewResource(), iterator.hasNewScope()
		context, spanSize := iterator.getContext(), measure(spanMessage, iterator.getSpan())+spanFramingSize
		if hasNewResource {
			resourceSize = measure(resourceSpansMessage, context.resource) + containerFramingSize
			size += resourceSize
		}
		if hasNewScope {
			scopeSize = measure(scopeSpansMessage, context.scope) + containerFramingSize
			size += scopeSize
		}
		contextSize := resourceSize + scopeSize
		if size += spanSize; len(builder.output) > 0 && size > max(maxSize, contextSize+contextSize/maxContextRatio) {
			divided := builder.closeContainers()
			if err := visit(slices.Clip(divided)); err != nil {
				return err
			}
			builder.output, size = divided[:0], contextSize+spanSize
		}
		builder.addSpan(context, iterator.getSpan())
	}
	if err := iterator.getError(); err != nil {
		return err
	}
	return visit(builder.closeContainers())
}
