package summary

import (
	"iter"

	"flowdedup/internal/platform/model"
)

// IterateLabels yields the ID and the current label of each span of a run of kind Spans. All spans that a name rule
// ignores have model.IgnoredLabel.
func (b *Batch) IterateLabels(offset int) iter.Seq2[uint64, uint64] {
	return func(yield func(id, label uint64) bool) {
		run := Run(b.Runs[offset:])
		count := run.GetSpanCount()
		ids, labels := run[run.getIDOffset():], b.getTemplate(offset)[serviceHashSize+count:]
		digests := run[run.getTemplateOffset()-count*digestSize:]
		for index := range count {
			label := getWord(labels, index)
			if b.HasIgnoreFlags && TimeDigest(getWord(digests, index))&ignoreFlag != 0 {
				label = model.IgnoredLabel
			}
			if !yield(getWord(ids, index), label) {
				return
			}
		}
	}
}
