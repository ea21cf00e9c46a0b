package assembly

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
)

const (
	// maxLookupWait is how long a handler waits for an engine to reach the requested range.
	maxLookupWait = 2 * time.Second
	// maxResponseSize is the size of the answers at which a response takes no more.
	maxResponseSize = 4 << 20
	maxPageSize     = 1 << 17
)

// errBehind means that this node has not assembled the partition far enough, or not at all.
var errBehind = errors.New("the partition has not reached the lookup range")

// lookupHandler answers one method's queries from the local engines.
type lookupHandler[Query any] struct {
	*Service
	getPartition func(query Query, partitionCount int) model.Partition
	// checkRange returns errBehind or ErrReleased unless the engine knows all of timeRange.
	checkRange  func(e *engine, timeRange model.TimeRange) error
	writeAnswer func(e *engine, w *answerWriter, query Query) error
}

func (s *Service) registerHandlers() {
	handleLookups(s, windowsMethod, model.TraceID.GetPartition, checkStarts, (*engine).writeWindows)
	handleLookups(s, incomingMethod, LinkQuery.getPartition, checkArrivals, (*engine).writeIncomingLinks)
	handleLookups(s, targetsMethod, targetQuery.getPartition, checkStarts, (*engine).writeLinkTargets)
	handleLookups(s, nearestMethod, Link.getPartition, checkArrivals, (*engine).writeNearestStart)
	handleLookups(s, sampleMethod, targetQuery.getPartition, checkArrivals, (*engine).writeLinkSample)
	handleLookups(s, occurrencesMethod, occurrenceQuery.getPartition, checkStarts, (*engine).writeOccurrences)
	handleLookups(s, lateMethod, lateQuery.getPartition, checkStarts, (*engine).writeLateFlag)
	handleLookups(s, lateRecordsMethod, lateRecordQuery.getPartition, checkArrivals, (*engine).writeLateRecords)
	handleLookups(s, version6LateMethod, version6LateQuery.getPartition, checkArrivals, (*engine).writeVersion6LateRecords)
	handleLookups(s, locateMethod, model.TraceID.GetPartition, s.checkReplayed, (*engine).writeLocations)
	handleLookups(s, explainMethod, model.TraceID.GetPartition, s.checkReplayed, (*engine).writeTraceState)
	recordsMethod.Handle(s.config.Transport, s.handleCopyRecords)
}

func handleLookups[Query any](
	s *Service, method lookupMethod[Query], getPartition func(Query, int) model.Partition,
	checkRange func(*engine, model.TimeRange) error, writeAnswer func(*engine, *answerWriter, Query) error,
) {
	method.Handle(s.config.Transport, lookupHandler[Query]{s, getPartition, checkRange, writeAnswer}.handleRequest)
}

func checkArrivals(e *engine, arrivals model.TimeRange) error {
	// Nothing arrives before the origin, so that part of a range is always known.
	if max(arrivals.From, e.settings.Origin) < e.retainedFrom {
		return ErrReleased
	}
	if arrivals.To > e.getReadTo() {
		return errBehind
	}
	return nil
}

func checkStarts(e *engine, starts model.TimeRange) error {
	if starts.To > e.getClosedTo() {
		return errBehind
	}
	return checkArrivals(e, starts)
}

func (s *Service) checkReplayed(e *engine, _ model.TimeRange) error {
	if max(e.getClosedTo(), s.settings.Origin) < s.config.View.GetState().Reported {
		return errBehind
	}
	return nil
}

// handleRequest waits until it can answer at least the first query, for at most maxLookupWait.
func (h lookupHandler[Query]) handleRequest(
	ctx context.Context, request *lookupRequest[Query],
) (*lookupResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, maxLookupWait)
	defer cancel()
	for {
		h.mutex.Lock()
		partitions, progressed := h.partitions, h.progressed.WatchNext()
		h.mutex.Unlock()
		response := h.answerQueries(ctx, request, partitions)
		if len(response.Parts[0]) > 0 || response.IsReleased || notify.Wait(ctx, progressed) != nil {
			return response, nil
		}
	}
}

// answerQueries answers the longest prefix of the queries that it can without waiting. When ctx
// ends, it stops after the current query, so that a slow disk still yields progress.
func (h lookupHandler[Query]) answerQueries(
	ctx context.Context, request *lookupRequest[Query], partitions []*partition,
) *lookupResponse {
	response, w := &lookupResponse{}, &answerWriter{timeRange: request.Range, blocks: new(checkpoint.BlockCache)}
	defer w.blocks.Release()
	w.pageSize = min(max(request.PageSize, 1), maxPageSize)
	prefetchedCount := 0
	for queryIndex, query := range request.Queries {
		h.config.Gate.YieldToRequests()
		index, isAssigned := slices.BinarySearchFunc(partitions, h.getPartition(query, h.settings.PartitionCount),
			func(p *partition, id model.Partition) int { return int(p.id) - int(id) })
		if !isAssigned {
			break
		}
		if queryIndex >= prefetchedCount {
			prefetchedCount += h.prefetchQueries(partitions[index], request.Queries[queryIndex:])
		}
		if err := h.answerQuery(ctx, partitions[index], w, query); err != nil {
			if response.IsReleased = errors.Is(err, ErrReleased); !response.IsReleased && !errors.Is(err, errBehind) {
				h.mutex.Lock()
				h.failPartition(partitions[index], err)
				h.mutex.Unlock()
			}
			break
		}
		if w.next != nil {
			if response.Next == nil {
				response.Next = map[int]*Continuation{}
			}
			response.Next[queryIndex] = w.next
		}
		if len(w.data) >= maxResponseSize || ctx.Err() != nil {
			break
		}
	}
	response.Parts = [][]byte{w.data}
	return response
}

// answerQuery appends the length and the content of one answer to w, or nothing if it fails. Until ctx ends, it
// continues an interrupted page itself, so that the links of other targets cost the client no round trips.
func (h lookupHandler[Query]) answerQuery(ctx context.Context, p *partition, w *answerWriter, query Query) error {
	start := len(w.data)
	w.writeLength(0)
	w.answerStart, w.isInterrupted = len(w.data), false
	err := h.extendAnswer(p, w, query)
	for err == nil && w.isInterrupted && ctx.Err() == nil {
		h.config.Gate.YieldToRequests()
		err = h.extendAnswer(p, w, query)
	}
	if err != nil {
		w.data = w.data[:start]
		return err
	}
	binary.LittleEndian.PutUint32(w.data[start:], uint32(len(w.data)-w.answerStart))
	return nil
}

// extendAnswer calls writeAnswer under the engine's lock.
func (h lookupHandler[Query]) extendAnswer(p *partition, w *answerWriter, query Query) error {
	p.engineMutex.RLock()
	defer p.engineMutex.RUnlock()
	if p.engine.unrestored != (model.TimeRange{}) {
		return errBehind
	}
	if err := h.checkRange(p.engine, w.timeRange); err != nil {
		return err
	}
	return h.writeAnswer(p.engine, w, query)
}
