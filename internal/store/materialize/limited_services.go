package materialize

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// An exporter whose requests are refused drops spans that no node ever sees. Their traces are recognized by the
// operations that called the limited service, or that it called, in the stored flows.

const (
	// adjacencyLifetime is the age at which the stored flows are searched again.
	adjacencyLifetime = 10 * time.Minute
	// adjacencyWait is how long after the start of a search the batches wait for it. Later ones mark their records.
	adjacencyWait = 5 * time.Second
	// maxAdjacentCount bounds the operations of one service. Beyond it, every record is marked.
	maxAdjacentCount = 64 << 10
	// maxRecentCount is the same for those that one node has stored recently.
	maxRecentCount = 4 << 10
)

// adjacency is the search for the operations that are adjacent to one limited service.
type adjacency struct {
	startedAt time.Time
	// knownFrom is metadata.Rejections.KnownFrom at the start.
	knownFrom model.Time
	// rulesFrom identifies the newest identity rules of the traces that have used the search, and periodsEnd is the end
	// of the limit's rejection periods at the last use.
	rulesFrom, periodsEnd model.Time
	// done is closed at the end of the search.
	done chan struct{}
	// operations is immutable. It is that of the previous search until the end of this one, or nil if there is none.
	operations map[uint64]bool
}

// adjacencyCache has the searches of this node, by the name of the limit.
type adjacencyCache struct {
	mutex    sync.Mutex
	searches map[string]*adjacency
	// recent has the time at which this node last stored each adjacent operation. The other nodes add these to the
	// results of their searches, which can be older.
	recent map[string]map[uint64]time.Time
}

// getAdjacentOperations returns the results of shape.ListAdjacentOperations for each of services in all stored flows,
// or nil if they are unknown. Each of services has rejection periods in state. rulesFrom identifies the newest identity
// rules of the traces to check.
func (s *Service) getAdjacentOperations(
	ctx context.Context, state *metadata.State, services map[string]bool, rulesFrom model.Time,
) map[string]map[uint64]bool {
	cache, searches := &s.adjacencies, map[string]*adjacency{}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for service := range services {
		// The recent operations end with their process, and no node collects them between rejection periods.
		periods := state.Rejections.Periods[service]
		if previous := cache.searches[service]; previous != nil && (previous.knownFrom != s.getKnownFrom() ||
			previous.periodsEnd < periods[0].From || previous.rulesFrom < rulesFrom) {
			delete(cache.searches, service)
		}
		search := cache.searches[service]
		if search == nil || time.Since(search.startedAt) > adjacencyLifetime {
			search = s.startSearch(ctx, service)
		}
		search.rulesFrom = max(search.rulesFrom, rulesFrom)
		search.periodsEnd = max(search.periodsEnd, periods[len(periods)-1].To)
		searches[service] = search
	}
	operations := map[string]map[uint64]bool{}
	for service, search := range searches {
		if search.operations == nil {
			cache.mutex.Unlock()
			select {
			case <-search.done:
			case <-time.After(time.Until(search.startedAt.Add(adjacencyWait))):
			}
			cache.mutex.Lock()
		}
		operations[service] = search.operations
	}
	return operations
}

func (s *Service) getKnownFrom() model.Time { return s.config.Metadata.GetState().Rejections.KnownFrom }

// startSearch requires the mutex of s.adjacencies. The search ends with ctx, and the next batch then starts another.
func (s *Service) startSearch(ctx context.Context, service string) *adjacency {
	cache := &s.adjacencies
	search := &adjacency{startedAt: time.Now(), knownFrom: s.getKnownFrom(), done: make(chan struct{})}
	if previous := cache.searches[service]; previous != nil {
		search.operations = previous.operations
	}
	cache.searches[service] = search
	go func() {
		defer close(search.done)
		operations, err := s.searchOperations(ctx, service)
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		if search.operations = operations; err != nil {
			delete(cache.searches, service)
		}
	}()
	return search
}

func (s *Service) searchOperations(ctx context.Context, service string) (map[uint64]bool, error) {
	operations := map[uint64]bool{}
	state := s.config.Metadata.GetState()
	query := registry.AdjacencyQuery{LimitName: service, Identity: state.Identity, From: state.Cursor}
	for shard := range model.Shard(s.settings.ShardCount) {
		err := s.config.Shards.VisitAdjacentOperations(ctx, shard, query, func(page []uint64) error {
			for _, operation := range page {
				if len(operations) < maxAdjacentCount {
					operations[operation] = true
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if len(operations) == maxAdjacentCount {
		return nil, nil
	}
	return operations, nil
}

// forgetSearches drops the searches for limits that no longer reject spans, because flows may then gain their services.
func (c *adjacencyCache) forgetSearches(isRejecting func(service string) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(c.searches, func(service string, _ *adjacency) bool { return !isRejecting(service) })
	maps.DeleteFunc(c.recent, func(service string, _ map[uint64]time.Time) bool { return !isRejecting(service) })
}

func (c *adjacencyCache) addRecent(service string, operations []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.recent[service] == nil {
		c.recent[service] = map[uint64]time.Time{}
	}
	for _, operation := range operations[:min(len(operations), maxRecentCount-len(c.recent[service]))] {
		c.recent[service][operation] = time.Now()
	}
}

// listRecent returns, by the name of the limit, the operations that the search of another node may lack.
func (c *adjacencyCache) listRecent() map[string][]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result := map[string][]uint64{}
	for service, times := range c.recent {
		maps.DeleteFunc(times, func(_ uint64, storedAt time.Time) bool { return time.Since(storedAt) > 2*adjacencyLifetime })
		result[service] = slices.Collect(maps.Keys(times))
	}
	return result
}
