package query

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/readbudget"
	"flowdedup/internal/store/registry"
)

// A record is marked if it may be partial. A flow is new in the first bucket in which it has an unmarked record,
// because a marked one may be a torn trace of another flow. The registry stores both facts from format version 5 on.
// For earlier buckets, they are derived from the periods of refusal.

// findUnmarked reports for each of flows whether it has an unmarked record in buckets. It reads records only where a
// refusal has affected every bucket that has the flow. It is safe for concurrent use.
func (r *reader) findUnmarked(ctx context.Context, flows []registry.Flow, buckets model.TimeRange) ([]bool, error) {
	return r.findByMark(ctx, flows, false, func(flow *registry.Flow) (bool, []registry.RecordKey) {
		return r.classifyBuckets(flow, buckets)
	})
}

// findByMark reports for each of flows whether classify finds a match, or returns the key of a record whose mark
// equals isMarked.
func (r *reader) findByMark(
	ctx context.Context, flows []registry.Flow, isMarked bool,
	classify func(*registry.Flow) (hasMatch bool, uncertain []registry.RecordKey),
) ([]bool, error) {
	hasMatch := make([]bool, len(flows))
	var keys []registry.RecordKey
	var indexes []int
	readKeys := func() error {
		defer r.recordProgress()
		records, err := r.Registry.GetRecords(ctx, keys, registry.HeaderOnly)
		for position, record := range records {
			// A record that has just expired is no longer evidence.
			if record != nil && r.isMarked(record) == isMarked {
				hasMatch[indexes[position]] = true
			}
		}
		keys, indexes = keys[:0], indexes[:0]
		return err
	}
	for index := range flows {
		var uncertain []registry.RecordKey
		hasMatch[index], uncertain = classify(&flows[index])
		for position := 0; position < len(uncertain) && !hasMatch[index]; position++ {
			if keys, indexes = append(keys, uncertain[position]), append(indexes, index); len(keys) == lookupBatchSize {
				if err := readKeys(); err != nil {
					return nil, err
				}
			}
		}
	}
	if len(keys) == 0 {
		return hasMatch, nil
	}
	return hasMatch, readKeys()
}

// findPossiblyPartial takes flows for which findUnmarked is false in buckets. It reports false for those that have
// only unmarked fragments there, and a whole record in another bucket.
func (r *reader) findPossiblyPartial(
	ctx context.Context, flows []registry.Flow, buckets model.TimeRange,
) ([]bool, error) {
	return r.findByMark(ctx, flows, true, func(flow *registry.Flow) (bool, []registry.RecordKey) {
		if flow.FirstWhole == 0 || flow.FirstWhole == registry.NoWholeRecord {
			return true, nil
		}
		return false, slices.Collect(r.listKeysNewestFirst(flow, buckets))
	})
}

// classifyBuckets reports whether flow has a record in one of buckets that no refusal has affected. Otherwise it
// returns the records that are not certainly marked.
func (r *reader) classifyBuckets(
	flow *registry.Flow, buckets model.TimeRange,
) (hasUnmarked bool, uncertain []registry.RecordKey) {
	if marksFrom := r.state.GetStoredMarksStart(); marksFrom < buckets.To {
		stored := model.TimeRange{From: max(buckets.From, marksFrom), To: buckets.To}
		length, _ := flow.Runs.MeasureOverlap(stored)
		if partialLength, _ := flow.PartialRuns.MeasureOverlap(stored); length > partialLength {
			return true, nil
		}
		buckets.To = marksFrom
	}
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
	return record.Mark.IsPartial(r.state, record.Representative.Start)
}

// mayBeFirstUnmarked reports whether the earlier records of a flow that was first seen at firstSeen can all be marked.
func (r *reader) mayBeFirstUnmarked(firstSeen, bucket model.Time) bool {
	return firstSeen < bucket && r.state.MayHavePartialTraces(r.state.Settings.GetBucket(firstSeen))
}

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

// isNewSince reports whether record is unmarked, and its flow has no unmarked record before the bucket at since.
func (r *reader) isNewSince(ctx context.Context, record *registry.Record, since model.Time) (bool, error) {
	switch {
	case !record.IsAnnounced() || r.isMarked(record) || record.Key.Bucket < since:
		return false, nil
	case record.Mark == registry.Whole:
		return record.FirstWhole >= since, nil
	case !record.IsComplete && record.FirstSeen < since && r.state.HasSkippedVersion4():
		return r.hasNoAnnouncementBefore(ctx, record.Key.Fingerprint, since)
	case !record.IsComplete && record.FirstSeen < since && r.mayHaveSetFirstWhole(record):
		// If record has set its flow's FirstWhole, no other record is new. A header with NoMark lacks that field.
		flow, err := r.Registry.GetFlow(ctx, record.Key.Fingerprint)
		if r.recordProgress(); err != nil {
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
func (r *reader) mayHaveSetFirstWhole(record *registry.Record) bool {
	changedAt := max(record.StoredAt, r.state.Settings.GetBucket(record.Key.Bucket).To)
	return r.state.AllowsFormat(model.FormatVersion5) && changedAt.Add(r.state.Settings.Window) >= r.state.Version5From
}

// hasNoUnmarkedRecordBefore reports whether all records of record's flow before the bucket at since are marked.
// After a refusal that can take a scan of the shard's flows, which the further records of the bucket share, unless the
// request reads only a few.
func (r *reader) hasNoUnmarkedRecordBefore(
	ctx context.Context, record *registry.Record, since model.Time,
) (bool, error) {
	const maxSingleLookups = 8
	if !r.mayBeFirstUnmarked(record.FirstSeen, since) {
		return record.FirstSeen >= since, nil
	}
	cache, fingerprint := r.newFlows, record.Key.Fingerprint
	key := newFlowKey{fingerprint.GetShard(r.state.Settings.ShardCount), since, record.Key.Bucket}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	set := cmp.Or(cache.shards[key], new(newFlowSet))
	if cache.shards[key] = set; set.fingerprints != nil {
		return set.fingerprints[fingerprint], nil
	}
	found := map[model.Fingerprint]bool{}
	addFlows := func(flows []registry.Flow) error { return r.addFirstUnmarked(ctx, found, flows, key) }
	if set.lookupCount++; set.lookupCount > maxSingleLookups {
		err := r.Registry.VisitFlows(ctx, key.shard, addFlows)
		if err == nil {
			set.fingerprints = found
			// Unlike retainMemory, the account is safe for concurrent use.
			err = readbudget.GetAccount(ctx).Reserve(ctx, int64(len(found)*entryMemory/2))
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
func (r *reader) hasNoAnnouncementBefore(ctx context.Context, id model.Fingerprint, since model.Time) (bool, error) {
	flow, err := r.Registry.GetFlow(ctx, id)
	if flow == nil {
		return false, err
	}
	defer r.recordProgress()
	for key := range r.listKeysNewestFirst(flow, model.TimeRange{To: since}) {
		records, err := r.Registry.GetRecords(ctx, []registry.RecordKey{key}, registry.HeaderOnly)
		switch {
		case err != nil:
			return false, err
		case records[0] == nil || records[0].StoredAt < r.state.Version4From:
			return true, nil
		case records[0].IsAnnounced() && !r.isMarked(records[0]):
			return false, nil
		}
	}
	return true, nil
}

// addFirstUnmarked adds to found those of flows that are in key.bucket, and have only marked records before key.since.
func (r *reader) addFirstUnmarked(
	ctx context.Context, found map[model.Fingerprint]bool, flows []registry.Flow, key newFlowKey,
) error {
	defer r.recordProgress()
	flows = slices.DeleteFunc(flows, func(flow registry.Flow) bool {
		return !r.mayBeFirstUnmarked(flow.FirstSeen, key.since) ||
			r.getPresence(&flow, r.state.Settings.GetBucket(key.bucket)).bucketCount == 0
	})
	hasUnmarked, err := r.findUnmarked(ctx, flows, model.TimeRange{To: key.since})
	for index := range hasUnmarked {
		if !hasUnmarked[index] {
			found[flows[index].Fingerprint] = true
		}
	}
	return err
}
