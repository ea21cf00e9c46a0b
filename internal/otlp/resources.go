package otlp

import (
	"iter"

	"flowdedup/internal/platform/model"
)

// VisitResources calls visit with the service.name and the whole encoded field of each ResourceSpans of request, which
// a scan has accepted. Any concatenation of those fields is a request. serviceName is valid only during the call.
func VisitResources(request []byte, visit func(serviceName, field []byte)) {
	var state scanState
	_ = state.setRules(model.EpochRules{}) // Only a name rule can be invalid.
	reader := fieldReader{data: request}
	for start := 0; reader.readField(); start = reader.end {
		if reader.tag == tagResourceSpans {
			state.setResource(mergeOccurrences(reader.getValue(), tagContainerHeader))
			visit(state.serviceName, request[start:reader.end])
		}
	}
}

// IterateEndTimes yields the end time, in Unix nanoseconds, of each span of request that has one.
func IterateEndTimes(request []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for iterator := newSpanIterator(request); iterator.readSpan(); {
			value := findLastValue(iterator.getSpan(), tagEndTime)
			if value != nil && !yield(decodeNumber(fixed64Kind, value)) {
				return
			}
		}
	}
}
