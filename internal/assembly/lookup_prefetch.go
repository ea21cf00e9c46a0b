package assembly

import "flowdedup/internal/platform/model"

// maxPrefetchedQueries is the number of table lookups whose cache misses overlap.
const maxPrefetchedQueries = 32

// prefetchQueries starts to load the buckets that the first of queries read in p. It returns their number,
// which is at least one. The first query must be of p.
func (h lookupHandler[Query]) prefetchQueries(p *partition, queries []Query) (count int) {
	p.engineMutex.RLock()
	defer p.engineMutex.RUnlock()
	e := p.engine
	for ; count < min(len(queries), maxPrefetchedQueries); count++ {
		if h.getPartition(queries[count], h.settings.PartitionCount) != p.id {
			break
		}
		switch query := any(&queries[count]).(type) {
		case *model.TraceID:
			e.traces.prefetchBuckets(getTableKey(query, e.hashSeed))
		case *lateQuery:
			e.traces.prefetchBuckets(getTableKey(&query.ID, e.hashSeed))
		case *LinkQuery:
			e.linkTargets.prefetchBuckets(getTableKey(&query.Target, e.hashSeed))
		}
	}
	return count
}
