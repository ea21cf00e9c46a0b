package stream

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream/epochlog"
)

const (
	// relayTimeout is how long a relay waits for holders before it fails, which makes readers avoid it.
	relayTimeout = minReadTimeout * 2 / 3
	// maxCachedCells bounds a relay's memory. A cell is about as large as one node's indexes for a step.
	maxCachedCells = 32
)

var relayRunsMethod = transport.Method[relayRequest, readRunsResponse]{
	Name: "stream.RelayRuns", Lane: transport.BulkLane,
}

// relayKey identifies the content of a cell in the epochs [First, Last].
type relayKey struct {
	Cell         state.RelayCell
	First, Last  model.Epoch
	RulesVersion uint64
}

type relayRequest struct {
	Key relayKey
	// Partitions are in the band of Key.Cell.
	Partitions []model.Partition
}

// cellRead reads a cell on its first call, and returns the same result to every caller.
type cellRead func() (*indexRead, error)

// relay reads cells for other nodes, and caches the recently requested ones.
type relay struct {
	*Service
	mutex sync.Mutex
	reads map[relayKey]cellRead
}

// handleRelayRuns answers with the streams of the cell that this node knows. The reader may need others too.
func (s *relay) handleRelayRuns(ctx context.Context, request *relayRequest) (*readRunsResponse, error) {
	key, state := request.Key, s.config.Catalog.GetState()
	if slices.ContainsFunc(request.Partitions, func(p model.Partition) bool { return !key.Cell.HasPartition(p) }) {
		return nil, fmt.Errorf("partitions must be in [%d, %d)", key.Cell.From, key.Cell.To)
	}
	// The state may lack the rules of a released epoch.
	if state.GetEpochRules(key.Last).GetVersion() != key.RulesVersion || key.First < state.GetIndexWatermark() {
		return &readRunsResponse{}, nil
	}
	read, err := s.getCellRead(ctx, state, key)()
	if err != nil {
		return nil, err
	}
	response := s.newRunsResponse(ctx)
	response.Streams = slices.Collect(maps.Keys(read.isAnswered))
	for _, runs := range read.selectRuns(state, request.Partitions) {
		response.addIndex(*runs, s.config.Gate)
	}
	return response, nil
}

// getCellRead returns the cached read of key. If it must add one to a full cache, the oldest epochs are evicted.
func (s *relay) getCellRead(ctx context.Context, state *state.State, key relayKey) cellRead {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if read := s.reads[key]; read != nil {
		return read
	}
	if len(s.reads) >= maxCachedCells {
		compareKeys := func(a, b relayKey) int { return cmp.Compare(a.First, b.First) }
		delete(s.reads, slices.MinFunc(slices.Collect(maps.Keys(s.reads)), compareKeys))
	}
	s.reads[key] = sync.OnceValues(func() (*indexRead, error) {
		defer time.AfterFunc(getIndexCacheTime(state), func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			delete(s.reads, key)
		})
		return s.readCell(ctx, state, key)
	})
	return s.reads[key]
}

// readCell reads a cell from the holders. Its buffers are never recycled, because handlers share them.
func (s *relay) readCell(ctx context.Context, state *state.State, key relayKey) (*indexRead, error) {
	ctx, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	var band []model.Partition
	for partition := key.Cell.From; partition < key.Cell.To; partition++ {
		band = append(band, partition)
	}
	read := s.newIndexRead(state, key.First, key.Last, band, newIndexes(len(band)))
	read.cell = &key.Cell
	return read, s.runRead(ctx, read)
}

// selectRuns returns the runs of partitions from a finished read of a cell.
func (r *indexRead) selectRuns(state *state.State, partitions []model.Partition) map[epochlog.Key]*indexRuns {
	selected := map[epochlog.Key]*indexRuns{}
	for epoch := range r.result.slices {
		layout := summary.GetLayout(state.GetEpochRules(epoch))
		for index, partition := range partitions {
			for _, slice := range r.result.GetSlices(epoch, int(partition-r.cell.From)) {
				key := epochlog.Key{Stream: slice.Stream, Epoch: epoch}
				if selected[key] == nil {
					selected[key] = &indexRuns{key, make([][]byte, len(partitions)), layout, slice.isVersion3}
				}
				selected[key].sections[index] = slice.Runs
			}
		}
	}
	return selected
}
