package stream

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

// Slice is one stream's runs for one epoch and partition, in arrival order.
type Slice struct {
	Stream model.StreamID
	Runs   []byte
	// isVersion3 is true until ReadIndexes has converted Runs.
	isVersion3 bool
}

// Indexes holds every stream's summaries for a range of epochs and a list of partitions.
type Indexes struct {
	partitionCount int
	// mutex guards the other fields, and those of each indexRead, while responses arrive.
	mutex sync.Mutex
	// slices is indexed by epoch and by the index in the partition list.
	slices  map[model.Epoch][][]Slice
	buffers [][]byte
}

func newIndexes(partitionCount int) *Indexes {
	return &Indexes{partitionCount: partitionCount, slices: map[model.Epoch][][]Slice{}}
}

// GetSlices returns the non-empty slices of the partition at partitionIndex, ordered by stream.
func (x *Indexes) GetSlices(epoch model.Epoch, partitionIndex int) []Slice {
	if partitions := x.slices[epoch]; partitions != nil {
		return partitions[partitionIndex]
	}
	return nil
}

// GetSize returns the total size of the runs.
func (x *Indexes) GetSize() int {
	size := 0
	for _, buffer := range x.buffers {
		size += len(buffer)
	}
	return size
}

// Release recycles the memory of the runs.
func (x *Indexes) Release() {
	for _, buffer := range x.buffers {
		bufferpool.Put(buffer)
	}
	x.slices, x.buffers = nil, nil
}

// ReadIndexes returns the summaries of partitions for the epochs in [first, last], where last is at
// most the frontier. It retries until every stream has answered, and fails only with ctx's error,
// ErrReleased or ErrTooLarge.
func (s *Service) ReadIndexes(
	ctx context.Context, first, last model.Epoch, partitions []model.Partition,
) (*Indexes, error) {
	state, result := s.config.Catalog.GetState(), newIndexes(len(partitions))
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentBands)
	for _, steps := range s.planIndexReads(state, first, last, partitions, result) {
		reads.Go(func() error {
			for _, read := range steps {
				s.readFromRelays(readContext, state, read)
				if err := s.runRead(readContext, read); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	result.convertVersion3Slices(state)
	for _, partitions := range result.slices {
		for _, partition := range partitions {
			slices.SortFunc(partition, func(a, b Slice) int { return cmp.Compare(a.Stream, b.Stream) })
		}
	}
	return result, nil
}

type indexRead struct {
	transport *transport.Transport
	request   readRunsRequest
	result    *Indexes
	// partitionOffset is the index in result of the first partition of request.
	partitionOffset int
	// relays is set for a read that asks relays first. cell is set for a relay's own read, and limits the streams.
	relays map[state.RelayCell][]model.NodeID
	cell   *state.RelayCell

	isAnswered map[model.StreamID]bool
	isTooLarge bool
}

func (s *Service) newIndexRead(
	state *state.State, first, last model.Epoch, partitions []model.Partition, result *Indexes,
) *indexRead {
	return &indexRead{
		transport: s.config.Transport, result: result, isAnswered: map[model.StreamID]bool{},
		request: readRunsRequest{
			First: first, Last: last, Partitions: partitions, RulesVersion: state.GetEpochRules(last).GetVersion(),
		},
	}
}

func (r *indexRead) listPendingStreams(current *state.State) ([]*state.Stream, error) {
	if r.request.First < current.GetIndexWatermark() {
		return nil, ErrReleased
	}
	if r.isTooLarge {
		return nil, ErrTooLarge
	}
	var pending []*state.Stream
	for id, stream := range current.Streams {
		isSelected := r.cell == nil || r.cell.HasStream(stream)
		if isSelected && !r.isAnswered[id] && hasRecords(stream, r.request.First, r.request.Last) {
			if stream.IsTailEpoch(r.request.Last) {
				return nil, errTailPending
			}
			pending = append(pending, stream)
		}
	}
	return pending, nil
}

func (r *indexRead) readFromHolder(ctx context.Context, peer transport.Peer, streams []model.StreamID) error {
	request := r.request
	request.Streams = streams
	return r.addResponse(readRunsMethod.Call(ctx, r.transport, peer, &request))
}

// addResponse takes the results of a call to a holder or a relay, and returns its error.
func (r *indexRead) addResponse(response *readRunsResponse, err error) error {
	if err == nil && response.IsPacked {
		err = response.unpackData()
	}
	if err != nil {
		return err
	}
	r.result.mutex.Lock()
	defer r.result.mutex.Unlock()
	r.isTooLarge = r.isTooLarge || response.IsPartial && r.request.First < r.request.Last
	for _, id := range response.Streams {
		r.isAnswered[id] = true
	}
	r.result.buffers = append(r.result.buffers, response.Data)
	runs := response.Data
	for position, index := range response.Indexes {
		isVersion3 := position >= len(response.IsVersion4) || !response.IsVersion4[position]
		if r.result.slices[index.Epoch] == nil {
			r.result.slices[index.Epoch] = make([][]Slice, r.result.partitionCount)
		}
		partitions := r.result.slices[index.Epoch][r.partitionOffset:]
		for partitionIndex, size := range index.Sizes {
			if size > 0 {
				slice := Slice{Stream: index.Stream, Runs: runs[:size:size], isVersion3: isVersion3}
				partitions[partitionIndex] = append(partitions[partitionIndex], slice)
				runs = runs[size:]
			}
		}
	}
	return nil
}

// ListServices returns the names for hashes in one epoch of a stream, and possibly others. It fails like ReadIndexes.
func (s *Service) ListServices(
	ctx context.Context, id model.StreamID, epoch model.Epoch, hashes []summary.ServiceHash,
) ([]summary.Service, error) {
	read := &serviceRead{transport: s.config.Transport, key: epochlog.Key{Stream: id, Epoch: epoch}, hashes: hashes}
	if err := s.runRead(ctx, read); err != nil || read.services == nil {
		return nil, err
	}
	return *read.services, nil
}

type serviceRead struct {
	transport *transport.Transport
	key       epochlog.Key
	hashes    []summary.ServiceHash
	services  *[]summary.Service
}

func (r *serviceRead) listPendingStreams(current *state.State) ([]*state.Stream, error) {
	stream := current.Streams[r.key.Stream]
	switch {
	case r.services == nil && r.key.Epoch < current.GetIndexWatermark():
		return nil, ErrReleased
	case r.services == nil && hasRecords(stream, r.key.Epoch, r.key.Epoch):
		return []*state.Stream{stream}, nil
	default:
		return nil, nil
	}
}

func (r *serviceRead) readFromHolder(ctx context.Context, peer transport.Peer, _ []model.StreamID) (err error) {
	r.services, err = listServicesMethod.Call(ctx, r.transport, peer, &listServicesRequest{r.key, r.hashes})
	return err
}
