package fingerprint

import (
	"iter"

	"flowdedup/internal/otlp/summary"
)

// IterateDistinctSpans follows Compute for the same spans. It yields the index of each span that is no copy of an
// earlier one, and that of its caller or -1. Only a server or consumer span has a caller: the first client or producer
// span that shares its ID or, without one, that has its parent's ID.
func (h *Hasher) IterateDistinctSpans(spans []summary.Span) iter.Seq2[int32, int32] {
	return func(yield func(int32, int32) bool) {
		exits := h.findSharedExits(spans)
		for index := range len(h.nodes) - firstSpanNode + len(h.sharers) {
			var spanIndex int32
			if sharer := firstSpanNode + index - len(h.nodes); sharer >= 0 {
				spanIndex = h.sharers[sharer]
			} else {
				spanIndex = h.nodes[firstSpanNode+index].firstSpan
			}
			caller := int32(-1)
			if spans[spanIndex].IsEntry() {
				caller = h.findCaller(spans, &spans[spanIndex], exits)
			}
			if !yield(spanIndex, caller) {
				return
			}
		}
	}
}

// findSharedExits returns the index of the first client or producer span of each ID that several spans share.
func (h *Hasher) findSharedExits(spans []summary.Span) (exits map[uint64]int32) {
	if len(h.sharers) > 0 {
		exits = map[uint64]int32{}
	}
	for _, sharer := range h.sharers {
		id := spans[sharer].ID
		for _, index := range [...]int32{h.nodes[*h.findSlot(id)].firstSpan, sharer} {
			if first, isKnown := exits[id]; spans[index].IsExit() && (!isKnown || index < first) {
				exits[id] = index
			}
		}
	}
	return exits
}

func (h *Hasher) findCaller(spans []summary.Span, entry *summary.Span, exits map[uint64]int32) int32 {
	if exits != nil {
		for _, id := range [...]uint64{entry.ID, entry.ParentID} {
			if index, isShared := exits[id]; isShared {
				return index
			}
		}
	}
	if parent := *h.findSlot(entry.ParentID); parent != 0 && spans[h.nodes[parent].firstSpan].IsExit() {
		return h.nodes[parent].firstSpan
	}
	return -1
}
