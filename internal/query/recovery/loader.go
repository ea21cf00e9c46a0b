package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sort"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

// Sizes in bytes.
const (
	// A fetch has a size limit of expectedSpanSize for each span, within [minChunkSize, maxChunkSize]. The limit exceeds
	// maxChunkSize only for the spans of a single request.
	expectedSpanSize = 1 << 10
	minChunkSize     = 256 << 10
	maxChunkSize     = 8 << 20
	// A trace above minBufferedSize stays in memory only if the node can spare that. Otherwise it is fetched again while
	// it is written.
	minBufferedSize = 16 << 20
	// maxReadSize limits what the reader of a buffered trace copies at a time.
	maxReadSize = 256 << 10

	// chunkCopyCount counts the responses of a fetch twice, those of the previous fetch, and the merged chunk twice.
	chunkCopyCount = 5
	// spanMemory is for the merger's search for copies, and positionMemory for a position and its state in a fetch.
	spanMemory     = 64
	positionMemory = 128
	// lateRecordMemory counts a position, and an assembly.LateRecord twice.
	lateRecordMemory = positionMemory + 2*56
	// conversionFactor is the usual size of a trace in a response's buffer, relative to its stored size.
	conversionFactor = 4
)

// spanSet identifies the spans of one trace ID in some requests.
type spanSet struct {
	id        model.TraceID
	positions []model.Position
	spanCount int
	// countsCopies is true if spanCount is only an upper bound of the distinct spans.
	countsCopies bool
}

// request is the part of query.Request that accounts for the memory and the progress of a loader.
type request interface {
	RetainMemory(ctx context.Context, size int) error
	ReserveSpareMemory(size int64) bool
	FreeMemory(size int)
	TrimMemory()
	RecordProgress()
}

// loader fetches and merges a spanSet in chunks of consecutive positions.
type loader struct {
	request
	spanSet
	streams query.StreamReader
	// sizeLimit is the limit of a fetch, and retainedSize the memory for fetching and merging.
	sizeLimit, retainedSize int
	merger                  stored.Merger
	// chunks and totalSize are set by the first pass. bufferedSize is the memory of the chunks' data.
	chunks                  []chunk
	totalSize, bufferedSize int
	// isBuffered is true if every chunk has its data, and false if none has.
	isBuffered bool
	// nextChunk is the index of the chunk that a later pass reads next, and nextOffset its offset in the trace.
	nextChunk, nextOffset int
}

// chunk is the result of merging positions after the preceding chunks.
type chunk struct {
	positions    []model.Position
	offset, size int
	data         []byte
}

// loadSpans returns spans without copies, or an error if any may be missing. It retains the memory for converting them.
func loadSpans(ctx context.Context, r request, streams query.StreamReader, spans spanSet) (stored.Trace, error) {
	l := &loader{request: r, spanSet: spans, streams: streams, isBuffered: true}
	if err := l.raiseSizeLimit(ctx, min(max(spans.spanCount*expectedSpanSize, minChunkSize), maxChunkSize)); err != nil {
		return stored.Trace{}, err
	}
	if err := l.runFirstPass(ctx); err != nil {
		return stored.Trace{}, fmt.Errorf("recover trace %s: %w", spans.id, err)
	}
	trace := stored.Trace{ResizeReservation: registry.NewSpanReservation(ctx)}
	trace.ReadAt = func(offset int) ([]byte, int, error) { return l.fetchAt(ctx, offset) }
	if l.isBuffered {
		trace.ReadAt, l.merger = l.readBufferAt, stored.Merger{}
		r.FreeMemory(l.retainedSize)
	}
	err := r.RetainMemory(ctx, min(conversionFactor*l.totalSize+query.MinReservationSize, query.TracePageMemory))
	r.TrimMemory() // The client may be slow.
	return trace, err
}

func (l *loader) raiseSizeLimit(ctx context.Context, sizeLimit int) error {
	addedSize := chunkCopyCount*sizeLimit + l.spanCount*spanMemory - l.retainedSize
	l.sizeLimit, l.retainedSize = sizeLimit, l.retainedSize+addedSize
	defer l.RecordProgress()
	return l.RetainMemory(ctx, addedSize)
}

// runFirstPass reads all positions, so that a missing span is an error before the response starts.
func (l *loader) runFirstPass(ctx context.Context) error {
	isLost := false
	count := len(l.positions) * l.sizeLimit / max(l.spanCount*expectedSpanSize, 1)
	for positions := l.positions; len(positions) > 0; {
		count = min(max(count, 1), len(positions))
		data, fetched, err := l.mergeChunk(ctx, positions[:count])
		switch isTooLarge := errors.Is(err, stream.ErrTooLarge); {
		case isTooLarge && count > 1 && l.sizeLimit >= maxChunkSize:
			count, err = count/2, nil
		case isTooLarge && count > 1:
			err = l.raiseSizeLimit(ctx, min(4*l.sizeLimit, maxChunkSize))
		case isTooLarge:
			err = l.raiseSizeLimit(ctx, 2*l.sizeLimit)
		case err == nil:
			isLost = isLost || fetched.IsLost
			err = l.addChunk(ctx, positions[:count], data)
			positions = positions[count:]
			count = estimateNextCount(fetched)
		}
		if err != nil {
			return err
		}
	}
	// A lost request that a client's retry has repeated loses no spans.
	spanCount := l.merger.SpanCount
	if isLost && spanCount != l.spanCount || !l.countsCopies && spanCount < l.spanCount {
		return query.NewError(http.StatusServiceUnavailable,
			"only %d of %d spans can be read, because every copy of a log is lost", spanCount, l.spanCount)
	}
	return nil
}

// estimateNextCount returns the number of positions that probably fill half of maxChunkSize after previous.
func estimateNextCount(previous stream.FetchedTrace) int {
	const maxGrowthFactor = 8
	size, count := 1, len(previous.Fragments)
	for _, fragment := range previous.Fragments {
		size += len(fragment)
	}
	return min(count*(maxChunkSize/2)/size, count*maxGrowthFactor)
}

// addChunk records the chunk that data is, and keeps data for as long as the trace fits in memory.
func (l *loader) addChunk(ctx context.Context, positions []model.Position, data []byte) error {
	l.chunks = append(l.chunks, chunk{positions: positions, offset: l.totalSize, size: len(data)})
	l.totalSize += len(data)
	if !l.isBuffered {
		return nil
	}
	if l.totalSize <= minBufferedSize || l.ReserveSpareMemory(int64(cap(data))) {
		l.chunks[len(l.chunks)-1].data = data
		l.bufferedSize += cap(data)
		return l.RetainMemory(ctx, cap(data))
	}
	for index := range l.chunks {
		l.chunks[index].data = nil
	}
	l.FreeMemory(l.bufferedSize)
	l.isBuffered = false
	return nil
}

// readBufferAt is stored.Trace.ReadAt for a buffered trace.
func (l *loader) readBufferAt(offset int) (data []byte, totalSize int, _ error) {
	index := sort.Search(len(l.chunks), func(index int) bool {
		return l.chunks[index].offset+l.chunks[index].size > offset
	})
	if index < len(l.chunks) {
		data = query.TakePrefix(l.chunks[index].data[offset-l.chunks[index].offset:], maxReadSize)
	}
	return data, l.totalSize, nil
}

// mergeChunk returns the spans at positions that are not in an earlier chunk.
func (l *loader) mergeChunk(
	ctx context.Context, positions []model.Position,
) (data []byte, fetched stream.FetchedTrace, err error) {
	fetched, err = l.streams.FetchForClient(ctx, stream.TraceLocation{ID: l.id, Positions: positions}, l.sizeLimit)
	if err != nil {
		return nil, fetched, err
	}
	data, err = l.merger.MergeFragments(fetched.Fragments)
	l.merger.ReleaseChunk(&positions[len(positions)-1] == &l.positions[len(l.positions)-1])
	return data, fetched, err
}

// fetchAt is stored.Trace.ReadAt for a reader that starts at offset zero and skips nothing.
func (l *loader) fetchAt(ctx context.Context, offset int) (data []byte, totalSize int, err error) {
	if offset == 0 {
		l.merger, l.nextChunk, l.nextOffset = stored.Merger{}, 0, 0
	}
	if offset != l.nextOffset {
		return nil, 0, fmt.Errorf("read of trace %s at offset %d, expected %d", l.id, offset, l.nextOffset)
	}
	for len(data) == 0 && l.nextChunk < len(l.chunks) {
		expected := l.chunks[l.nextChunk]
		data, _, err = l.mergeChunk(ctx, expected.positions)
		switch {
		case errors.Is(err, stream.ErrTooLarge): // Other holders have other shares of the limit.
			err = l.raiseSizeLimit(ctx, 2*l.sizeLimit)
		case err == nil && len(data) != expected.size:
			err = fmt.Errorf("a chunk of trace %s has %d bytes, expected %d", l.id, len(data), expected.size)
		case err == nil:
			l.nextChunk++
		}
		if err != nil {
			return nil, 0, err
		}
	}
	l.nextOffset += len(data)
	return data, l.totalSize, nil
}
