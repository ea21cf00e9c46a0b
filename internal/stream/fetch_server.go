package stream

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/compact"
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
	// A call reads directories for maxExtractionTime, and then logs for as long. It returns what it has, so that its
	// reader can turn to a faster copy.
	maxExtractionTime = time.Second
	// responsePartSize is the usual size of the buffers in which a call collects its fragments.
	responsePartSize = 256 << 10
)

// extractCall is one call of extractMethod.
type extractCall struct {
	keys        []fragmentKey
	isCompact   bool
	extractions []*extraction
	// nextIndex is that of the first extraction that no worker of this call has tried to start.
	nextIndex atomic.Int64
	// The call takes no further fragment once it has sizeLimit bytes, or has any once isExpired is true.
	// It only counts one that takes it beyond maxSize.
	sizeLimit, maxSize int
	isExpired          atomic.Bool
	// hasOmittedKeys is true if there was no time to subscribe to all keys.
	hasOmittedKeys bool

	// table has the entries of the compact fragments.
	table compact.Table

	mutex sync.Mutex
	parts [][]byte
	// size includes the first tableSize bytes of table, which has all that parts refers to.
	size, tableSize int
}

// addFragment adds the fragment of the key at index, and reports whether there is room for another.
func (c *extractCall) addFragment(index int, fragment []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.size >= c.sizeLimit {
		return false
	}
	size, last, tableSize := fragmentHeaderSize+len(fragment), len(c.parts)-1, len(c.table.GetData())
	if c.size, c.tableSize = c.size+size+tableSize-c.tableSize, tableSize; c.size > c.maxSize {
		return false
	}
	switch {
	case len(fragment) > otlp.MaxReusedFragmentSize:
		c.parts = append(c.parts, appendFragmentHeader(nil, index, len(fragment)), fragment)
	case last < 0 || cap(c.parts[last])-len(c.parts[last]) < size:
		c.parts = append(c.parts, appendFragment(bufferpool.Get(max(size, responsePartSize))[:0], index, fragment))
	default:
		c.parts[last] = appendFragment(c.parts[last], index, fragment)
	}
	return c.size < c.sizeLimit
}

func (c *extractCall) isFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.size >= c.sizeLimit || c.size > 0 && c.isExpired.Load()
}

// isPartial is extractResponse.IsPartial, once extractFragments has returned.
func (c *extractCall) isPartial() bool { return c.isFull() || c.hasOmittedKeys && c.size > 0 }

func (s *Service) handleExtract(ctx context.Context, request *extractRequest) (*extractResponse, error) {
	keys, err := decodeFragmentKeys(request.Data)
	if err != nil {
		return nil, err
	}
	call := &extractCall{keys: keys, maxSize: request.MaxSize, isCompact: request.IsCompact}
	call.sizeLimit = min(request.MaxSize, maxResponseSize-1) + 1
	s.extractFragments(ctx, call, !request.IsForClient)
	if call.size > request.MaxSize {
		return &extractResponse{IsTooLarge: true}, nil
	}
	response := &extractResponse{IsPartial: call.isPartial(), TableSize: call.tableSize}
	response.Parts = call.parts
	if call.tableSize > 0 {
		response.Parts = append(response.Parts, call.table.GetData()[:call.tableSize])
	}
	return response, nil
}

// enqueueExtractions subscribes call to each of its requests, except in the epochs whose index this node lacks.
func (s *Service) enqueueExtractions(call *extractCall) (requestCount int) {
	startTime := time.Now()
	for from, to := 0, 0; from < len(call.keys); from = to {
		call.hasOmittedKeys = len(call.extractions) > 0 && time.Since(startTime) > maxExtractionTime
		if call.hasOmittedKeys {
			break
		}
		epoch := epochlog.Key{Stream: call.keys[from].Stream, Epoch: call.keys[from].Epoch}
		for ; to < len(call.keys) && call.keys[to].Stream == epoch.Stream && call.keys[to].Epoch == epoch.Epoch; to++ {
			if to == from || call.keys[to].Ordinal != call.keys[to-1].Ordinal {
				requestCount++
			}
		}
		if directory := s.loadDirectory(epoch); directory != nil {
			s.subscribeToLog(directory, subscription{call, from, to})
		}
	}
	return requestCount
}

// subscribeToLog divides keys, which name requests of the log of directory, among the extractions of that log.
func (s *Service) subscribeToLog(directory *epochlog.Directory, keys subscription) {
	call := keys.call
	for keys.to > keys.from && int(call.keys[keys.to-1].Ordinal) >= len(directory.Records) {
		if keys.to--; len(directory.Records) > 0 {
			call.addFragment(keys.to, nil)
		}
	}
	for from, to := keys.from, keys.from; from < keys.to; from = to {
		key := call.getRangeKey(directory, call.keys[from].Ordinal)
		for to < keys.to && call.getRangeKey(directory, call.keys[to].Ordinal) == key {
			to++
		}
		shared := s.extractions.addSubscription(key, directory, subscription{call, from, to})
		call.extractions = append(call.extractions, shared)
	}
}

// extractFragments returns when call is full or has all its fragments, and no extraction refers to it. mayWait allows
// the wait for other calls.
func (s *Service) extractFragments(ctx context.Context, call *extractCall, mayWait bool) {
	if requestCount := s.enqueueExtractions(call); requestCount >= minGatherRecords && mayWait {
		_ = host.Sleep(ctx, s.config.Catalog.GetState().Settings.ReportInterval/gatherDivisor)
	}
	expiry := time.AfterFunc(maxExtractionTime, func() { call.isExpired.Store(true) })
	defer expiry.Stop()
	var workers sync.WaitGroup
	for range min(len(call.extractions), s.extractions.getSlotsPerCall()) {
		workers.Go(func() { s.runExtractions(ctx, call) })
	}
	workers.Wait()
	for _, started := range s.extractions.cancelSubscriptions(call) {
		<-started.done
	}
}

// runExtractions runs those of call's extractions that no other goroutine has started, until call is full.
func (s *Service) runExtractions(ctx context.Context, call *extractCall) {
	for ctx.Err() == nil && !call.isFull() {
		index := int(call.nextIndex.Add(1)) - 1
		if index >= len(call.extractions) {
			return
		}
		select {
		case s.extractions.slots <- struct{}{}:
			if s.extractions.claimExtraction(call.extractions[index]) {
				s.runExtraction(call.extractions[index])
			}
			<-s.extractions.slots
		case <-ctx.Done():
		}
	}
}

func (s *Service) runExtraction(e *extraction) {
	defer close(e.done)
	log := epochlog.File{Key: e.key.Key, Kind: epochlog.LogFile}
	extractor, err := s.store.OpenExtractor(e.directory)
	if s.reportFileError(log, err); err != nil {
		return
	}
	defer extractor.Close()
	ids, receivers := make([]model.TraceID, 0, 256), new(fragmentReceivers)
	if e.key.isCompact {
		extractor.SetTables(receivers.getTable)
	}
	for ordinals := e.listOrdinals(); len(ordinals) > 0; ordinals = ordinals[1:] {
		ids, *receivers = ids[:0], fragmentReceivers{subscriptions: receivers.subscriptions[:0]}
		for index := range e.subscriptions {
			if taken := e.subscriptions[index].takeRequest(ordinals[0]); taken.isNeeded() {
				receivers.subscriptions = append(receivers.subscriptions, taken)
				for _, key := range taken.call.keys[taken.from:taken.to] {
					ids = append(ids, key.ID)
				}
			}
		}
		if len(ids) == 0 {
			continue
		}
		s.config.Gate.YieldToRequests()
		s.metrics.extractedRequests.Inc()
		s.reportFileError(log, extractor.VisitTraces(ordinals, ids, receivers.visitFragment))
	}
}

// fragmentReceivers receives the fragments for the concatenated keys of subscriptions, in order.
type fragmentReceivers struct {
	subscriptions []subscription
	// current is the index of the last subscription that was used, and firstKey that of its first key.
	current, firstKey int
}

func (r *fragmentReceivers) findSubscription(index int) *subscription {
	for found := &r.subscriptions[r.current]; ; found = &r.subscriptions[r.current] {
		if index < r.firstKey+found.to-found.from {
			return found
		}
		r.current, r.firstKey = r.current+1, r.firstKey+found.to-found.from
	}
}

func (r *fragmentReceivers) getTable(index int) *compact.Table {
	return &r.findSubscription(index).call.table
}

// visitFragment is an otlp.FragmentVisitor that skips the keys of a full call.
func (r *fragmentReceivers) visitFragment(index int, fragment []byte) (nextIndex int) {
	found := r.findSubscription(index)
	if found.call.addFragment(found.from+index-r.firstKey, fragment) {
		return index + 1
	}
	return r.firstKey + found.to - found.from
}

// loadDirectory returns the directory of a final log, or nil if this node lacks it.
func (s *Service) loadDirectory(key epochlog.Key) *epochlog.Directory {
	extents, _ := s.replicas.getFinalExtents(key.Stream, key.Epoch, key.Epoch)
	if len(extents) == 0 {
		return nil
	}
	cacheKey := epochlog.DirectoryKey{Key: key, LogSize: extents[0].Size}
	directory := s.directories.FindDirectory(cacheKey)
	if directory != nil {
		return directory
	}
	err := s.useIndex(key.Stream, extents[0], func(index epochlog.Index) (err error) {
		directory, err = index.ReadDirectory()
		return err
	})
	if err != nil {
		s.reportReadError(key, err)
		return nil
	}
	s.directories.AddDirectory(cacheKey, directory)
	return directory
}
