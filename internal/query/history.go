package query

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// presence describes a flow within a range of buckets.
type presence struct {
	// newest is valid if bucketCount is not zero.
	newest      registry.RecordKey
	bucketCount int
}

func (r *reader) getPresence(flow *registry.Flow, buckets model.TimeRange) presence {
	length, end := flow.Runs.MeasureOverlap(buckets)
	return presence{
		newest:      registry.RecordKey{Bucket: end.Add(-r.state.Settings.Bucket), Fingerprint: flow.Fingerprint},
		bucketCount: int(length / r.state.Settings.Bucket),
	}
}

// listKeysNewestFirst yields the keys of the records of flow in buckets.
func (r *reader) listKeysNewestFirst(flow *registry.Flow, buckets model.TimeRange) iter.Seq[registry.RecordKey] {
	step := -r.state.Settings.Bucket
	return func(yield func(registry.RecordKey) bool) {
		for _, run := range slices.Backward(flow.Runs) {
			for start := min(run.To, buckets.To).Add(step); start >= max(run.From, buckets.From); start = start.Add(step) {
				if !yield(registry.RecordKey{Bucket: start, Fingerprint: flow.Fingerprint}) {
					return
				}
			}
		}
	}
}

// readFlow returns the flow that the parameter name identifies. It fails if any parameter read so far
// is invalid.
func (r *reader) readFlow(ctx context.Context, name string) (*registry.Flow, error) {
	fingerprint, err := r.readFingerprint(ctx, name)
	if err != nil {
		return nil, err
	}
	flow, err := r.Registry.GetFlow(ctx, fingerprint)
	if err != nil {
		return nil, err
	}
	// Shards expire independently, and a bucket is retained only while all of them have it.
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err == nil && (flow == nil || !flow.TrimRuns(summary.expiredBefore)) {
		err = newError(http.StatusNotFound, "no retained bucket has flow %s", fingerprint)
	}
	return flow, err
}

func (r *reader) getFlowHistory(ctx context.Context) (any, error) {
	buckets := r.parameters.getBucketRange("", model.TimeRange{To: maxTime}, r.state.Settings)
	limit := r.parameters.getLimit(2000, 10_000)
	flow, err := r.readFlow(ctx, "fingerprint")
	if err != nil {
		return nil, err
	}
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	var keys []registry.RecordKey
	unsealed := []time.Time{}
	for key := range r.listKeysNewestFirst(flow, buckets) {
		if !summary.isSealed(r.state.Settings.GetBucket(key.Bucket)) {
			unsealed = slices.Insert(unsealed, 0, key.Bucket.UTC())
		}
		if keys = append(keys, key); len(keys) == limit {
			break
		}
	}
	slices.Reverse(keys)
	arrivals, err := r.listArrivals(ctx, []registry.RecordKey{{Bucket: flow.FirstSeen, Fingerprint: flow.Fingerprint}})
	if err != nil {
		return nil, err
	}
	subsetOf, err := r.readSubsetOf(ctx, flow)
	if err != nil {
		return nil, err
	}
	flows, err := r.describeKeys(ctx, keys)
	return api.FlowHistory{
		Fingerprint:     flow.Fingerprint,
		FirstSeen:       flow.FirstSeen.UTC(),
		LastSeen:        r.getPresence(flow, model.TimeRange{To: maxTime}).newest.Bucket.UTC(),
		SubsetOf:        subsetOf,
		FirstArrival:    arrivals[0],
		BucketCount:     r.getPresence(flow, buckets).bucketCount,
		UnsealedBuckets: unsealed,
		Buckets:         flows,
	}, err
}

func (r *reader) describeKeys(ctx context.Context, keys []registry.RecordKey) ([]api.Flow, error) {
	if err := r.retainMemory(ctx, len(keys)*recordMemory/2); err != nil {
		return nil, err
	}
	flows := make([]api.Flow, 0, len(keys))
	err := r.visitKeys(ctx, keys, registry.HeaderOnly, func(record *registry.Record) error {
		flow, err := r.describeRecord(ctx, record)
		flows = append(flows, flow)
		return err
	})
	return flows, err
}

// listArrivals returns the window start of the representative of each of keys, or nil if its record has expired.
func (r *reader) listArrivals(ctx context.Context, keys []registry.RecordKey) ([]*time.Time, error) {
	arrivals := make([]*time.Time, 0, len(keys))
	for batch := range slices.Chunk(keys, lookupBatchSize) {
		records, err := r.Registry.GetRecords(ctx, batch, registry.WithoutCounts)
		if err != nil {
			return nil, err
		}
		r.recordProgress()
		for _, record := range records {
			var arrival *time.Time
			if record != nil {
				arrival = new(record.Representative.Start.UTC())
			}
			arrivals = append(arrivals, arrival)
		}
	}
	return arrivals, nil
}
