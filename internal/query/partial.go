package query

import (
	"context"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
)

// A record is marked if metadata.State.MayBePartial is true for its representative. A flow is new in the first bucket
// in which it has an unmarked record, because a marked one may be a torn trace of another flow.

// findUnmarked reports for each of flows whether it has an unmarked record in buckets. It reads records only where a
// refusal has affected every bucket that has the flow. It is safe for concurrent use.
func (r *reader) findUnmarked(ctx context.Context, flows []registry.Flow, buckets model.TimeRange) ([]bool, error) {
	hasUnmarked := make([]bool, len(flows))
	var keys []registry.RecordKey
	var indexes []int
	readKeys := func() error {
		defer r.recordProgress()
		records, err := r.Registry.GetRecords(ctx, keys, registry.HeaderOnly)
		for position, record := range records {
			// A record that has just expired is no longer evidence.
			if record != nil && !r.isMarked(record) {
				hasUnmarked[indexes[position]] = true
			}
		}
		keys, indexes = keys[:0], indexes[:0]
		return err
	}
	for index := range flows {
		var uncertain []registry.RecordKey
		hasUnmarked[index], uncertain = r.classifyBuckets(&flows[index], buckets)
		for position := 0; position < len(uncertain) && !hasUnmarked[index]; position++ {
			if keys, indexes = append(keys, uncertain[position]), append(indexes, index); len(keys) == lookupBatchSize {
				if err := readKeys(); err != nil {
					return nil, err
				}
			}
		}
	}
	if len(keys) == 0 {
		return hasUnmarked, nil
	}
	return hasUnmarked, readKeys()
}

// classifyBuckets reports whether flow has a record in one of buckets that no refusal has affected. Otherwise it
// returns the records that are not certainly marked.
func (r *reader) classifyBuckets(
	flow *registry.Flow, buckets model.TimeRange,
) (hasUnmarked bool, uncertain []registry.RecordKey) {
	for key := range r.listKeysNewestFirst(flow, buckets) {
		switch bucket := r.state.Settings.GetBucket(key.Bucket); {
		case !r.state.MayHavePartialTraces(bucket):
			return true, nil
		case !r.state.MayAllBePartial(bucket):
			uncertain = append(uncertain, key)
		}
	}
	return false, uncertain
}

func (r *reader) isMarked(record *registry.Record) bool {
	return r.state.MayBePartial(record.Representative.Start)
}

// mayBeFirstUnmarked reports whether the earlier records of a flow that was first seen at firstSeen can all be marked.
func (r *reader) mayBeFirstUnmarked(firstSeen, bucket model.Time) bool {
	return firstSeen < bucket && r.state.MayHavePartialTraces(r.state.Settings.GetBucket(firstSeen))
}

// newFlowCache has, for the shards that isNewFlow has scanned, the flows whose records before bucket are all marked.
type newFlowCache struct {
	mutex       sync.Mutex
	bucket      model.Time
	lookupCount int
	shards      map[model.Shard]map[model.Fingerprint]bool
}

// isNewFlow reports whether record is its flow's first unmarked one. After a refusal that can take a scan of the
// shard's flows, which the further records of the bucket share, unless the request reads only a few.
func (r *reader) isNewFlow(ctx context.Context, record *registry.Record) (bool, error) {
	const maxSingleLookups = 64
	key := record.Key
	if !record.IsAnnounced() || r.isMarked(record) {
		return false, nil
	} else if !r.mayBeFirstUnmarked(record.FirstSeen, key.Bucket) {
		return record.FirstSeen == key.Bucket, nil
	}
	cache, shard := r.newFlows, key.Fingerprint.GetShard(r.state.Settings.ShardCount)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.bucket != key.Bucket {
		cache.bucket, cache.lookupCount, cache.shards = key.Bucket, 0, map[model.Shard]map[model.Fingerprint]bool{}
	}
	if found := cache.shards[shard]; found != nil {
		return found[key.Fingerprint], nil
	}
	found := map[model.Fingerprint]bool{}
	addFlows := func(flows []registry.Flow) error { return r.addFirstUnmarked(ctx, found, flows, key.Bucket) }
	if cache.lookupCount++; cache.lookupCount > maxSingleLookups {
		err := r.Registry.VisitFlows(ctx, shard, addFlows)
		if err == nil {
			cache.shards[shard] = found
			// Unlike retainMemory, the account is safe for concurrent use.
			err = readbudget.GetAccount(ctx).Reserve(ctx, int64(len(found)*entryMemory/2))
		}
		return found[key.Fingerprint], err
	}
	flow, err := r.Registry.GetFlow(ctx, key.Fingerprint)
	if flow != nil {
		err = addFlows([]registry.Flow{*flow})
	}
	return found[key.Fingerprint], err
}

// addFirstUnmarked adds to found those of flows that are in bucket, and have only marked records before it.
func (r *reader) addFirstUnmarked(
	ctx context.Context, found map[model.Fingerprint]bool, flows []registry.Flow, bucket model.Time,
) error {
	defer r.recordProgress()
	flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool {
		return !r.mayBeFirstUnmarked(flow.FirstSeen, bucket) ||
			r.getPresence(&flow, r.state.Settings.GetBucket(bucket)).bucketCount == 0
	})
	hasUnmarked, err := r.findUnmarked(ctx, flows, model.TimeRange{To: bucket})
	for index := range hasUnmarked {
		if !hasUnmarked[index] {
			found[flows[index].Fingerprint] = true
		}
	}
	return err
}
