package assembly

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// maxCachedNames bounds a nameCache.
const maxCachedNames = 32 << 10

// nameCache holds the names of recently late services. It is safe for concurrent use.
type nameCache struct {
	mutex sync.Mutex
	names map[summary.ServiceHash]string
}

func (c *nameCache) findName(hash summary.ServiceHash) (name string, isCached bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name, isCached = c.names[hash]
	return name, isCached
}

func (c *nameCache) addService(service summary.Service) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.names == nil || len(c.names) >= maxCachedNames {
		c.names = map[summary.ServiceHash]string{}
	}
	c.names[service.Hash] = service.Name
}

// listLateCounts returns the counts of services with their names, in the order of their hashes. The report's traffic
// has read most of those. It reads each index at most once, whatever the cache holds. A name is empty if its index has
// been released, which means that every shard has already applied another owner's report.
func (s *Service) listLateCounts(
	ctx context.Context, services map[summary.ServiceHash]*lateService,
) (counts []model.LateCount, _ error) {
	s.mutex.Lock()
	series := s.series
	s.mutex.Unlock()
	names := map[summary.ServiceHash]string{otherServicesHash: model.OtherServices}
	unlisted := map[indexKey][]summary.ServiceHash{}
	for hash, service := range services {
		unlisted[service.index] = append(unlisted[service.index], hash)
	}
	for _, hash := range slices.Sorted(maps.Keys(services)) {
		s.config.Gate.YieldToRequests()
		service := services[hash]
		name, isKnown := names[hash]
		if !isKnown {
			name, isKnown = series.FindServiceName(hash)
		}
		if !isKnown {
			name, isKnown = s.serviceNames.findName(hash)
		}
		if hashes := unlisted[service.index]; !isKnown && hashes != nil {
			listed, err := s.config.Indexes.ListServices(ctx, service.index.stream, service.index.epoch, hashes)
			if err != nil && !errors.Is(err, stream.ErrReleased) {
				return nil, err
			}
			for _, candidate := range listed {
				if services[candidate.Hash] != nil {
					names[candidate.Hash] = candidate.Name
					s.serviceNames.addService(candidate)
				}
			}
			name, unlisted[service.index] = names[hash], nil
		}
		service.count.Service = name
		counts = append(counts, service.count)
	}
	return counts, nil
}
