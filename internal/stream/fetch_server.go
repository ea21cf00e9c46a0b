package stream

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const (
	// A call for at least minGatherRecords requests waits for 1/gatherDivisor of a report interval,
	// because the other shards are about to ask for the same requests. Smaller calls, such as the
	// steps along a chain of links, do not wait.
	minGatherRecords = 32
	gatherDivisor    = 20
	// extractionsPerCall is the number of requests that one call reads in parallel.
	extractionsPerCall = 4
	// After maxExtractionTime a call returns what it has, which bounds the work that a failed call repeats.
	maxExtractionTime = minReadTimeout / 3
	// responsePartSize is the usual size of the buffers in which a call collects its fragments.
	responsePartSize = 256 << 10
)

// extractors keeps a buffer for each trace of a request between calls.
var extractors = sync.Pool{New: func() any { return new(epochlog.Extractor) }}

// extractCall is one call of extractMethod.
type extractCall struct {
	keys        []fragmentKey
	extractions []*extraction
	// nextIndex is that of the first extraction that no worker of this call has tried to start.
	nextIndex atomic.Int64
	// The call takes no further fragment once it has sizeLimit bytes, or has any after deadline.
	sizeLimit int
	deadline  time.Time

	mutex sync.Mutex
	parts [][]byte
	size  int
}

// addFragments copies the fragments of the keys from firstIndex on.
func (c *extractCall) addFragments(firstIndex int, fragments [][]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset, fragment := range fragments {
		if fragment == nil || c.size >= c.sizeLimit {
			continue
		}
		size, last := fragmentHeaderSize+len(fragment), len(c.parts)-1
		if last < 0 || cap(c.parts[last])-len(c.parts[last]) < size {
			c.parts, last = append(c.parts, bufferpool.Get(max(size, responsePartSize))[:0]), last+1
		}
		c.parts[last], c.size = appendFragment(c.parts[last], firstIndex+offset, fragment), c.size+size
	}
}

func (c *extractCall) isFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size >= c.sizeLimit || c.size > 0 && time.Now().After(c.deadline)
}

func (s *Service) handleExtract(ctx context.Context, request *extractRequest) (*extractResponse, error) {
	keys, err := decodeFragmentKeys(request.Data)
	if err != nil {
		return nil, err
	}
	call := &extractCall{
		keys: keys, sizeLimit: min(request.MaxSize, maxResponseSize-1) + 1, deadline: time.Now().Add(maxExtractionTime),
	}
	if s.enqueueExtractions(call); len(call.extractions) >= minGatherRecords {
		_ = host.Sleep(ctx, s.config.Catalog.GetState().Settings.ReportInterval/gatherDivisor)
	}
	var workers sync.WaitGroup
	for range min(len(call.extractions), extractionsPerCall) {
		workers.Go(func() { s.runExtractions(ctx, call) })
	}
	workers.Wait()
	for _, started := range s.extractions.cancelSubscriptions(call) {
		<-started.done
	}
	if call.size > request.MaxSize {
		return &extractResponse{IsTooLarge: true}, nil
	}
	response := &extractResponse{IsPartial: call.isFull()}
	response.Parts = call.parts
	return response, nil
}

// enqueueExtractions subscribes call to each of its requests, except in the epochs whose index this node lacks.
func (s *Service) enqueueExtractions(call *extractCall) {
	var epoch epochlog.Key
	var directory *epochlog.Directory
	for from, to := 0, 0; from < len(call.keys); from = to {
		position := call.keys[from].Position
		for to < len(call.keys) && call.keys[to].Position == position {
			to++
		}
		if position.Stream != epoch.Stream || position.Epoch != epoch.Epoch {
			epoch, directory = epochlog.Key{Stream: position.Stream, Epoch: position.Epoch}, nil
			_ = s.useFinalIndex(epoch, func(index epochlog.Index) (err error) {
				directory, err = index.ReadDirectory()
				return err
			})
		}
		if directory == nil {
			continue
		}
		if int(position.Ordinal) < len(directory.Records) {
			record, subscribed := recordKey{epoch, directory.Records[position.Ordinal]}, subscription{call, from, to}
			call.extractions = append(call.extractions, s.extractions.addSubscription(record, directory, subscribed))
			continue
		}
		for index := from; index < to && len(directory.Records) > 0; index++ {
			call.addFragments(index, [][]byte{{}})
		}
	}
}

// runExtractions runs those of call's extractions that no other goroutine has started, until call is full.
func (s *Service) runExtractions(ctx context.Context, call *extractCall) {
	extractor := extractors.Get().(*epochlog.Extractor)
	defer extractors.Put(extractor)
	defer extractor.CloseLog()
	for ctx.Err() == nil && !call.isFull() {
		index := int(call.nextIndex.Add(1)) - 1
		if index >= len(call.extractions) {
			return
		}
		select {
		case s.extractions.slots <- struct{}{}:
			if s.extractions.claimExtraction(call.extractions[index]) {
				s.runExtraction(call.extractions[index], extractor)
			}
			<-s.extractions.slots
		case <-ctx.Done():
		}
	}
}

func (s *Service) runExtraction(e *extraction, extractor *epochlog.Extractor) {
	defer close(e.done)
	s.config.Gate.YieldToRequests()
	s.metrics.extractedRequests.Inc()
	ids := make([]model.TraceID, 0, 64)
	for _, subscribed := range e.subscriptions {
		for _, key := range subscribed.call.keys[subscribed.from:subscribed.to] {
			ids = append(ids, key.ID)
		}
	}
	fragments, err := s.store.ExtractTraces(e.record.Key, e.directory, e.record.location, extractor, ids)
	if s.reportReadError(e.record.Key, err); err != nil {
		return
	}
	for _, subscribed := range e.subscriptions {
		count := subscribed.to - subscribed.from
		subscribed.call.addFragments(subscribed.from, fragments[:count])
		fragments = fragments[count:]
	}
}
