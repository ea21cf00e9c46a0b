package assembly

import (
	"encoding/binary"
	"iter"

	"flowdedup/internal/bufferpool"
	"flowdedup/internal/model"
	"flowdedup/internal/summary"
)

// The layout of a storedRun's header.
const (
	storedStreamOffset = 16
	storedEpochOffset  = 20
	// The word at storedRequestOffset is the request's ordinal<<startOffsetBits + the start offset.
	storedRequestOffset = 24
	storedCountOffset   = 28
	storedLayoutOffset  = 29
	storedHeaderSize    = 30

	startOffsetBits   = 10
	previousLabelFlag = 0x80

	maxChunkSize = 32 << 10
)

// storedRun is an in-window run in a cohort: a header, then its spans or the target of its link. It
// may extend past the end of that run.
type storedRun []byte

// runAddress locates a storedRun in a cohort.
type runAddress struct{ chunk, offset uint32 }

// cohort holds, in arrival order, the in-window runs of the traces that opened in one epoch.
type cohort struct {
	epoch  model.Epoch
	chunks [][]byte
	// size is the total capacity of chunks.
	size     int
	runCount int
}

// runOrigin is what a cohort stores about a run in addition to the run's own content.
type runOrigin struct {
	stream model.StreamID
	// epochOffset is the run's epoch minus the cohort's.
	epochOffset uint32
	// startOffset is the start of the run's window in milliseconds after the start of the cohort's epoch.
	startOffset       uint32
	usesPreviousLabel bool
}

// addRun copies a run of kind Spans or OutgoingLink.
func (c *cohort) addRun(run summary.Run, layout summary.Layout, origin runOrigin) {
	c.runCount++
	var stored storedRun
	if run.GetKind() == summary.Spans {
		spans := run.GetSpanData(layout)
		stored = c.allocateBytes(storedHeaderSize + len(spans))
		stored[storedCountOffset] = byte(run.GetSpanCount())
		copy(stored[storedHeaderSize:], spans)
	} else {
		stored = c.allocateBytes(storedHeaderSize + len(model.TraceID{}))
		stored[storedCountOffset] = 0
		*stored.getLinkTarget() = run.GetLinkedTraceID()
	}
	stored[storedLayoutOffset] = byte(layout) | byte(convertToInt(origin.usesPreviousLabel)*previousLabelFlag)
	*stored.getTraceID() = run.GetTraceID()
	binary.LittleEndian.PutUint32(stored[storedStreamOffset:], uint32(origin.stream))
	binary.LittleEndian.PutUint32(stored[storedEpochOffset:], origin.epochOffset)
	binary.LittleEndian.PutUint32(stored[storedRequestOffset:], run.GetOrdinal()<<startOffsetBits|origin.startOffset)
}

// allocateBytes returns size bytes at the end of the cohort. Chunks grow with the cohort, so that unused
// capacity is a small share at any rate.
func (c *cohort) allocateBytes(size int) []byte {
	last := len(c.chunks) - 1
	if last < 0 || len(c.chunks[last])+size > cap(c.chunks[last]) {
		chunk := bufferpool.Get(max(size, min(c.size/8, maxChunkSize)))
		c.chunks = append(c.chunks, chunk[:0])
		c.size += cap(chunk)
		last++
	}
	chunk := &c.chunks[last]
	start := len(*chunk)
	*chunk = (*chunk)[:start+size]
	return (*chunk)[start:]
}

// iterateStoredRuns yields the runs of a cohort's chunk with their offsets.
func iterateStoredRuns(chunk []byte) iter.Seq2[int, storedRun] {
	return func(yield func(int, storedRun) bool) {
		for offset := 0; offset < len(chunk) && yield(offset, chunk[offset:]); {
			offset += storedRun(chunk[offset:]).getSize()
		}
	}
}

func (c *cohort) getRun(address runAddress) storedRun {
	return c.chunks[address.chunk][address.offset:]
}

// releaseChunks recycles the chunks.
func (c *cohort) releaseChunks() {
	for _, chunk := range c.chunks {
		bufferpool.Put(chunk)
	}
	*c = cohort{}
}

func (r storedRun) getTraceID() *model.TraceID { return (*model.TraceID)(r) }

func (r storedRun) getStartOffset() uint32 {
	return binary.LittleEndian.Uint32(r[storedRequestOffset:]) & (1<<startOffsetBits - 1)
}

// getRelativePosition returns the position of the request, with the cohort's epoch as epoch zero.
func (r storedRun) getRelativePosition() model.Position {
	return model.Position{
		Epoch:   model.Epoch(binary.LittleEndian.Uint32(r[storedEpochOffset:])),
		Stream:  model.StreamID(binary.LittleEndian.Uint32(r[storedStreamOffset:])),
		Ordinal: binary.LittleEndian.Uint32(r[storedRequestOffset:]) >> startOffsetBits,
	}
}

// getSpanCount returns zero for a link.
func (r storedRun) getSpanCount() int { return int(r[storedCountOffset]) }

func (r storedRun) getLayout() summary.Layout {
	return summary.Layout(r[storedLayoutOffset] &^ previousLabelFlag)
}

func (r storedRun) getLinkTarget() *model.TraceID { return (*model.TraceID)(r[storedHeaderSize:]) }

func (r storedRun) getSize() int {
	// A link target is shorter than one span.
	return storedHeaderSize + max(r.getSpanCount()*int(r.getLayout()), len(model.TraceID{}))
}

// decodeSpans fills spans, which has getSpanCount elements. Label is the label under the rules of
// the run's trace.
func (r storedRun) decodeSpans(spans []summary.Span) {
	layout, usesPreviousLabel := r.getLayout(), r[storedLayoutOffset]&previousLabelFlag != 0
	for index := range spans {
		span := &spans[index]
		summary.DecodeSpan(r[storedHeaderSize+index*int(layout):], layout, span)
		if usesPreviousLabel {
			span.Label = span.PreviousLabel
		}
	}
}
