package stream

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// maxFragmentsPerCall bounds the size of a request to a holder.
	maxFragmentsPerCall = 256 << 10
	// AnyFragmentSize is a size limit that no single fragment exceeds.
	AnyFragmentSize = 1 << 30
)

// TraceLocation lists the requests that hold spans of one trace.
type TraceLocation struct {
	ID        model.TraceID
	Positions []model.Position
}

// FetchedTrace holds the spans of one TraceLocation.
type FetchedTrace struct {
	// Fragments has a TracesData message for each position, in order.
	Fragments [][]byte
	// Tables has the table of each fragment, in a result of FetchCompactTraces.
	Tables [][]byte
	// IsLost is true if every copy of a position is lost. That position's fragment is empty.
	IsLost bool
	// buffers, in the first trace of a result, hold the fragments of all.
	buffers [][]byte
}

// ReleaseTraces recycles the memory of a result of FetchTraces. The call is optional.
func ReleaseTraces(traces []FetchedTrace) {
	for _, trace := range traces {
		for _, buffer := range trace.buffers {
			bufferpool.Put(buffer)
		}
	}
	clear(traces)
}

// FetchTraces extracts the spans of each location on the nodes that hold them. Holders read a
// request once for all concurrent calls, so large calls are the cheapest. Its errors are those of ReadIndexes.
// It returns ErrTooLarge if the fragments exceed maxSize bytes, or if one holder's fragments exceed their share of
// maxSize. Its memory is bounded by twice maxSize.
func (s *Service) FetchTraces(ctx context.Context, locations []TraceLocation, maxSize int) ([]FetchedTrace, error) {
	return s.fetchFragments(ctx, locations, &fragmentRead{maxSize: maxSize})
}

// FetchCompactTraces is FetchTraces, except that a fragment can be an encoded compact.Fragment. maxSize does not bound
// the spans that those stand for.
func (s *Service) FetchCompactTraces(
	ctx context.Context, locations []TraceLocation, maxSize int,
) ([]FetchedTrace, error) {
	return s.fetchFragments(ctx, locations, &fragmentRead{maxSize: maxSize, isCompact: true})
}

// FetchForClient is FetchTraces for a read that a client waits for. The holders do not wait for the calls of shards to
// share it with.
func (s *Service) FetchForClient(ctx context.Context, location TraceLocation, maxSize int) (FetchedTrace, error) {
	traces, err := s.fetchFragments(ctx, []TraceLocation{location}, &fragmentRead{maxSize: maxSize, isForClient: true})
	if err != nil {
		return FetchedTrace{}, err
	}
	return traces[0], nil
}

func (s *Service) fetchFragments(
	ctx context.Context, locations []TraceLocation, read *fragmentRead,
) ([]FetchedTrace, error) {
	traces := make([]FetchedTrace, len(locations))
	for traceIndex, location := range locations {
		trace := &traces[traceIndex]
		count := len(location.Positions)
		results := make([][]byte, 2*count)
		trace.Fragments, trace.Tables = results[:count:count], results[count:]
		for index, position := range location.Positions {
			key := fragmentKey{Position: position, ID: location.ID}
			read.addPending(pendingFragment{key: key, result: &trace.Fragments[index], table: &trace.Tables[index]})
		}
	}
	if err := s.runFragmentRead(ctx, read); err != nil {
		return nil, err
	}
	for index, trace := range traces {
		traces[index].IsLost = slices.ContainsFunc(trace.Fragments, func(fragment []byte) bool { return len(fragment) == 0 })
		traces[index].buffers, read.buffers = read.buffers, nil
	}
	return traces, nil
}

func (s *Service) runFragmentRead(ctx context.Context, read *fragmentRead) error {
	read.transport = s.config.Transport
	read.holders.slowHolders = &s.slowHolders
	// A stream that this node's metadata does not have yet must not be taken for a lost one.
	isBehind := func(state *state.State) bool { return state.LastStreamID < read.lastStreamID }
	s.repeatOnChange(ctx, maxReadRetryDelay, isBehind)
	if err := ctx.Err(); err != nil {
		return err
	}
	return s.runRead(ctx, read)
}

type pendingFragment struct {
	key fragmentKey
	// result is nil until a holder has answered.
	result, table *[]byte
}

func (f pendingFragment) isAnswered() bool { return *f.result != nil }

func comparePending(a, b pendingFragment) int {
	if order := comparePosition(&a.key, &b.key); order != 0 {
		return order
	}
	return a.key.ID.Compare(b.key.ID)
}

type fragmentRead struct {
	transport     *transport.Transport
	pending       map[model.StreamID][]pendingFragment
	maxSize       int
	fragmentCount int
	lastStreamID  model.StreamID
	isForClient   bool
	isCompact     bool
	isTooLarge    atomic.Bool
	holders       holderComparison

	mutex   sync.Mutex
	buffers [][]byte
}

func (r *fragmentRead) addPending(fragment pendingFragment) {
	if r.pending == nil {
		r.pending = map[model.StreamID][]pendingFragment{}
	}
	id := fragment.key.Stream
	r.pending[id] = append(r.pending[id], fragment)
	r.fragmentCount, r.lastStreamID = r.fragmentCount+1, max(r.lastStreamID, id)
}

// getSizeShare returns the size limit for fragmentCount fragments from streamCount streams.
func (r *fragmentRead) getSizeShare(streamCount, fragmentCount int) int {
	return max(r.maxSize*fragmentCount/r.fragmentCount, r.maxSize*streamCount/len(r.pending))
}

func (r *fragmentRead) listPendingStreams(current *state.State) ([]*state.Stream, error) {
	var streams []*state.Stream
	watermark := current.GetBodyWatermark()
	for id, pending := range r.pending {
		stream, remaining := current.Streams[id], pending[:0]
		for _, fragment := range pending {
			switch {
			case fragment.isAnswered():
			case fragment.key.Epoch < watermark:
				return nil, ErrReleased
			case r.isTooLarge.Load():
				return nil, ErrTooLarge
			case hasRecords(stream, fragment.key.Epoch, fragment.key.Epoch):
				remaining = append(remaining, fragment)
			}
		}
		if r.pending[id] = remaining; len(remaining) > 0 {
			streams = append(streams, stream)
		}
	}
	return streams, nil
}

func (r *fragmentRead) readFromHolder(ctx context.Context, peer transport.Peer, streams []model.StreamID) error {
	var fragments []pendingFragment
	for _, id := range streams {
		fragments = append(fragments, r.pending[id]...)
	}
	fragments = slices.DeleteFunc(fragments, pendingFragment.isAnswered)
	slices.SortFunc(fragments, comparePending)
	remainingSize, hasProgress := r.getSizeShare(len(streams), len(fragments)), false
	for chunk := range slices.Chunk(fragments, maxFragmentsPerCall) {
		for isPartial := true; isPartial && len(chunk) > 0 && !r.isTooLarge.Load(); {
			var err error
			startTime, requestedCount := time.Now(), len(chunk)
			isPartial, err = r.readFragments(ctx, peer, chunk, &remainingSize)
			if hasProgress && err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
				return errSlowHolder
			}
			if err != nil {
				return err
			}
			chunk = slices.DeleteFunc(chunk, pendingFragment.isAnswered)
			hasProgress = hasProgress || len(chunk) < requestedCount
			if r.holders.addCall(peer.Node, requestedCount-len(chunk), time.Since(startTime)) {
				return errSlowHolder
			}
		}
	}
	return nil
}

// readFragments makes one call and sets the results of the fragments that the holder provides. It
// subtracts their size from remainingSize.
func (r *fragmentRead) readFragments(
	ctx context.Context, peer transport.Peer, fragments []pendingFragment, remainingSize *int,
) (isPartial bool, err error) {
	response, err := r.requestFragments(ctx, peer, fragments, max(*remainingSize, 1))
	if err != nil {
		return false, err
	}
	data := response.Data
	r.mutex.Lock()
	r.buffers = append(r.buffers, data)
	r.mutex.Unlock()
	if *remainingSize -= len(data); response.IsTooLarge || *remainingSize < 0 {
		r.isTooLarge.Store(true)
	}
	tableStart := len(data) - min(max(response.TableSize, 0), len(data))
	err = visitFragments(data[:tableStart], len(fragments), func(index int, fragment []byte) {
		*fragments[index].result = fragment
		*fragments[index].table = data[tableStart:]
	})
	return response.IsPartial, err
}

func (r *fragmentRead) requestFragments(
	ctx context.Context, peer transport.Peer, fragments []pendingFragment, maxSize int,
) (*extractResponse, error) {
	keys := bufferpool.Get(len(fragments) * fragmentKeySize)[:0]
	defer bufferpool.Put(keys)
	for index := range fragments {
		keys = appendFragmentKey(keys, &fragments[index].key)
	}
	request := &extractRequest{MaxSize: maxSize, IsForClient: r.isForClient, IsCompact: r.isCompact}
	request.Parts = [][]byte{keys}
	return extractMethod.Call(ctx, r.transport, peer, request)
}
