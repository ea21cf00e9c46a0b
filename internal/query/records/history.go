package records

import (
	"context"
	"iter"
	"net/http"
	"slices"
	"time"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// Presence describes a flow within a range of buckets.
type Presence = registry.FlowPresence

// GetPresence returns the presence of flow in buckets.
func (r *Reader) GetPresence(flow *registry.Flow, buckets model.TimeRange) Presence {
	return flow.GetPresence(buckets, r.State.Settings.Bucket)
}

// ListKeysNewestFirst yields the keys of the records of flow in buckets.
func (r *Reader) ListKeysNewestFirst(flow *registry.Flow, buckets model.TimeRange) iter.Seq[registry.RecordKey] {
	step := -r.State.Settings.Bucket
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
func (r *Reader) readFlow(ctx context.Context, name string) (*registry.Flow, error) {
	fingerprint, err := r.readFingerprint(ctx, name)
	if err != nil {
		return nil, err
	}
	flow, err := r.Registry.GetFlow(ctx, fingerprint)
	if err != nil {
		return nil, err
	}
	// Shards expire independently, and a bucket is retained only while all of them have it.
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err == nil && (flow == nil || !flow.TrimRuns(summary.ExpiredBefore)) {
		err = query.NewError(http.StatusNotFound, "no retained bucket has flow %s", fingerprint)
	}
	return flow, err
}

func (r *Reader) getFlowHistory(ctx context.Context) (any, error) {
	buckets := r.Parameters.GetBucketRange("", model.TimeRange{To: query.MaxTime}, r.State.Settings)
	limit := r.Parameters.GetLimit(2000, 10_000)
	flow, err := r.readFlow(ctx, "fingerprint")
	if err != nil {
		return nil, err
	}
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	var keys []registry.RecordKey
	unsealed := []time.Time{}
	for key := range r.ListKeysNewestFirst(flow, buckets) {
		if !summary.IsSealed(r.State.Settings.GetBucket(key.Bucket)) {
			unsealed = slices.Insert(unsealed, 0, key.Bucket.UTC())
		}
		keys = append(keys, key)
		if len(keys) == limit {
			break
		}
	}
	slices.Reverse(keys)
	arrivals, err := r.ListArrivals(ctx, []registry.RecordKey{{Bucket: flow.FirstSeen, Fingerprint: flow.Fingerprint}})
	if err != nil {
		return nil, err
	}
	subsetOf, err := r.ReadSubsetOf(ctx, flow)
	if err != nil {
		return nil, err
	}
	samplingProbability, err := r.readSamplingProbability(ctx, keys[max(len(keys)-1, 0):])
	if err != nil {
		return nil, err
	}
	flows, err := r.DescribeKeys(ctx, keys)
	return api.FlowHistory{
		SamplingProbability: samplingProbability,
		Fingerprint:         flow.Fingerprint,
		FirstSeen:           flow.FirstSeen.UTC(),
		LastSeen:            r.GetPresence(flow, model.TimeRange{To: query.MaxTime}).Newest.Bucket.UTC(),
		SubsetOf:            subsetOf,
		FirstArrival:        arrivals[0],
		BucketCount:         r.GetPresence(flow, buckets).BucketCount,
		UnsealedBuckets:     unsealed,
		Buckets:             flows,
	}, err
}

// DescribeKeys reads the records of keys, and returns their form in a response.
func (r *Reader) DescribeKeys(ctx context.Context, keys []registry.RecordKey) ([]api.Flow, error) {
	if err := r.RetainMemory(ctx, len(keys)*query.RecordMemory/2); err != nil {
		return nil, err
	}
	flows := make([]api.Flow, 0, len(keys))
	err := r.VisitKeys(ctx, keys, registry.HeaderOnly, func(record *registry.Record) error {
		flow, err := r.DescribeRecord(ctx, record)
		flows = append(flows, flow)
		return err
	})
	return flows, err
}

// ListArrivals returns the window start of the representative of each of keys, or nil if its record has expired.
func (r *Reader) ListArrivals(ctx context.Context, keys []registry.RecordKey) ([]*time.Time, error) {
	arrivals := make([]*time.Time, 0, len(keys))
	for batch := range slices.Chunk(keys, LookupBatchSize) {
		records, err := r.Registry.GetRecords(ctx, batch, registry.WithoutShape)
		if err != nil {
			return nil, err
		}
		r.RecordProgress()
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

// FlowRecord is a flow with one of its records.
type FlowRecord struct {
	Flow   *registry.Flow
	Record *registry.Record
}

// ReadNewestRecord returns the flow that the parameter name identifies, with its newest record.
func (r *Reader) ReadNewestRecord(ctx context.Context, name string) (FlowRecord, error) {
	flow, err := r.readFlow(ctx, name)
	if err != nil {
		return FlowRecord{}, err
	}
	record, err := r.readRecord(ctx, r.GetPresence(flow, model.TimeRange{To: query.MaxTime}).Newest)
	return FlowRecord{Flow: flow, Record: record}, err
}

func (r *Reader) readRecord(ctx context.Context, key registry.RecordKey) (*registry.Record, error) {
	records, err := r.LookUpRecords(ctx, []registry.RecordKey{key}, registry.HeaderOnly)
	if err != nil {
		return nil, err
	}
	return records[0], nil
}
