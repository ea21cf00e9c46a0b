package summary

import (
	"iter"

	"flowdedup/internal/platform/model"
)

// IterateLabels yields the ID and the current label of each span of a run of kind Spans. All spans that a name rule
// ignores have model.IgnoredLabel, unless their ID is in parentIDs. It must follow EndRun.
func (b *Batch) IterateLabels(offset int, parentIDs map[uint64]bool) iter.Seq2[uint64, uint64] {
	return func(yield func(id, label uint64) bool) {
		for _, span := range b.AppendSpans(b.openSpans[:0], offset) {
			if b.HasIgnoreFlags && span.TimeDigest&ignoreFlag != 0 && !parentIDs[span.ID] {
				span.Label = model.IgnoredLabel
			}
			if !yield(span.ID, span.Label) {
				return
			}
		}
	}
}

// ListParentIDs returns the IDs of the spans of b that have children, if b has spans that a name rule may ignore.
func (b *Batch) ListParentIDs() map[uint64]bool {
	if !b.HasIgnoreFlags {
		return nil
	}
	ids := map[uint64]bool{}
	var spans []Span
	for offset, run := range b.IterateRuns() {
		if run.GetKind() == Spans {
			spans = b.AppendSpans(spans[:0], offset)
			for _, span := range spans {
				ids[span.ParentID] = true
			}
		}
	}
	return ids
}
