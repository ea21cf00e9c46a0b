package otlp

import "slices"

const (
	// The spans of a divided part take at least 1/maxContextRatio of the size of their resource and scope, even if that
	// exceeds the limit. Otherwise a resource that fills the limit would be repeated for each of a million spans.
	maxContextRatio = 64
	// A part above maxDividedSize has one span, or a resource and scope of over maxSharingSize, so copying its spans
	// could not make them fit.
	maxDividedSize = 4 * maxSharingSize
)

// DividePart passes the spans of part, which is from VisitParts, to visit in TracesData messages of at most maxSize
// bytes, which is below maxSharingSize. One is larger only if a span with its resource and scope is, or for
// maxContextRatio.
func DividePart(part []byte, maxSize int, visit func([]byte) error) error {
	return dividePart(part, maxSize, false, visit)
}

// DivideJSONPart is DividePart with a limit on the size of the result of AppendJSON. maxContextRatio applies only if
// the resource and scope alone exceed the limit.
func DivideJSONPart(part []byte, maxSize int, visit func([]byte) error) error {
	return dividePart(part, maxSize, true, visit)
}

func dividePart(part []byte, maxSize int, isJSON bool, visit func([]byte) error) error {
	measure := func(_ messageType, data []byte) int { return len(data) }
	if isJSON {
		measure = measureMessage
	}
	if len(part) > maxDividedSize || measure(tracesDataMessage, part) <= maxSize {
		return visit(part)
	}
	// These bound the framing in both encodings.
	const containerFramingSize, spanFramingSize = 48, 5
	var builder traceBuilder
	var size, resourceSize, scopeSize int
	iterator := newSpanIterator(part)
	for iterator.readSpan() {
		isWithinLimit := size <= maxSize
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
		limit := max(maxSize, contextSize+contextSize/maxContextRatio)
		if isJSON && (isWithinLimit || contextSize-2*containerFramingSize < maxSize) {
			limit = maxSize
		}
		if size += spanSize; len(builder.output) > 0 && size > limit {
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
