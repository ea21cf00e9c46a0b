package otlp

import (
	"github.com/zeebo/xxh3"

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

// HashFirstResource returns a hash of the first Resource of request, which a scan has accepted. That usually identifies
// the process that has sent it.
func HashFirstResource(request []byte) uint64 {
	reader := fieldReader{data: request}
	if !reader.readField() || reader.tag != tagResourceSpans {
		return 0
	}
	return xxh3.Hash(mergeOccurrences(reader.getValue(), tagContainerHeader))
}
