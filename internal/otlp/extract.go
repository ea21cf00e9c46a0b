package otlp

import (
	"bytes"
	"encoding/binary"
	"slices"

	"flowdedup/internal/model"
)

const filterIndexBits = 12

// traceFilter is a one-hash Bloom filter that saves a map lookup for most spans of other traces.
type traceFilter [1 << filterIndexBits / 64]uint64

func (f *traceFilter) locateBit(traceID []byte) (word *uint64, mask uint64) {
	const goldenRatio = 0x9e3779b97f4a7c15
	folded := binary.LittleEndian.Uint64(traceID) + binary.BigEndian.Uint64(traceID[8:])
	index := folded * goldenRatio >> (64 - filterIndexBits)
	return &f[index/64], 1 << (index % 64)
}

// ExtractTraces returns, for each of ids, a TracesData with the spans of that trace which Scan accepted in request,
// or nil if there are none. The fragments do not refer to the memory of request.
func ExtractTraces(request []byte, ids []model.TraceID) (fragments [][]byte, err error) {
	var filter traceFilter
	indexes := make(map[model.TraceID]int, len(ids))
	for index, id := range ids {
		word, mask := filter.locateBit(id[:])
		*word |= mask
		indexes[id] = index
	}
	builders := fragmentBuilders{traces: make([]fragmentBuilder, len(ids)), pending: make([]extractedSpan, 0, 4*len(ids))}
	var parser spanParser
	iterator := newSpanIterator(request)
	for iterator.readSpan() {
		span := iterator.getSpan()
		traceID := getLeadingTraceID(span)
		if traceID == nil {
			if traceID = findLastValue(span, tagTraceID); len(traceID) != traceIDSize {
				continue
			}
		}
		if word, mask := filter.locateBit(traceID); *word&mask == 0 {
			continue
		}
		index, isRequested := indexes[model.TraceID(traceID)]
		if !isRequested {
			continue
		}
		if err := parser.parseSpan(span); err != nil {
			return nil, err
		}
		if parser.getRejection() == "" {
			builders.addSpan(extractedSpan{&builders.traces[index], iterator.getContext(), span})
		}
	}
	fragments = make([][]byte, len(ids))
	builders.flushSpans()
	for index := range builders.traces {
		fragments[index] = builders.traces[index].closeContainers()
	}
	for index, id := range ids {
		fragments[index] = fragments[indexes[id]] // ids may have duplicates
	}
	return fragments, iterator.getError()
}

// fragmentBuilders delays the copying of spans until it knows how much each fragment grows.
type fragmentBuilders struct {
	traces  []fragmentBuilder
	pending []extractedSpan
}

type fragmentBuilder struct {
	traceBuilder
	pendingSize     int
	pendingResource []byte
}

type extractedSpan struct {
	builder *fragmentBuilder
	context spanContext
	span    []byte
}

func (f *fragmentBuilders) addSpan(added extractedSpan) {
	const maxPendingSpans, prefixesSize = 1024, 16
	b := added.builder
	if b.pendingSize += len(added.span) + prefixesSize; !bytes.Equal(b.pendingResource, added.context.resource) {
		b.pendingSize += len(added.context.resource) + len(added.context.scope)
	}
	b.pendingResource = added.context.resource
	if f.pending = append(f.pending, added); len(f.pending) == maxPendingSpans {
		f.flushSpans()
	}
}

func (f *fragmentBuilders) flushSpans() {
	for _, added := range f.pending {
		b := added.builder
		b.output, b.pendingSize = slices.Grow(b.output, b.pendingSize), 0
		b.addSpan(added.context, added.span)
	}
	f.pending = f.pending[:0]
}
