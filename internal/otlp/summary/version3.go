package summary

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/platform/model"
)

// In format version 3, a run has no entryFlag and no durations. Its byte at flagsOffset is sharedTemplateFlag plus
// the coarse bin of its longest root.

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
			// A later release that ran at version 3 has left the flag set.
			template[serviceHashSize+index] &^= entryFlag
		}
		w.finishRun(start, template)
	}
}
