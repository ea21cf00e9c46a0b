package summary

import "iter"

// IterateLabels yields the ID and the current label of each span of a run of kind Spans.
func (s Section) IterateLabels(offset int) iter.Seq2[uint64, uint64] {
	return func(yield func(id, label uint64) bool) {
		run := Run(s.Runs[offset:])
		count := run.GetSpanCount()
		ids, labels := run[run.getIDOffset():], s.getTemplate(offset)[serviceHashSize+count:]
		for index := range count {
			if !yield(getWord(ids, index), getWord(labels, index)) {
				return
			}
		}
	}
}
