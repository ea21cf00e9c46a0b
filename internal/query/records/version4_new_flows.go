package records

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
)

// A record of format version 3 or 4 has registry.NoMark. Whether it is new is derived from the periods of refusal.

// newFlowCache has, for the shards that isNewSince has scanned, the flows whose records before a bucket are all marked.
type newFlowCache struct {
	mutex  sync.Mutex
	shards map[newFlowKey]*newFlowSet
}

type newFlowKey struct {
	shard         model.Shard
	since, bucket model.Time
}

type newFlowSet struct {
	lookupCount int
	// fingerprints is nil until the shard is scanned.
	fingerprints map[model.Fingerprint]bool
}

// isNewWithoutStoredMark is isNewSince for an announced record with registry.NoMark that no refusal has affected.
func (r *Reader) isNewWithoutStoredMark(ctx context.Context, record *registry.Record, since model.Time) (bool, error) {
	switch {
	case !record.IsComplete && record.FirstSeen < since && r.State.HasSkippedVersion4():
		return r.hasNoAnnouncementBefore(ctx, record.Key.Fingerprint, since)
	case !record.IsComplete && record.FirstSeen < since && r.mayHaveSetFirstWhole(record):
		// If record has set its flow's FirstWhole, no other record is new. A header with NoMark lacks that field.
		flow, err := r.Registry.GetFlow(ctx, record.Key.Fingerprint)
		r.RecordProgress()
		if err != nil {
			return false, err
		}
		if flow != nil && flow.FirstWhole >= since && flow.FirstWhole <= record.Key.Bucket {
			return true, nil
		}
	}
	return r.hasNoUnmarkedRecordBefore(ctx, record, since)
}

// mayHaveSetFirstWhole reports whether record, which has NoMark, may have been stored or changed at format version 5.
// A shard can know of that version shortly before Version5From.
func (r *Reader) mayHaveSetFirstWhole(record *registry.Record) bool {
	changedAt := max(record.StoredAt, r.State.Settings.GetBucket(record.Key.Bucket).To)
	return changedAt.Add(r.State.Settings.Window) >= r.State.Version5From
}

// mayBeFirstUnmarked reports whether the earlier records of a flow that was first seen at firstSeen can all be marked.
func (r *Reader) mayBeFirstUnmarked(firstSeen, bucket model.Time) bool {
	return firstSeen < bucket && r.State.MayHavePartialTraces(r.State.Settings.GetBucket(firstSeen))
}

// hasNoUnmarkedRecordBefore reports whether all records of record's flow before the bucket at since are marked.
// After a refusal that can take a scan of the shard's flows, which the further records of the bucket share, unless the
// request reads only a few.
func (r *Reader) hasNoUnmarkedRecordBefore(
	ctx context.Context, record *registry.Record, since model.Time,
) (bool, error) {
	const maxSingleLookups = 8
	if !r.mayBeFirstUnmarked(record.FirstSeen, since) {
		return record.FirstSeen >= since, nil
	}
	cache, fingerprint := r.newFlows, record.Key.Fingerprint
	key := newFlowKey{fingerprint.GetShard(r.State.Settings.ShardCount), since, record.Key.Bucket}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	set := cmp.Or(cache.shards[key], new(newFlowSet))
	cache.shards[key] = set
	if set.fingerprints != nil {
		return set.fingerprints[fingerprint], nil
	}
	found := map[model.Fingerprint]bool{}
	addFlows := func(flows []registry.Flow) error { return r.addFirstUnmarked(ctx, found, flows, key) }
	set.lookupCount++
	if set.lookupCount > maxSingleLookups {
		err := r.Registry.VisitFlows(ctx, key.shard, addFlows)
		if err == nil {
			set.fingerprints = found
			// Unlike retainMemory, the account is safe for concurrent use.
			err = readbudget.GetAccount(ctx).Reserve(ctx, int64(len(found)*query.EntryMemory/2))
		}
		return found[fingerprint], err
	}
	flow, err := r.Registry.GetFlow(ctx, fingerprint)
	if flow != nil {
		err = addFlows([]registry.Flow{*flow})
	}
	return found[fingerprint], err
}

// hasNoAnnouncementBefore reports whether each record of an incomplete flow before the bucket at since is marked or a
// fragment. It reads only the few records between format version 3, which stores no external parent, and since.
func (r *Reader) hasNoAnnouncementBefore(ctx context.Context, id model.Fingerprint, since model.Time) (bool, error) {
	flow, err := r.Registry.GetFlow(ctx, id)
	if flow == nil {
		return false, err
	}
	defer r.RecordProgress()
	for key := range r.ListKeysNewestFirst(flow, model.TimeRange{To: since}) {
		records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{key}, registry.HeaderOnly)
		switch {
		case err != nil:
			return false, err
		case records[0] == nil || records[0].StoredAt < r.State.Version4From:
			return true, nil
		case records[0].IsAnnounced() && !r.isMarked(records[0]):
			return false, nil
		}
	}
	return true, nil
}

// addFirstUnmarked adds to found those of flows that are in key.bucket, and have only marked records before key.since.
func (r *Reader) addFirstUnmarked(
	ctx context.Context, found map[model.Fingerprint]bool, flows []registry.Flow, key newFlowKey,
) error {
	defer r.RecordProgress()
	flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool {
		return !r.mayBeFirstUnmarked(flow.FirstSeen, key.since) ||
			r.GetPresence(&flow, r.State.Settings.GetBucket(key.bucket)).BucketCount == 0
	})
	hasUnmarked, err := r.FindUnmarked(ctx, flows, model.TimeRange{To: key.since})
	for index := range hasUnmarked {
		if !hasUnmarked[index] {
			found[flows[index].Fingerprint] = true
		}
	}
	return err
}
