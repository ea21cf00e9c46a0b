package otlp

import "flowdedup/internal/platform/model"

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
