package summary

import (
	"iter"

	"flowdedup/internal/platform/model"
)

// IterateLabels yields the ID and the current label of each span of a run of kind Spans. All spans that a name rule
// ignores have model.IgnoredLabel, unless their ID is in parentIDs.
func (b *Batch) IterateLabels(offset int, parentIDs map[uint64]bool) iter.Seq2[uint64, uint64] {
	return func(yield func(id, label uint64) bool) {
		run := Run(b.Runs[offset:])
		count := run.GetSpanCount()
		ids, labels := run[run.getIDOffset():], b.getTemplate(offset)[serviceHashSize+count:]
		digests := run[run.getTemplateOffset()-count*digestSize:]
		for index := range count {
			label := getWord(labels, index)
			if b.HasIgnoreFlags && TimeDigest(getWord(digests, index))&ignoreFlag != 0 && !parentIDs[getWord(ids, index)] {
				label = model.IgnoredLabel
			}
			if !yield(getWord(ids, index), label) {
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
