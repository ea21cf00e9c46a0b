package records

import (
	"context"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// A record is marked if it may be partial. From format version 6 on, a flow is known from its first record, which has a
// verdict, and every record counts as unmarked here. In earlier buckets a flow is new in its first unmarked record.
// The registry stores the marks from format version 5 on. Before that, they are derived from the periods of refusal.

// FindUnmarked reports for each of flows whether it has an unmarked record in buckets. It reads records only where a
// refusal has affected every bucket that has the flow. It is safe for concurrent use.
func (r *Reader) FindUnmarked(ctx context.Context, flows []registry.Flow, buckets model.TimeRange) ([]bool, error) {
	return r.findByMark(ctx, flows, false, func(flow *registry.Flow) (bool, []registry.RecordKey) {
		return r.classifyBuckets(flow, buckets)
	})
}

// findByMark reports for each of flows whether classify finds a match, or returns the key of a record whose mark
// equals isMarked.
func (r *Reader) findByMark(
	ctx context.Context, flows []registry.Flow, isMarked bool,
	classify func(*registry.Flow) (hasMatch bool, uncertain []registry.RecordKey),
) ([]bool, error) {
	hasMatch := make([]bool, len(flows))
	var keys []registry.RecordKey
	var indexes []int
	readKeys := func() error {
		defer r.RecordProgress()
		records, err := r.Registry.GetRecords(ctx, keys, registry.HeaderOnly)
		for position, record := range records {
			// A record that has just expired is no longer evidence.
			if record != nil && (record.Novelty == registry.NoNovelty && r.isMarked(record)) == isMarked {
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
			keys, indexes = append(keys, uncertain[position]), append(indexes, index)
			if len(keys) == LookupBatchSize {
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

// FindOnlyMarked takes flows for which FindUnmarked is false in buckets. It reports false for those that have
// only unmarked fragments there, and a whole record in another bucket.
func (r *Reader) FindOnlyMarked(
	ctx context.Context, flows []registry.Flow, buckets model.TimeRange,
) ([]bool, error) {
	return r.findByMark(ctx, flows, true, func(flow *registry.Flow) (bool, []registry.RecordKey) {
		if flow.FirstWhole == 0 || flow.FirstWhole == registry.NoWholeRecord {
			return true, nil
		}
		return false, slices.Collect(r.ListKeysNewestFirst(flow, buckets))
	})
}

// classifyBuckets reports whether flow has a record in one of buckets that no refusal has affected. Otherwise it
// returns the records that are not certainly marked.
func (r *Reader) classifyBuckets(
	flow *registry.Flow, buckets model.TimeRange,
) (hasUnmarked bool, uncertain []registry.RecordKey) {
	if marksFrom := r.State.GetStoredMarksStart(); marksFrom < buckets.To {
		stored := model.TimeRange{From: max(buckets.From, marksFrom), To: buckets.To}
		length, _ := flow.Runs.MeasureOverlap(stored)
		if partialLength, _ := flow.PartialRuns.MeasureOverlap(stored); length > partialLength {
			return true, nil
		}
		buckets.To = marksFrom
	}
	for key := range r.ListKeysNewestFirst(flow, buckets) {
		switch bucket := r.State.Settings.GetBucket(key.Bucket); {
		case !r.State.MayHavePartialTraces(bucket):
			return true, nil
		case !r.State.MayAllBePartial(bucket):
			uncertain = append(uncertain, key)
		}
	}
	return false, uncertain
}

func (r *Reader) isMarked(record *registry.Record) bool {
	return record.Mark.IsPartial(r.State, record.Representative.Start)
}

// isNew returns api.Flow.IsNew for record.
func (r *Reader) isNew(ctx context.Context, record *registry.Record) (bool, error) {
	if record.Novelty != registry.NoNovelty {
		return record.Novelty == registry.NewFlow, nil
	}
	return r.isNewSince(ctx, record, record.Key.Bucket)
}

// getSubsetOf returns api.Flow.SubsetOf for record.
func getSubsetOf(record *registry.Record) *model.Fingerprint {
	if record.Novelty != registry.SubsetFlow {
		return nil
	}
	return new(record.SubsetOf)
}

// isNewSince reports whether record is unmarked, and its flow has no unmarked record before the bucket at since.
func (r *Reader) isNewSince(ctx context.Context, record *registry.Record, since model.Time) (bool, error) {
	switch {
	case !record.IsAnnounced() || record.Key.Bucket < since:
		return false, nil
	case record.Novelty != registry.NoNovelty:
		return record.FirstWhole >= since, nil
	case r.isMarked(record):
		return false, nil
	case record.Mark == registry.Whole:
		return record.FirstWhole >= since, nil
	}
	return r.isNewWithoutStoredMark(ctx, record, since)
}
