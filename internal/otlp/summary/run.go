// Package summary encodes the few dozen bytes per span that assembly needs.
//
// Summaries are stored in runs. A run holds consecutive spans of one trace, service and request, or
// one end of a link. Its template is the part that recurs in other traces of the same flow, so a run
// may refer to that of an earlier one. Integers are little-endian.
//
//	run:      header | durations (3 each) | span IDs, then the outer parent IDs (8 each) |
//	          time digests (8 each) | template, or the distance back to an equal one (2)
//	link:     header | zero (1) | trace ID at the other end (16)
//	header:   trace ID (16) | sequencedFlag + ordinal<<10 + arrival offset (4) |
//	          outer parent count<<4 + span count, or the Kind of a link (1)
//	template: service hash (6) | parent codes (1 each) | labels (8 each) |
//	          previous labels (8 each, DualLabel only)
//
// An outer parent is one that is not another span of the run, so that its children may be orphans. Only they and
// the roots can give a trace its duration. A run therefore has a duration slot for its first root, and one for
// the longest child of each outer parent. A further root has the outer parent zero. A slot is big-endian, and
// the high bits of the first are sharedTemplateFlag and rootSlotFlag.
package summary

import (
	"encoding/binary"
	"iter"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

const (
	requestOffset = 16
	countsOffset  = 20
	flagsOffset   = 21
	// headerSize includes the byte at flagsOffset.
	headerSize = 22

	durationSize    = 3
	idSize          = 8
	digestSize      = 8
	labelSize       = 8
	serviceHashSize = 6
	distanceSize    = 2
	linkSize        = headerSize + len(model.TraceID{})

	arrivalBits        = 10
	spanCountBits      = 4
	maxRunSpans        = 1<<spanCountBits - 1
	sharedTemplateFlag = 0x80
	rootSlotFlag       = 0x40

	// A parent code is the index of the parent among the run's IDs, plus flags.
	parentIndexMask = 0x1f
	entryFlag       = 0x20
	hasParentFlag   = 0x40
	errorFlag       = 0x80

	// MaxOrdinal is the highest request ordinal that a run can hold.
	MaxOrdinal    = 1<<(31-arrivalBits) - 1
	sequencedFlag = 0x80
)

// Kind tells what a run holds.
type Kind byte

// A link is summarized twice: for its source's partition and for its target's.
const (
	Spans Kind = iota << spanCountBits
	OutgoingLink
	IncomingLink
)

// Layout is the size of a span in a template.
type Layout int

// The layouts for epochs without and with model.EpochRules.Previous.
const (
	SingleLabel Layout = 1 + labelSize
	DualLabel   Layout = 1 + 2*labelSize
)

// GetLayout returns the layout of summaries labelled under rules.
func GetLayout(rules model.EpochRules) Layout {
	if rules.Previous != nil {
		return DualLabel
	}
	return SingleLabel
}

func (l Layout) getTemplateSize(spanCount int) int { return serviceHashSize + spanCount*int(l) }

// Span is the decoded summary of a span.
type Span struct {
	ID uint64
	// ParentID is zero for a root.
	ParentID uint64
	// Label and PreviousLabel are hashes under model.EpochRules.Current and Previous.
	Label         uint64
	PreviousLabel uint64
	TimeDigest    TimeDigest
	// Duration is that of the run's longest span with this ParentID, or of the span itself for a root. It is
	// arbitrary if the parent is another span of the run. A Batch ignores it.
	Duration model.DurationCode
	// HasError is true if the status code is ERROR.
	HasError bool
	// IsEntry is true if the span kind is server or consumer.
	IsEntry bool
}

// Run is encoded data that starts with a run. It may extend past the end of that run.
type Run []byte

// Prefetch starts to load the run into the processor's cache. Three cache lines hold most runs.
func (r Run) Prefetch() { prefetch.LoadBytes(r, 192) }

// GetTraceID returns the trace ID by which the run is routed, in the run's memory.
func (r Run) GetTraceID() *model.TraceID { return (*model.TraceID)(r) }

// GetArrivalOffset returns the request's arrival time in milliseconds after the epoch's start.
func (r Run) GetArrivalOffset() int {
	return int(binary.LittleEndian.Uint32(r[requestOffset:]) & (1<<arrivalBits - 1))
}

// GetOrdinal returns the request's model.Position.Ordinal.
func (r Run) GetOrdinal() uint32 {
	return binary.LittleEndian.Uint32(r[requestOffset:]) >> arrivalBits & MaxOrdinal
}

// IsSequenced reports whether the request's block has a sequence number. Its ordinal is then unique among the requests
// of its writer and epoch, and equal in every stream that has the block.
func (r Run) IsSequenced() bool { return r[countsOffset-1]&sequencedFlag != 0 }

// MarkSequenced makes IsSequenced true until the next SetRequest.
func (r Run) MarkSequenced() { r[countsOffset-1] |= sequencedFlag }

// SetRequest stores the values that GetOrdinal and GetArrivalOffset return.
func (r Run) SetRequest(ordinal uint32, arrivalOffset int) {
	binary.LittleEndian.PutUint32(r[requestOffset:], ordinal<<arrivalBits|uint32(arrivalOffset))
}

// GetKind returns what the run holds.
func (r Run) GetKind() Kind {
	if r.GetSpanCount() > 0 {
		return Spans
	}
	return Kind(r[countsOffset])
}

// GetSpanCount returns the number of spans, which is zero for a link.
func (r Run) GetSpanCount() int { return int(r[countsOffset] & maxRunSpans) }

// GetLinkedTraceID returns the target of an OutgoingLink or the source of an IncomingLink.
func (r Run) GetLinkedTraceID() model.TraceID { return model.TraceID(r[headerSize:]) }

// TrimTemplate returns the part of a run of kind Spans that precedes its template.
func (r Run) TrimTemplate() []byte { return r[:r.getTemplateOffset()] }

// getSize returns the run's length in bytes.
func (r Run) getSize(layout Layout) int {
	if r.GetSpanCount() == 0 {
		return linkSize
	}
	templateSize := layout.getTemplateSize(r.GetSpanCount())
	return r.getTemplateOffset() + templateSize + r.getSharedMask()&(distanceSize-templateSize)
}

// getTemplateOffset returns the offset of the template or of its distance.
func (r Run) getTemplateOffset() int {
	return r.getIDOffset() + r.GetSpanCount()*(idSize+digestSize) + r.getParentCount()*idSize
}

// getIDOffset returns the offset of the first span ID.
func (r Run) getIDOffset() int {
	return flagsOffset + (r.getRootSlotCount()+r.getParentCount())*durationSize
}

// getParentCount returns the number of outer parents.
func (r Run) getParentCount() int { return int(r[countsOffset] >> spanCountBits) }

// getRootSlotCount returns 1 if the first duration slot is for a root, and otherwise 0.
func (r Run) getRootSlotCount() int { return int(r[flagsOffset] / rootSlotFlag & 1) }

func (r Run) getDuration(slot int) model.DurationCode {
	word := binary.BigEndian.Uint32(r[flagsOffset-1+slot*durationSize:])
	return model.DurationCode(word & (1<<model.DurationCodeBits - 1))
}

// setDuration clears the flags if slot is zero.
func (r Run) setDuration(slot int, code model.DurationCode) {
	field := r[flagsOffset+slot*durationSize:][:durationSize]
	field[0], field[1], field[2] = byte(code>>16), byte(code>>8), byte(code)
}

// getSharedMask returns -1 if the run refers to an earlier template, and otherwise 0. A branch on
// that flag would be unpredictable.
func (r Run) getSharedMask() int { return int(int8(r[flagsOffset]) >> 7) }

// Section is a sequence of runs that holds all of their templates. Methods identify a run by its offset.
type Section struct {
	Runs   []byte
	Layout Layout
}

// IterateRuns yields the offset of each run, and the run cut to its size.
func (s Section) IterateRuns() iter.Seq2[int, Run] {
	return func(yield func(int, Run) bool) {
		for offset := 0; offset < len(s.Runs); {
			end := offset + Run(s.Runs[offset:]).getSize(s.Layout)
			if !yield(offset, s.Runs[offset:end]) {
				return
			}
			offset = end
		}
	}
}

// getTemplate returns data that starts with the template of a run of kind Spans.
func (s Section) getTemplate(offset int) []byte {
	run := Run(s.Runs[offset:])
	offset += run.getTemplateOffset()
	return s.Runs[offset-run.getSharedMask()&int(binary.LittleEndian.Uint16(s.Runs[offset:])):]
}

// AppendUnsharedRun appends the run at offset to output, in a form that refers to no other run.
func (s Section) AppendUnsharedRun(output []byte, offset int) []byte {
	run, start := Run(s.Runs[offset:]), len(output)
	if run.GetKind() != Spans {
		return append(output, run[:linkSize]...)
	}
	output = append(output, run[:run.getTemplateOffset()]...)
	output[start+flagsOffset] &^= sharedTemplateFlag
	return append(output, s.getTemplate(offset)[:s.Layout.getTemplateSize(run.GetSpanCount())]...)
}

// GetService returns the service of a run of kind Spans.
func (s Section) GetService(offset int) ServiceHash {
	return ServiceHash(binary.LittleEndian.Uint64(s.getTemplate(offset))) & serviceHashMask
}

// CountErrors returns the number of spans whose status code is ERROR in a run of kind Spans.
func (s Section) CountErrors(offset int) (errorCount int) {
	for _, code := range s.getTemplate(offset)[serviceHashSize:][:Run(s.Runs[offset:]).GetSpanCount()] {
		errorCount += int(code / errorFlag)
	}
	return errorCount
}

// AppendSpans decodes a run of kind Spans and appends its spans to spans.
func (s Section) AppendSpans(spans []Span, offset int) []Span {
	run, template := Run(s.Runs[offset:]), s.getTemplate(offset)
	start, count := len(spans), run.GetSpanCount()
	spans = slices.Grow(spans, count)[:start+count]
	digests, labels := run[run.getTemplateOffset()-count*digestSize:], template[serviceHashSize+count:]
	ids, added, slotBias := run[run.getIDOffset():], spans[start:], run.getRootSlotCount()-count
	for index := range added {
		span, code := &added[index], template[serviceHashSize+index]
		span.ID = getWord(ids, index)
		span.ParentID = getWord(ids, int(code&parentIndexMask)) * uint64(code/hasParentFlag&1)
		span.Label, span.PreviousLabel = getWord(labels, index), 0
		span.TimeDigest = TimeDigest(getWord(digests, index))
		span.Duration = run.getDuration(max(int(code&parentIndexMask)+slotBias, 0))
		span.HasError, span.IsEntry = code&errorFlag != 0, code&entryFlag != 0
		if s.Layout == DualLabel {
			span.PreviousLabel = getWord(labels, count+index)
		}
	}
	return spans
}

// getWord returns an element of an array of 64-bit integers.
func getWord(words []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(words[8*index : 8*index+8])
}

func setWord(words []byte, index int, value uint64) {
	binary.LittleEndian.PutUint64(words[8*index:8*index+8], value)
}
