package stream

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"flowdedup/internal/bufferpool"
	"flowdedup/internal/epochlog"
	"flowdedup/internal/metadata"
	"flowdedup/internal/model"
	"flowdedup/internal/summary"
	"flowdedup/internal/transport"
)

// Slice is one stream's runs for one epoch and partition, in arrival order.
type Slice struct {
	Stream model.StreamID
	Runs   []byte
}

// Indexes holds every stream's summaries for a range of epochs and a list of partitions.
type Indexes struct {
	partitionCount int
	// slices is indexed by epoch and by the index in the partition list.
	slices  map[model.Epoch][][]Slice
	buffers [][]byte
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
	read := &indexRead{
		transport: s.config.Transport,
		request: readRunsRequest{
			First: first, Last: last, Partitions: partitions,
			RulesVersion: s.config.Catalog.GetState().GetEpochRules(last).GetVersion(),
		},
		isAnswered: map[model.StreamID]bool{},
		result:     Indexes{partitionCount: len(partitions), slices: map[model.Epoch][][]Slice{}},
	}
	if err := s.runRead(ctx, read); err != nil {
		return nil, err
	}
	for _, partitions := range read.result.slices {
		for _, partition := range partitions {
			slices.SortFunc(partition, func(a, b Slice) int { return cmp.Compare(a.Stream, b.Stream) })
		}
	}
	return &read.result, nil
}

type indexRead struct {
	transport *transport.Transport
	request   readRunsRequest

	mutex      sync.Mutex
	isAnswered map[model.StreamID]bool
	isTooLarge bool
	result     Indexes
}

func (r *indexRead) listPendingStreams(state *metadata.State) ([]*metadata.Stream, error) {
	if r.request.First < state.GetIndexWatermark() {
		return nil, ErrReleased
	}
	if r.isTooLarge {
		return nil, ErrTooLarge
	}
	var pending []*metadata.Stream
	for id, stream := range state.Streams {
		if !r.isAnswered[id] && hasRecords(stream, r.request.First, r.request.Last) {
			if stream.IsTailEpoch(r.request.Last) {
				return nil, errTailPending
			}
			pending = append(pending, stream)
		}
	}
	return pending, nil
}

func (r *indexRead) readFromHolder(ctx context.Context, address string, streams []model.StreamID) error {
	request := r.request
	request.Streams = streams
	response, err := readRunsMethod.Call(ctx, r.transport, address, &request)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isTooLarge = r.isTooLarge || response.IsPartial && request.First < request.Last
	for _, id := range response.Streams {
		r.isAnswered[id] = true
	}
	r.result.buffers = append(r.result.buffers, response.Data)
	runs := response.Data
	for _, index := range response.Indexes {
		if r.result.slices[index.Epoch] == nil {
			r.result.slices[index.Epoch] = make([][]Slice, r.result.partitionCount)
		}
		partitions := r.result.slices[index.Epoch]
		for partitionIndex, size := range index.Sizes {
			if size > 0 {
				partitions[partitionIndex] = append(partitions[partitionIndex], Slice{index.Stream, runs[:size:size]})
				runs = runs[size:]
			}
		}
	}
	return nil
}

// ListServices returns the names for the service hashes in one epoch of a stream. It fails like
// ReadIndexes.
func (s *Service) ListServices(ctx context.Context, id model.StreamID, epoch model.Epoch) ([]summary.Service, error) {
	read := &serviceRead{transport: s.config.Transport, key: epochlog.Key{Stream: id, Epoch: epoch}}
	if err := s.runRead(ctx, read); err != nil || read.services == nil {
		return nil, err
	}
	return *read.services, nil
}

type serviceRead struct {
	transport *transport.Transport
	key       epochlog.Key
	services  *[]summary.Service
}

func (r *serviceRead) listPendingStreams(state *metadata.State) ([]*metadata.Stream, error) {
	stream := state.Streams[r.key.Stream]
	switch {
	case r.services == nil && r.key.Epoch < state.GetIndexWatermark():
		return nil, ErrReleased
	case r.services == nil && hasRecords(stream, r.key.Epoch, r.key.Epoch):
		return []*metadata.Stream{stream}, nil
	default:
		return nil, nil
	}
}

func (r *serviceRead) readFromHolder(ctx context.Context, address string, _ []model.StreamID) (err error) {
	r.services, err = listServicesMethod.Call(ctx, r.transport, address, &r.key)
	return err
}
