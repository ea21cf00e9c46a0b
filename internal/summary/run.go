// Package summary encodes the few dozen bytes per span that assembly needs.
//
// Summaries are stored in runs. A run holds consecutive spans of one trace, service and request,
// or one end of a link. Integers are little-endian.
//
//	run:  trace ID (16) | service hash (4) | ordinal<<10 + arrival offset (4) |
//	      span count, or the Kind of a link (1) | spans, or the trace ID at the other end (16)
//	span: span ID (8) | parent ID, or a root's duration (8) | label (8) |
//	      time digest<<2 + error<<1 + root (4) | previous label (8, DualLabel only)
package summary

import (
	"encoding/binary"
	"iter"

	"flowdedup/internal/model"
)

const (
	serviceOffset = 16
	requestOffset = 20
	countOffset   = 24
	headerSize    = 25
	maxRunSpans   = 253
	linkSize      = len(model.TraceID{})

	arrivalBits = 10
	rootFlag    = 1
	errorFlag   = 2
	flagBits    = 2

	// MaxOrdinal is the highest request ordinal that a run can hold.
	MaxOrdinal = 1<<(32-arrivalBits) - 1
)

// Kind tells what a run holds.
type Kind byte

// A link is summarized twice: for its source's partition and for its target's.
const (
	Spans        Kind = 0
	OutgoingLink Kind = maxRunSpans + 1
	IncomingLink Kind = maxRunSpans + 2
)

// Layout is the encoded size of a span.
type Layout int

// The layouts for epochs without and with model.EpochRules.Previous.
const (
	SingleLabel Layout = 28
	DualLabel   Layout = 36
)

// GetLayout returns the layout of summaries labelled under rules.
func GetLayout(rules model.EpochRules) Layout {
	if rules.Previous != nil {
		return DualLabel
	}
	return SingleLabel
}

// ServiceHash stands for a service.name in late-span counts. It is not part of flow identity.
type ServiceHash uint32

// Span is the decoded summary of a span.
type Span struct {
	ID uint64
	// ParentID is zero for a root.
	ParentID uint64
	// Label and PreviousLabel are hashes under model.EpochRules.Current and Previous.
	Label         uint64
	PreviousLabel uint64
	// DurationNanos is encoded for roots only.
	DurationNanos uint64
	// TimeDigest is a hash of the start and end times. Its low 30 bits are encoded.
	TimeDigest uint32
	// HasError is true if the status code is ERROR.
	HasError bool
}

// Run is encoded data that starts with a run. It may extend past the end of that run.
type Run []byte

// IterateRuns yields each run of runs, cut to its size.
func IterateRuns(runs []byte, layout Layout) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		for remaining := Run(runs); len(remaining) > 0; {
			size := remaining.GetSize(layout)
			if !yield(remaining[:size]) {
				return
			}
			remaining = remaining[size:]
		}
	}
}

// GetTraceID returns the trace ID by which the run is routed.
func (r Run) GetTraceID() model.TraceID { return model.TraceID(r) }

// GetService returns the service of the spans.
func (r Run) GetService() ServiceHash {
	return ServiceHash(binary.LittleEndian.Uint32(r[serviceOffset:]))
}

// GetArrivalOffset returns the request's arrival time in milliseconds after the epoch's start.
func (r Run) GetArrivalOffset() int {
	return int(binary.LittleEndian.Uint32(r[requestOffset:]) & (1<<arrivalBits - 1))
}

// GetOrdinal returns the request's model.Position.Ordinal.
func (r Run) GetOrdinal() uint32 { return binary.LittleEndian.Uint32(r[requestOffset:]) >> arrivalBits }

// SetRequest stores the values that GetOrdinal and GetArrivalOffset return.
func (r Run) SetRequest(ordinal uint32, arrivalOffset int) {
	binary.LittleEndian.PutUint32(r[requestOffset:], ordinal<<arrivalBits|uint32(arrivalOffset))
}

// GetKind returns what the run holds.
func (r Run) GetKind() Kind {
	if r[countOffset] <= maxRunSpans {
		return Spans
	}
	return Kind(r[countOffset])
}

// GetSize returns the run's length in bytes.
func (r Run) GetSize(layout Layout) int {
	if r.GetKind() != Spans {
		return headerSize + linkSize
	}
	return headerSize + r.GetSpanCount()*int(layout)
}

// GetSpanCount returns the number of spans in a run of kind Spans.
func (r Run) GetSpanCount() int { return int(r[countOffset]) }

// GetSpanData returns the encoded spans in a run of kind Spans, for DecodeSpan.
func (r Run) GetSpanData(layout Layout) []byte { return r[headerSize:r.GetSize(layout)] }

// GetLinkedTraceID returns the target of an OutgoingLink or the source of an IncomingLink.
func (r Run) GetLinkedTraceID() model.TraceID { return model.TraceID(r[headerSize:]) }

// DecodeSpan decodes the span at the start of data into span.
func DecodeSpan(data []byte, layout Layout, span *Span) {
	flags := binary.LittleEndian.Uint32(data[24:])
	span.ID = binary.LittleEndian.Uint64(data)
	span.ParentID, span.DurationNanos = binary.LittleEndian.Uint64(data[8:]), 0
	span.Label, span.PreviousLabel = binary.LittleEndian.Uint64(data[16:]), 0
	span.TimeDigest = flags >> flagBits
	span.HasError = flags&errorFlag != 0
	if flags&rootFlag != 0 {
		span.ParentID, span.DurationNanos = 0, span.ParentID
	}
	if layout == DualLabel {
		span.PreviousLabel = binary.LittleEndian.Uint64(data[SingleLabel:])
	}
}

func appendSpan(data []byte, layout Layout, span *Span) []byte {
	parentOrDuration, flags := span.ParentID, span.TimeDigest<<flagBits
	if span.ParentID == 0 {
		parentOrDuration = span.DurationNanos
		flags |= rootFlag
	}
	if span.HasError {
		flags |= errorFlag
	}
	data = binary.LittleEndian.AppendUint64(data, span.ID)
	data = binary.LittleEndian.AppendUint64(data, parentOrDuration)
	data = binary.LittleEndian.AppendUint64(data, span.Label)
	data = binary.LittleEndian.AppendUint32(data, flags)
	if layout == DualLabel {
		data = binary.LittleEndian.AppendUint64(data, span.PreviousLabel)
	}
	return data
}
