package otlp

import (
	"github.com/zeebo/xxh3"

	"flowdedup/internal/otlp/wire"
	"flowdedup/internal/platform/model"
)

// VisitResources calls visit with the service.name and the whole encoded field of each ResourceSpans of request, which
// a scan has accepted. Any concatenation of those fields is a request. serviceName is valid only during the call.
func VisitResources(request []byte, visit func(serviceName, field []byte)) {
	var state scanState
	_ = state.setRules(model.EpochRules{}) // Only a name rule can be invalid.
	reader := wire.FieldReader{Data: request}
	for start := 0; reader.ReadField(); start = reader.End {
		if reader.Tag == wire.TagResourceSpans {
			state.setResource(wire.MergeOccurrences(reader.GetValue(), wire.TagContainerHeader))
			visit(state.serviceName, request[start:reader.End])
		}
	}
}

// HashFirstResource returns a hash of the first Resource of request, which a scan has accepted. That usually identifies
// the process that has sent it.
func HashFirstResource(request []byte) uint64 {
	reader := wire.FieldReader{Data: request}
	if !reader.ReadField() || reader.Tag != wire.TagResourceSpans {
		return 0
	}
	return xxh3.Hash(wire.MergeOccurrences(reader.GetValue(), wire.TagContainerHeader))
}
