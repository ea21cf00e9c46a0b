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

// queryServiceNames adds the names that the shard's traffic counters have for services to names.
func (r *reporter) queryServiceNames(
	ctx context.Context, services map[summary.ServiceHash]*lateService, names map[summary.ServiceHash]string,
) error {
	var query model.TrafficQuery
	for _, hash := range slices.Sorted(maps.Keys(services)) {
		if _, isCached := r.serviceNames.findName(hash); !isCached {
			query.Services = append(query.Services, uint64(hash))
		}
	}
	if len(query.Services) == 0 {
		return nil
	}
	reply, err := r.config.Registry.QueryTraffic(ctx, r.shard, &query)
	if err != nil {
		return err
	}
	for _, name := range reply.ServiceNames {
		service := summary.NewService(name)
		names[service.Hash] = name
		r.serviceNames.addService(service)
	}
	return nil
}

// listLateCounts returns the counts of services in the interval at start with their names, in the order of their
// hashes. For a service that the shard has not named, it reads each index at most once, whatever the cache holds. A
// name is empty if its index has been released, which means that every shard has already applied another owner's
// report.
func (r *reporter) listLateCounts(
	ctx context.Context, services map[summary.ServiceHash]*lateService, start model.Time,
) (counts []model.LateCount, _ error) {
	names := map[summary.ServiceHash]string{otherServicesHash: model.OtherServices}
	if current := r.config.View.GetState(); !current.GetEpochRules(r.settings.GetEpoch(start)).IsVersion5 {
		if err := r.queryServiceNames(ctx, services, names); err != nil {
			return nil, err
		}
	}
	unlisted := map[indexKey][]summary.ServiceHash{}
	for hash, service := range services {
		unlisted[service.index] = append(unlisted[service.index], hash)
	}
	for _, hash := range slices.Sorted(maps.Keys(services)) {
		r.config.Gate.YieldToRequests()
		service := services[hash]
		name, isKnown := names[hash]
		if !isKnown {
			name, isKnown = r.serviceNames.findName(hash)
		}
		if hashes := unlisted[service.index]; !isKnown && hashes != nil {
			listed, err := r.config.Indexes.ListServices(ctx, service.index.stream, service.index.epoch, hashes)
			if err != nil && !errors.Is(err, stream.ErrReleased) {
				return nil, err
			}
			for _, candidate := range listed {
				if services[candidate.Hash] != nil {
					names[candidate.Hash] = candidate.Name
					r.serviceNames.addService(candidate)
				}
			}
			name, unlisted[service.index] = names[hash], nil
		}
		service.count.Service = name
		counts = append(counts, service.count)
	}
	return counts, nil
}
