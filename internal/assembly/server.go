package assembly

import (
	"context"
	"errors"
	"slices"
	"time"
	"unsafe"

	"flowdedup/internal/model"
	"flowdedup/internal/notify"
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
type lookupHandler[Query, Answer any] struct {
	*Service
	getPartition func(query Query, partitionCount int) model.Partition
	// checkRange returns errBehind or ErrReleased unless the engine knows all of timeRange.
	checkRange func(e *engine, timeRange model.TimeRange) error
	// answer returns the answer to query and its approximate size in bytes.
	answer func(e *engine, query Query, timeRange model.TimeRange, pageSize int) (Answer, int, error)
}

func (s *Service) registerHandlers() {
	peers, getTracePartition := s.config.Transport, model.TraceID.GetPartition
	windowsMethod.Handle(peers,
		lookupHandler[model.TraceID, []Window]{s, getTracePartition, checkStarts, answerWindows}.handleRequest)
	incomingMethod.Handle(peers,
		lookupHandler[LinkQuery, LinkPage]{s, LinkQuery.getPartition, checkArrivals, answerIncomingLinks}.handleRequest)
	targetsMethod.Handle(peers,
		lookupHandler[targetQuery, targetPage]{s, targetQuery.getPartition, checkStarts, answerLinkTargets}.handleRequest)
	nearestMethod.Handle(peers,
		lookupHandler[Link, model.Time]{s, Link.getPartition, checkArrivals, answerNearestStart}.handleRequest)
	sampleMethod.Handle(peers,
		lookupHandler[targetQuery, []byte]{s, targetQuery.getPartition, checkArrivals, answerSample}.handleRequest)
	occurrencesMethod.Handle(peers,
		lookupHandler[occurrenceQuery, Occurrences]{
			s, occurrenceQuery.getPartition, checkStarts, answerOccurrences,
		}.handleRequest)
	explainMethod.Handle(peers,
		lookupHandler[model.TraceID, TraceState]{s, getTracePartition, s.checkReplayed, answerExplain}.handleRequest)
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

func answerWindows(e *engine, id model.TraceID, starts model.TimeRange, _ int) ([]Window, int, error) {
	windows, err := e.listWindows(id, starts)
	size := len(windows) * int(unsafe.Sizeof(Window{}))
	for _, window := range windows {
		size += len(window.Positions)*int(unsafe.Sizeof(model.Position{})) + len(window.LinkTargets)*len(id)
	}
	return windows, size, err
}

func answerIncomingLinks(e *engine, query LinkQuery, arrivals model.TimeRange, pageSize int) (LinkPage, int, error) {
	page, err := e.listIncomingLinks(query, arrivals, pageSize)
	return page, len(page.Links) * int(unsafe.Sizeof(IncomingLink{})), err
}

func answerLinkTargets(e *engine, query targetQuery, starts model.TimeRange, pageSize int) (targetPage, int, error) {
	page, err := e.listLinkTargets(query.Next, starts, pageSize)
	return page, len(page.Targets), err
}

func answerNearestStart(e *engine, link Link, arrivals model.TimeRange, _ int) (model.Time, int, error) {
	start, err := e.findNearestStart(link, arrivals)
	return start, int(unsafe.Sizeof(start)), err
}

func answerSample(e *engine, _ targetQuery, arrivals model.TimeRange, pageSize int) ([]byte, int, error) {
	ends, err := e.sampleLinks(arrivals, pageSize)
	return ends, len(ends), err
}

func answerExplain(e *engine, id model.TraceID, _ model.TimeRange, _ int) (TraceState, int, error) {
	state, err := e.explainTrace(id)
	return state, len(state.Windows) * int(unsafe.Sizeof(WindowState{})), err
}

// handleRequest waits until it can answer at least the first query, for at most maxLookupWait.
func (h lookupHandler[Query, Answer]) handleRequest(
	ctx context.Context, request *lookupRequest[Query],
) (*lookupResponse[Answer], error) {
	ctx, cancel := context.WithTimeout(ctx, maxLookupWait)
	defer cancel()
	for {
		h.mutex.Lock()
		partitions, progressed := h.partitions, h.progressed.WatchNext()
		h.mutex.Unlock()
		response := h.answerQueries(ctx, request, partitions)
		if len(response.Answers) > 0 || response.IsReleased || notify.Wait(ctx, progressed) != nil {
			return response, nil
		}
	}
}

// answerQueries answers the longest prefix of the queries that it can without waiting. When ctx
// ends, it stops after the current query, so that a slow disk still yields progress.
func (h lookupHandler[Query, Answer]) answerQueries(
	ctx context.Context, request *lookupRequest[Query], partitions []*partition,
) *lookupResponse[Answer] {
	response, totalSize := &lookupResponse[Answer]{}, 0
	for _, query := range request.Queries {
		index, isAssigned := slices.BinarySearchFunc(partitions, h.getPartition(query, h.settings.PartitionCount),
			func(p *partition, id model.Partition) int { return int(p.id) - int(id) })
		if !isAssigned {
			break
		}
		answer, size, err := h.answerQuery(partitions[index], query, request)
		if err != nil {
			if response.IsReleased = errors.Is(err, ErrReleased); !response.IsReleased && !errors.Is(err, errBehind) {
				h.mutex.Lock()
				h.failPartition(partitions[index], err)
				h.mutex.Unlock()
			}
			break
		}
		response.Answers = append(response.Answers, answer)
		if totalSize += size; totalSize >= maxResponseSize || ctx.Err() != nil {
			break
		}
	}
	return response
}

func (h lookupHandler[Query, Answer]) answerQuery(
	p *partition, query Query, request *lookupRequest[Query],
) (answer Answer, size int, err error) {
	p.engineMutex.RLock()
	defer p.engineMutex.RUnlock()
	if p.engine == nil {
		return answer, 0, errBehind
	}
	if err := h.checkRange(p.engine, request.Range); err != nil {
		return answer, 0, err
	}
	return h.answer(p.engine, query, request.Range, min(max(request.PageSize, 1), maxPageSize))
}
