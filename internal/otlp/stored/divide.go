package stored

import (
	"slices"

	"flowdedup/internal/otlp/otlpjson"
	"flowdedup/internal/otlp/wire"
)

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
	measure := func(_ wire.MessageType, data []byte) int { return len(data) }
	if isJSON {
		measure = otlpjson.MeasureMessage
	}
	if len(part) > maxDividedSize || measure(wire.TracesDataMessage, part) <= maxSize {
		return visit(part)
	}
	// These bound the framing in both encodings.
	const containerFramingSize, spanFramingSize = 48, 5
	var builder wire.TraceBuilder
	var size, resourceSize, scopeSize int
	iterator := wire.NewSpanIterator(part)
	for iterator.ReadSpan() {
		isWithinLimit := size <= maxSize
		hasNewResource, hasNewScope := iterator.HasNewResource(), iterator.HasNewScope()
		context, spanSize := iterator.GetContext(), measure(wire.SpanMessage, iterator.GetSpan())+spanFramingSize
		if hasNewResource {
			resourceSize = measure(wire.ResourceSpansMessage, context.Resource) + containerFramingSize
			size += resourceSize
		}
		if hasNewScope {
			scopeSize = measure(wire.ScopeSpansMessage, context.Scope) + containerFramingSize
			size += scopeSize
		}
		contextSize := resourceSize + scopeSize
		limit := max(maxSize, contextSize+contextSize/maxContextRatio)
		if isJSON && (isWithinLimit || contextSize-2*containerFramingSize < maxSize) {
			limit = maxSize
		}
		if size += spanSize; len(builder.Output) > 0 && size > limit {
			divided := builder.CloseContainers()
			if err := visit(slices.Clip(divided)); err != nil {
				return err
			}
			builder.Output, size = divided[:0], contextSize+spanSize
		}
		builder.AddSpan(context, iterator.GetSpan())
	}
	if err := iterator.GetError(); err != nil {
		return err
	}
	return visit(builder.CloseContainers())
}
