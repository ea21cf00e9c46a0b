package registry

import (
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// A shape from before format version 5 does not name the services that its truncation omits, and lacks an ignored leaf
// even if that shares its span ID. The subset rule needs both, so such a shape is built again from its representative
// whenever it becomes a container. That ends when the flow recurs or expires.

// mayLackLabels reports whether stored, the shape of a trace that opened at start, needs completeShape.
func mayLackLabels(stored *shape.Shape, start model.Time, state *state.State) bool {
	if start >= state.Version5From {
		return false
	}
	return stored.IsTruncated() || stored.IgnoredCount > 0 && state.Identity.GetRules(start).HasIgnoreRule()
}

// completeShape returns the shape of header's representative as this build encodes it. That is stored for nearly all.
func (s *Snapshot) completeShape(header *Header, stored *shape.Shape, state *state.State) *shape.Shape {
	if !mayLackLabels(stored, header.Representative.Start, state) {
		return stored
	}
	var builder shape.Builder
	rules := state.Identity.GetRules(header.Representative.Start)
	if !s.visitRepresentative(header, func(part []byte) error { return builder.AddSpans(part, rules) }) {
		return stored
	}
	rebuilt, err := new(shape.Decoder).Decode(builder.Encode(stored.SpanCount, 0))
	if s.recordError(err); s.err != nil {
		return stored
	}
	rebuilt.DurationThreshold = stored.DurationThreshold
	return rebuilt
}
