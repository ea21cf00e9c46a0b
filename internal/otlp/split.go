package otlp

// SplitTrace divides data, a Trace.Data, into TracesData messages of at most maxSize bytes. A part is larger
// only if its one span, or the resource and scope that its spans share, leave no choice.
func SplitTrace(data []byte, maxSize int) (parts [][]byte, err error) {
	if len(data) <= maxSize {
		return [][]byte{data}, nil
	}
	const maxFramingSize = 32
	var builder traceBuilder
	iterator := newSpanIterator(data)
	for iterator.readSpan() {
		context, span := iterator.getContext(), iterator.getSpan()
		contextSize := len(context.resource) + len(context.scope) + maxFramingSize
		// A context is repeated in each part. Raising the limit for a large one keeps the total size linear.
		if builder.output != nil && len(builder.output)+contextSize+len(span) > max(maxSize, 3*contextSize) {
			parts, builder = append(parts, builder.closeContainers()), traceBuilder{}
		}
		builder.addSpan(context, span)
	}
	return append(parts, builder.closeContainers()), iterator.getError()
}
