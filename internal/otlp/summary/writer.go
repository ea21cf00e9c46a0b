package summary

import (
	"bytes"
	"encoding/binary"
	"math"
)

const (
	templateTableBits = 10
	hashMultiplier    = 0x9e3779b97f4a7c15
)

// hashTemplate covers the service, the first parent codes and the last label.
func hashTemplate(template []byte) uint64 {
	return (getWord(template, 0) + getWord(template[len(template)-labelSize:], 0)) * hashMultiplier
}

// SectionWriter appends sections to Output, and shares the equal templates within each.
type SectionWriter struct {
	Output       []byte
	sectionStart int
	// templates is a direct-mapped table from a template's hash to its last location in Output.
	templates [1 << templateTableBits]struct{ offset, size uint32 }
}

// BeginSection starts a section at the end of Output.
func (w *SectionWriter) BeginSection() { w.sectionStart = len(w.Output) }

// AppendRun appends a run of a Batch, cut to its size, and returns the copy.
func (w *SectionWriter) AppendRun(run Run) Run {
	start := len(w.Output)
	if run.GetKind() != Spans {
		w.Output = append(w.Output, run...)
		return w.Output[start:]
	}
	templateOffset := run.getTemplateOffset()
	w.Output = append(w.Output, run[:templateOffset]...)
	return w.finishRun(start, run[templateOffset:])
}

// finishRun appends template, or the distance to an equal one, to the run at start, and returns that run.
func (w *SectionWriter) finishRun(start int, template []byte) Run {
	offset := len(w.Output)
	entry := &w.templates[hashTemplate(template)>>(64-templateTableBits)]
	if earlier := int(entry.offset); earlier > max(w.sectionStart, offset-math.MaxUint16) &&
		earlier+int(entry.size) <= start && // Output may have been truncated since.
		bytes.Equal(w.Output[earlier:earlier+int(entry.size)], template) {
		w.Output[start+flagsOffset] |= sharedTemplateFlag
		w.Output = binary.LittleEndian.AppendUint16(w.Output, uint16(offset-earlier))
	} else {
		entry.offset, entry.size = uint32(offset), uint32(len(template))
		w.Output = append(w.Output, template...)
	}
	return w.Output[start:]
}
