package summary

import (
	"math/bits"
	"time"

	"flowdedup/internal/platform/model"
)

// AppendVersion3Run is AppendRun for a section of format version 3. The run must be from a Batch.
func (w *SectionWriter) AppendVersion3Run(run Run) Run {
	if run.GetKind() != Spans {
		return w.AppendRun(run)
	}
	var rootDuration model.DurationCode
	for slot := range run.getRootSlotCount() {
		rootDuration = run.getDuration(slot)
	}
	idOffset, templateOffset := run.getIDOffset(), run.getTemplateOffset()
	for index := range run.getParentCount() {
		if getWord(run[idOffset:], run.GetSpanCount()+index) == 0 {
			rootDuration = rootDuration.SelectLonger(run.getDuration(run.getRootSlotCount() + index))
		}
	}
	start, bin := len(w.Output), model.BinIndex(0)
	if rootDuration != model.NoDuration {
		bin = getCoarseBinIndex(rootDuration.GetDuration())
	}
	w.Output = append(append(append(w.Output, run[:flagsOffset]...), byte(bin)), run[idOffset:templateOffset]...)
	return w.finishRun(start, run[templateOffset:])
}

// getCoarseBinIndex returns the bin of duration in format version 3.
func getCoarseBinIndex(duration time.Duration) model.BinIndex {
	microseconds := uint64(max(duration.Microseconds(), 0))
	shift := max(bits.Len64(microseconds)-2, 0)
	return model.BinIndex(2*shift) + model.BinIndex(microseconds>>shift)
}
