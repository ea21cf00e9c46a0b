// Package summary encodes the few dozen bytes per span that assembly needs.
//
// Summaries are stored in runs. A run holds consecutive spans of one trace, service and request, or
// one end of a link. Its template is the part that recurs in other traces of the same flow, so a run
// may refer to that of an earlier one. Integers are little-endian.
//
//	run:      header | span IDs, then the outer parent IDs (8 each) | times (9 each) |
//	          ignore flags (4, optional) | matches (4, optional) | template, or the distance back to an equal one (2)
//	link:     header | trace ID at the other end (16)
//	header:   trace ID (16) | sequencedFlag + ordinal<<10 + arrival offset (4) |
//	          outer parent count<<4 + span count, or the Kind of a link (1) | flags (1)
//	times:    the low bits of the TimeDigest (6) | status code<<22 + model.SpanDuration (3)
//	template: service hash (6) | span kind<<5 + parent number (1 each) | labels (8 each) |
//	          previous labels (8 each, DualLabel only)
//
// An outer parent is one that is not a span of the run. A parent number is zero for a root, and otherwise one more than
// an index among the run's IDs. A run without version6Flag has the layout of version5.go.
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
	headerSize    = 22

	idSize          = 8
	timesSize       = digestBits/8 + 3
	optionSize      = 4
	labelSize       = 8
	serviceHashSize = 6
	distanceSize    = 2
	linkSize        = headerSize + len(model.TraceID{})

	arrivalBits        = 10
	spanCountBits      = 4
	maxRunSpans        = 1<<spanCountBits - 1
	sharedTemplateFlag = 0x80
	version6Flag       = 0x20
	// These flags mark the optional fields.
	ignoreOption  = 2 * optionSize
	matchesOption = optionSize

	parentBits = 5
	digestBits = 48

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
	// A Batch ignores Service and Duration. For a run of format version 5, see decodeVersion5Spans.
	Service  ServiceHash
	Duration model.SpanDuration
	Class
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

// GetMatches returns the result of Batch.AddMatches for a run of kind Spans.
func (r Run) GetMatches() uint32 {
	if r[flagsOffset]&(version6Flag|matchesOption) != version6Flag|matchesOption {
		return 0
	}
	return binary.LittleEndian.Uint32(r[r.getTemplateOffset()-optionSize:])
}

// getSize returns the run's length in bytes.
func (r Run) getSize(layout Layout) int {
	if r.GetSpanCount() == 0 {
		return linkSize
	}
	templateSize := layout.getTemplateSize(r.GetSpanCount())
	return r.getTemplateOffset() + templateSize + r.getSharedMask()&(distanceSize-templateSize)
}

func (r Run) isVersion5() bool { return r[flagsOffset]&version6Flag == 0 }

// getTemplateOffset returns the offset of the template or of its distance.
func (r Run) getTemplateOffset() int {
	if r.isVersion5() {
		return r.getVersion5TemplateOffset()
	}
	return r.getOptionsOffset() + int(r[flagsOffset]&matchesOption+r[flagsOffset]&ignoreOption/2)
}

// getOptionsOffset returns the offset after the times.
func (r Run) getOptionsOffset() int {
	return headerSize + r.GetSpanCount()*(idSize+timesSize) + r.getParentCount()*idSize
}

// getParentCount returns the number of outer parents.
func (r Run) getParentCount() int { return int(r[countsOffset] >> spanCountBits) }

// getIgnoreFlags returns two bits for each span, which are those of its TimeDigest.
func (r Run) getIgnoreFlags() uint32 {
	if r[flagsOffset]&ignoreOption == 0 {
		return 0
	}
	return binary.LittleEndian.Uint32(r[r.getOptionsOffset():])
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

// AppendSpans decodes a run of kind Spans and appends its spans to spans.
func (s Section) AppendSpans(spans []Span, offset int) []Span {
	run, template := Run(s.Runs[offset:]), s.getTemplate(offset)
	start, count := len(spans), run.GetSpanCount()
	spans = slices.Grow(spans, count)[:start+count]
	added := spans[start:]
	if run.isVersion5() {
		run.decodeVersion5Spans(added, template)
	} else {
		run.decodeSpans(added, template)
	}
	for index := 0; s.Layout == DualLabel && index < count; index++ {
		added[index].PreviousLabel = getWord(template[serviceHashSize+count:], count+index)
	}
	return spans
}

// decodeSpans sets the fields of spans, with a PreviousLabel of zero. It has one loop, because the processor
// mispredicts the end of each.
func (r Run) decodeSpans(spans []Span, template []byte) {
	// The word before the first ID stands for the parent number zero.
	ids, times := r[headerSize-idSize:], r[r.getOptionsOffset()-len(spans)*timesSize:]
	codes, labels := template[serviceHashSize:][:len(spans)], template[serviceHashSize+len(spans):]
	service, ignored := ServiceHash(getWord(template, 0))&serviceHashMask, r.getIgnoreFlags()
	for index := range spans {
		span, code, field := &spans[index], codes[index], (*[timesSize]byte)(times[index*timesSize:])
		word := binary.LittleEndian.Uint32(field[timesSize-4:]) >> 8
		parentNumber := int(code & (1<<parentBits - 1))
		span.ID, span.ParentID = getWord(ids, 1+index), getWord(ids, parentNumber)&uint64(-parentNumber>>63)
		span.Service, span.Label, span.PreviousLabel = service, getWord(labels, index), 0
		span.TimeDigest = TimeDigest(getWord(field[:], 0))&^ignoreFlags | TimeDigest(ignored)<<ignoreShift
		span.Duration = model.SpanDuration(word & (1<<model.SpanDurationBits - 1))
		span.Class = Class(word>>model.SpanDurationBits)<<kindBits | Class(code>>parentBits)
		ignored >>= 2
	}
}

// getWord returns an element of an array of 64-bit integers.
func getWord(words []byte, index int) uint64 {
	return binary.LittleEndian.Uint64(words[8*index : 8*index+8])
}

func setWord(words []byte, index int, value uint64) {
	binary.LittleEndian.PutUint64(words[8*index:8*index+8], value)
}
