package otlp

import (
	"encoding/binary"

	"flowdedup/internal/platform/model"
)

const (
	filterIndexBits = 12
	goldenRatio     = 0x9e3779b97f4a7c15
)

// traceFilter is a one-hash Bloom filter that saves a map lookup for most spans of other traces.
type traceFilter [1 << filterIndexBits / 64]uint64

func (f *traceFilter) locateBit(traceID []byte) (word *uint64, mask uint64) {
	folded := binary.LittleEndian.Uint64(traceID) + binary.BigEndian.Uint64(traceID[8:])
	index := folded * goldenRatio >> (64 - filterIndexBits)
	return &f[index/64], 1 << (index % 64)
}

// Extractor keeps its buffers between requests. The zero value is ready.
type Extractor struct {
	indexes   map[model.TraceID]int
	builders  []traceBuilder
	fragments [][]byte
	parser    spanParser
	decoder   columnDecoder
}

// ExtractTraces returns, for each of ids, a TracesData with the spans of that trace which Scan accepted in request,
// or nil if there are none. The fragments do not refer to the memory of request, and are valid until the next call.
func (e *Extractor) ExtractTraces(request []byte, ids []model.TraceID) ([][]byte, error) {
	filter := e.selectTraces(ids)
	iterator := newSpanIterator(request)
	for iterator.readSpan() {
		span := iterator.getSpan()
		traceID := getLeadingTraceID(span)
		if traceID == nil {
			if traceID = findLastValue(span, tagTraceID); len(traceID) != traceIDSize {
				continue
			}
		}
		builder := e.findBuilder(&filter, traceID)
		if builder == nil {
			continue
		}
		if err := e.parser.parseSpan(span); err != nil {
			return nil, err
		}
		if e.parser.getRejection() == "" {
			builder.addSpan(iterator.getContext(), span)
		}
	}
	return e.collectFragments(ids), iterator.getError()
}

func (e *Extractor) selectTraces(ids []model.TraceID) (filter traceFilter) {
	e.resetBuffers(len(ids))
	for index, id := range ids {
		word, mask := filter.locateBit(id[:])
		*word |= mask
		e.indexes[id] = index
	}
	return filter
}

// findBuilder returns nil unless traceID is selected.
func (e *Extractor) findBuilder(filter *traceFilter, traceID []byte) *traceBuilder {
	if word, mask := filter.locateBit(traceID); *word&mask != 0 {
		if index, isSelected := e.indexes[model.TraceID(traceID)]; isSelected {
			return &e.builders[index]
		}
	}
	return nil
}

func (e *Extractor) resetBuffers(traceCount int) {
	const maxReusedSize = 16 << 10
	if clear(e.indexes); e.indexes == nil {
		e.indexes = make(map[model.TraceID]int, traceCount)
	}
	for index := range e.fragments {
		builder := &e.builders[index]
		if *builder = (traceBuilder{output: builder.output[:0]}); cap(builder.output) > maxReusedSize {
			builder.output = nil
		}
	}
	e.builders = append(e.builders, make([]traceBuilder, max(traceCount-len(e.builders), 0))...)
	e.fragments = append(e.fragments[:0], make([][]byte, traceCount)...)
}

func (e *Extractor) collectFragments(ids []model.TraceID) [][]byte {
	for index := range ids {
		if builder := &e.builders[index]; len(builder.output) > 0 {
			builder.output = builder.closeContainers()
			e.fragments[index] = builder.output
		}
	}
	if hasDuplicates := len(e.indexes) < len(ids); hasDuplicates {
		for index, id := range ids {
			e.fragments[index] = e.fragments[e.indexes[id]]
		}
	}
	return e.fragments
}
