package summary

import (
	"encoding/binary"
	"slices"
)

// AppendVersion2Runs converts a section of an index of version 2, which has short digests, and appends it.
func (w *SectionWriter) AppendVersion2Runs(section []byte, layout Layout) {
	var converted []byte
	for offset := 0; offset < len(section); {
		run := Run(section[offset:])
		if run.GetKind() != Spans {
			w.AppendRun(run[:linkSize])
			offset += linkSize
			continue
		}
		count := run.GetSpanCount()
		digestOffset, templateSize := run.getTemplateOffset()-count*digestSize, layout.getTemplateSize(count)
		converted = append(converted[:0], run[:digestOffset]...)
		converted[durationOffset] &^= sharedTemplateFlag
		for digest := range slices.Chunk(run[digestOffset:][:count*shortDigestSize], shortDigestSize) {
			converted = binary.LittleEndian.AppendUint64(converted, uint64(binary.LittleEndian.Uint32(digest)))
		}
		templateOffset := offset + digestOffset + count*shortDigestSize
		offset = templateOffset + templateSize
		if run.getSharedMask() != 0 {
			offset = templateOffset + distanceSize
			templateOffset -= int(binary.LittleEndian.Uint16(section[templateOffset:]))
		}
		converted = append(converted, section[templateOffset:][:templateSize]...)
		w.AppendRun(converted)
	}
}
