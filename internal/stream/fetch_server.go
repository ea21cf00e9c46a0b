package stream

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/bufferpool"
	"flowdedup/internal/codec"
	"flowdedup/internal/epochlog"
	"flowdedup/internal/host"
	"flowdedup/internal/model"
	"flowdedup/internal/otlp"
	"flowdedup/internal/transport"
)

const (
	// A call for at least minGatherRecords requests waits for 1/gatherDivisor of a report interval,
	// because the other shards are about to ask for the same requests. Smaller calls, such as the
	// steps along a chain of links, do not wait.
	minGatherRecords = 32
	gatherDivisor    = 20
	// extractionsPerCall is the number of requests that one call reads in parallel.
	extractionsPerCall = 4
	// A call with many keys may extract more than it can return, for the calls that joined its extractions.
	extractedSizePerKey = 4 << 10
	// lostFragmentSize marks a request that was removed from its epoch because every copy is lost.
	lostFragmentSize = -1
)

var extractMethod = transport.Method[extractRequest, extractResponse]{Name: "stream.Extract", Lane: transport.BulkLane}

// fragmentKey names the spans of one trace in one request.
type fragmentKey struct {
	_       struct{} `cbor:",toarray"`
	Stream  model.StreamID
	Epoch   model.Epoch
	Ordinal uint32
	ID      model.TraceID
}

func (k fragmentKey) comparePosition(other fragmentKey) int {
	return cmp.Or(cmp.Compare(k.Epoch, other.Epoch), cmp.Compare(k.Stream, other.Stream),
		cmp.Compare(k.Ordinal, other.Ordinal))
}

// extractRequest is encoded as its keys. Its optional attachment is the size limit of the response, as a varint.
type extractRequest struct {
	transport.Attachment
	keys []fragmentKey
}

func (r *extractRequest) MarshalCBOR() ([]byte, error) { return codec.Encode(r.keys), nil }

func (r *extractRequest) UnmarshalCBOR(data []byte) error { return codec.Decode(data, &r.keys) }

func (r *extractRequest) getMaxSize() int {
	maxSize, _ := binary.Uvarint(r.Data)
	return int(min(cmp.Or(maxSize, math.MaxInt32), math.MaxInt32))
}

// extractResponse has the fragments as its attachment.
type extractResponse struct {
	transport.Attachment
	// Sizes has an entry for each requested fragment, which is zero if the holder cannot provide it,
	// or lostFragmentSize.
	Sizes []int
	// IsPartial is true if maxResponseSize may have excluded fragments. At least one is then included.
	IsPartial bool `cbor:",omitempty"`
	// IsTooLarge is true, and the response otherwise empty, if the fragments exceed the request's size limit.
	IsTooLarge bool `cbor:",omitempty"`
}

type recordKey struct {
	epochlog.Key
	location epochlog.RecordLocation
}

// extraction is the traces that concurrent calls need from one request.
type extraction struct {
	record recordKey
	ids    []model.TraceID
	// done is closed when fragments, which is parallel to ids, is set. It stays nil after a failure.
	done      chan struct{}
	fragments [][]byte
}

// extractionQueue holds the extractions that have not started, so that further calls can join them.
type extractionQueue struct {
	// slots bounds the requests that are being decompressed.
	slots   chan struct{}
	mutex   sync.Mutex
	waiting map[recordKey]*extraction
}

type fragmentReference struct {
	extraction *extraction
	index      int
	isLost     bool
}

func newExtractionQueue() *extractionQueue {
	slotCount := min(max(runtime.GOMAXPROCS(0)/2, 2), 8)
	return &extractionQueue{slots: make(chan struct{}, slotCount), waiting: map[recordKey]*extraction{}}
}

func (q *extractionQueue) addTrace(record recordKey, id model.TraceID) fragmentReference {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	waiting := q.waiting[record]
	if waiting == nil {
		waiting = &extraction{record: record, done: make(chan struct{})}
		q.waiting[record] = waiting
	}
	index := slices.Index(waiting.ids, id)
	if index < 0 {
		index, waiting.ids = len(waiting.ids), append(waiting.ids, id)
	}
	return fragmentReference{extraction: waiting, index: index}
}

// claimExtraction reports whether the caller is the first to start candidate.
func (q *extractionQueue) claimExtraction(candidate *extraction) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiting[candidate.record] != candidate {
		return false
	}
	delete(q.waiting, candidate.record)
	return true
}

// handleExtract expects keys in the order of comparePosition.
func (s *Service) handleExtract(ctx context.Context, request *extractRequest) (*extractResponse, error) {
	references, extractions := s.enqueueExtractions(request.keys)
	if len(extractions) >= minGatherRecords {
		_ = host.Sleep(ctx, s.config.Catalog.GetState().Settings.ReportInterval/gatherDivisor)
	}
	maxSize := request.getMaxSize()
	maxExtractedSize := max(min(maxSize+1, maxResponseSize), len(references)*extractedSizePerKey)
	isPartial := s.runExtractions(ctx, extractions, int64(maxExtractedSize))
	response := &extractResponse{Sizes: make([]int, len(references)), IsPartial: isPartial}
	fragments, size := make([][]byte, 0, len(references)), 0
	for index, reference := range references {
		if size >= maxResponseSize {
			response.IsPartial = true
			break
		}
		if reference.isLost {
			response.Sizes[index] = lostFragmentSize
		}
		if reference.extraction == nil {
			continue
		}
		if <-reference.extraction.done; reference.extraction.fragments != nil {
			fragment := reference.extraction.fragments[reference.index]
			if size += len(fragment); size > maxSize {
				return &extractResponse{IsTooLarge: true}, nil
			}
			response.Sizes[index], fragments = len(fragment), append(fragments, fragment)
		}
	}
	data := bufferpool.Get(size)[:0]
	for _, fragment := range fragments {
		data = append(data, fragment...)
	}
	response.Parts = [][]byte{data}
	return response, nil
}

// enqueueExtractions returns a reference for each key, which is zero if this node lacks the epoch's
// index, and the distinct extractions.
func (s *Service) enqueueExtractions(keys []fragmentKey) ([]fragmentReference, []*extraction) {
	references := make([]fragmentReference, len(keys))
	var extractions []*extraction
	var epoch epochlog.Key
	var locations []epochlog.RecordLocation
	for index, key := range keys {
		if key.Stream != epoch.Stream || key.Epoch != epoch.Epoch {
			epoch, locations = epochlog.Key{Stream: key.Stream, Epoch: key.Epoch}, nil
			_ = s.useFinalIndex(epoch, func(index epochlog.Index) (err error) {
				locations, err = index.ListRecordLocations()
				return err
			})
		}
		if int(key.Ordinal) < len(locations) {
			references[index] = s.extractions.addTrace(recordKey{epoch, locations[key.Ordinal]}, key.ID)
			extractions = append(extractions, references[index].extraction)
		} else {
			references[index].isLost = len(locations) > 0
		}
	}
	return references, slices.Compact(extractions)
}

// runExtractions calls runExtraction for each of extractions. It cancels the remaining ones, and returns
// true, once the fragments reach maxSize.
func (s *Service) runExtractions(ctx context.Context, extractions []*extraction, maxSize int64) (isPartial bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var size atomic.Int64
	var workers sync.WaitGroup
	for range min(len(extractions), extractionsPerCall) {
		workers.Go(func() {
			for _, candidate := range extractions {
				if size.Add(s.runExtraction(ctx, candidate)) >= maxSize {
					cancel()
				}
			}
		})
	}
	workers.Wait()
	return size.Load() >= maxSize
}

// runExtraction completes candidate unless another goroutine has started it, and returns the size that it
// extracted. After ctx has ended, it completes candidate as a failure, and the calls that joined it retry.
func (s *Service) runExtraction(ctx context.Context, candidate *extraction) (size int64) {
	if !s.extractions.claimExtraction(candidate) {
		return 0
	}
	defer close(candidate.done)
	if ctx.Err() != nil {
		return 0
	}
	select {
	case s.extractions.slots <- struct{}{}:
		defer func() { <-s.extractions.slots }()
	case <-ctx.Done():
		return 0
	}
	s.config.Gate.YieldToRequests()
	s.metrics.extractedRequests.Inc()
	err := s.store.UseRequest(candidate.record.Key, candidate.record.location, func(request []byte) (err error) {
		candidate.fragments, err = otlp.ExtractTraces(request, candidate.ids)
		return err
	})
	s.reportReadError(candidate.record.Key, err)
	for _, fragment := range candidate.fragments {
		size += int64(len(fragment))
	}
	return size
}
