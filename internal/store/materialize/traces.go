package materialize

import (
	"context"
	"errors"
	"fmt"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

const (
	// maxBatchedTraceSpans is the span count above which a trace is large. So is one that exceeds a batch's bytes.
	maxBatchedTraceSpans = 256 << 10
	// maxChunkSize limits getChunkSize.
	maxChunkSize        = 8 << 20
	maxConcurrentChunks = 2
)

// storedTrace describes a trace that was passed to a registry.Writer.
type storedTrace struct {
	location  registry.Location
	spanCount int
	// shape is set for a representative.
	shape []byte
	// mayBePartial is set by the traceVisitor.
	mayBePartial bool
}

// traceMerger converts the fragments of a window to its stored form, in one or more chunks.
type traceMerger struct {
	*Service
	source window
	spans  stored.Merger
	isLost bool
	// canJoin is true if each trace has one chunk.
	canJoin bool

	needsShape bool
	builder    shape.Builder
	result     storedTrace
}

func (s *Service) newTraceMerger(source window, needsShape bool) *traceMerger {
	m := &traceMerger{Service: s, needsShape: needsShape}
	m.beginTrace(source)
	return m
}

// beginTrace reuses the memory of the previous trace.
func (m *traceMerger) beginTrace(source window) {
	m.source, m.isLost = source, false
	m.spans.Reset()
	m.builder.Reset()
}

// observeChunk passes a part of the trace to Config.ObserveTrace.
func (m *traceMerger) observeChunk(size int, getData func() []byte, isFirst, mayBePartial bool) {
	var fingerprint model.Fingerprint
	if m.needsShape {
		fingerprint = m.source.Fingerprint
	}
	if m.source.isOnlyKept && m.config.ObserveKeptBytes != nil {
		m.config.ObserveKeptBytes(size)
	} else if m.config.ObserveTrace != nil {
		m.config.ObserveTrace(fingerprint, m.source.Start, size, getData, isFirst, mayBePartial)
	}
}

// mergeChunk returns the next bytes of the stored trace.
func (m *traceMerger) mergeChunk(chunk stream.FetchedTrace) (data []byte, err error) {
	if m.canJoin && !chunk.IsLost {
		data = m.spans.JoinFragments(chunk.Fragments, m.source.SpanCount)
	}
	if data == nil {
		data, err = m.spans.MergeFragments(chunk.Fragments)
	}
	if err == nil && m.needsShape {
		err = m.addToShape(data)
	}
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", m.source.id, err)
	}
	m.isLost = m.isLost || chunk.IsLost
	m.fetchedBytes.Add(float64(len(data)))
	return data, nil
}

func (m *traceMerger) addToShape(data []byte) error {
	return m.builder.AddSpans(data, m.config.Metadata.GetState().Identity.GetRules(m.source.Start))
}

// finishTrace returns a trace that is valid until the next call, or nil if spans are lost. A lost request that a
// client's retry has repeated loses no spans.
func (m *traceMerger) finishTrace() (*storedTrace, error) {
	spanCount := m.spans.SpanCount
	if m.isLost && spanCount != m.source.SpanCount {
		m.lostTraces.Inc()
		return nil, nil
	}
	if spanCount < m.source.SpanCount {
		return nil, fmt.Errorf("trace %s has %d spans, expected at least %d", m.source.id, spanCount, m.source.SpanCount)
	}
	if m.result = (storedTrace{spanCount: spanCount}); m.needsShape {
		m.builder.IsBeforeVersion6 = !m.config.Metadata.GetState().AllowsFormat(model.FormatVersion6)
		m.result.shape = m.builder.Encode(m.source.SpanCount, m.source.DurationBand)
	}
	return &m.result, nil
}

// getChunkSize returns the target size in bytes of one fetch of a large trace. A chunk is in memory twice.
func (s *Service) getChunkSize() int {
	return int(min(s.config.MemoryBudget/(2*maxConcurrentChunks), maxChunkSize))
}

// storeLargeTrace passes a trace of any size to writer and flushes it. It returns nil if spans are lost.
func (s *Service) storeLargeTrace(
	ctx context.Context, writer *registry.Writer, source window, needsShape bool,
) (*storedTrace, error) {
	location, merger := writer.PutTrace(source.LinkTargets, nil), s.newTraceMerger(source, needsShape)
	trace, err := merger.fetchChunks(ctx, func(data []byte) error { return writer.ExtendTrace(ctx, &location, data) })
	if trace != nil {
		trace.location = location
	}
	return trace, err
}

// fetchChunks passes the stored form of the trace to write, in chunks, and returns the result of finishTrace.
// The size of a request's fragment is unknown until it is fetched, so each chunk is sized by the previous one.
func (m *traceMerger) fetchChunks(ctx context.Context, write func([]byte) error) (*storedTrace, error) {
	const maxGrowthFactor = 8
	for positions, count := m.source.Positions, 1; len(positions) > 0; {
		count = min(max(count, 1), len(positions))
		size, err := m.fetchChunk(ctx, positions, count, 2*m.getChunkSize(), write)
		if errors.Is(err, stream.ErrTooLarge) && count == 1 {
			size, err = m.fetchChunk(ctx, positions, count, stream.AnyFragmentSize, write)
		}
		switch {
		case errors.Is(err, stream.ErrTooLarge) && count > 1:
			count /= 2
		case err != nil:
			return nil, err
		default:
			positions, count = positions[count:], min(count*m.getChunkSize()/max(size, 1), count*maxGrowthFactor)
		}
	}
	return m.finishTrace()
}

// reserveChunk waits for the memory of a fetch of up to sizeLimit bytes. One that can exceed a chunk runs alone.
func (s *Service) reserveChunk(ctx context.Context, sizeLimit int) (release func(), err error) {
	slotCount := int64(1)
	if sizeLimit > 2*s.getChunkSize() {
		slotCount = maxConcurrentChunks
	}
	return func() { s.chunkSlots.Release(slotCount) }, s.chunkSlots.Acquire(ctx, slotCount)
}

// fetchChunk passes the spans of the first count of the remaining positions to write. It retains none of them.
func (m *traceMerger) fetchChunk(
	ctx context.Context, remaining []model.Position, count, sizeLimit int, write func([]byte) error,
) (fetchedSize int, err error) {
	release, err := m.reserveChunk(ctx, sizeLimit)
	if err != nil {
		return 0, err
	}
	defer release()
	locations := []stream.TraceLocation{{ID: m.source.id, Positions: remaining[:count]}}
	chunks, err := m.config.Streams.FetchTraces(ctx, locations, sizeLimit)
	if err != nil {
		return 0, err
	}
	for _, fragment := range chunks[0].Fragments {
		fetchedSize += len(fragment)
	}
	isFirst := m.spans.SpanCount == 0
	data, err := m.mergeChunk(chunks[0])
	if err != nil {
		return 0, err
	}
	m.spans.ReleaseChunk(count == len(remaining))
	stream.ReleaseTraces(chunks)
	m.observeChunk(len(data), func() []byte { return data }, isFirst, false)
	return fetchedSize, write(data)
}
