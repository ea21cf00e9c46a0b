package summary

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/platform/model"
)

// In format version 3, a run has no entryFlag and no durations. Its byte at flagsOffset is sharedTemplateFlag plus
// the coarse bin of its longest root.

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
		bin = model.GetCoarseBinIndex(rootDuration.GetDuration())
	}
	w.Output = append(append(append(w.Output, run[:flagsOffset]...), byte(bin)), run[idOffset:templateOffset]...)
	return w.finishRun(start, run[templateOffset:])
}

// ConvertVersion3Section converts the runs of a section of format version 3, and appends them as a new section.
// Its roots have coarse durations and its other spans have none.
func (w *SectionWriter) ConvertVersion3Section(section []byte, layout Layout) {
	w.BeginSection()
	var template []byte
	for offset := 0; offset < len(section); {
		run := Run(section[offset:])
		if run.GetKind() != Spans {
			w.AppendRun(run[:linkSize])
			offset += linkSize
			continue
		}
		start, spanCount, parentCount := len(w.Output), run.GetSpanCount(), run.getParentCount()
		words := run[headerSize:][:spanCount*(idSize+digestSize)+parentCount*idSize]
		durationsEnd := start + flagsOffset + (1+parentCount)*durationSize
		w.Output = slices.Grow(append(w.Output, run[:flagsOffset]...), maxRunSize)[:durationsEnd]
		converted := Run(w.Output[start:])
		rootDuration := model.EncodeCoarseBin(model.BinIndex(run[flagsOffset] &^ sharedTemplateFlag))
		converted.setDuration(0, rootDuration)
		for index := range parentCount {
			duration := model.NoDuration
			if getWord(words, spanCount+index) == 0 {
				duration = rootDuration
			}
			converted.setDuration(1+index, duration)
		}
		converted[flagsOffset] |= rootSlotFlag
		w.Output = append(w.Output, words...)

		templateOffset, templateSize := offset+headerSize+len(words), layout.getTemplateSize(spanCount)
		offset = templateOffset + templateSize
		if run.getSharedMask() != 0 {
			offset = templateOffset + distanceSize
			templateOffset -= int(binary.LittleEndian.Uint16(section[templateOffset:]))
		}
		template = append(template[:0], section[templateOffset:][:templateSize]...)
		for index := range spanCount {
			// AppendVersion3Run leaves the flag, which readers of version 3 ignore.
			template[serviceHashSize+index] &^= entryFlag
		}
		w.finishRun(start, template)
	}
}
