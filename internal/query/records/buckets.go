package records

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// maxUnreservedCount is the number of buckets whose summary needs no part of the read budget.
const maxUnreservedCount = 4096

// StoreSummary combines the summaries of all shards.
type StoreSummary struct {
	// completeCursor is the lowest of the shards' values, and ExpiredBefore the highest. It is at least the expiry
	// horizon, which the shards apply up to 10 s later, even if the retention has grown meanwhile.
	completeCursor, ExpiredBefore model.Time
	// finishedTo is the lowest Progress.Cursor, which pending links do not hold.
	finishedTo model.Time
	// A bucket that ends at or before SealedTo is sealed, unless its start is in UnsealedStarts.
	SealedTo       model.Time
	UnsealedStarts []model.Time
	Totals         registry.Totals
	// lossyRanges is the union of the shards' LossyRanges.
	lossyRanges []model.TimeRange
	// buckets omits the buckets without content.
	Buckets map[model.Time]registry.BucketSummary
}

// IsSealed reports whether all buckets of times are sealed. times is aligned to buckets.
func (s *StoreSummary) IsSealed(times model.TimeRange) bool {
	return times.To <= s.SealedTo && !slices.ContainsFunc(s.UnsealedStarts, times.Contains)
}

// HasSealedBucket is IsSealed for any bucket of times.
func (s *StoreSummary) HasSealedBucket(times model.TimeRange, settings model.Settings) bool {
	for slices.Contains(s.UnsealedStarts, times.From) {
		times.From = times.From.Add(settings.Bucket)
	}
	return times.From < times.To && s.IsSealed(settings.GetBucket(times.From))
}

// ReadSummary returns the state of the store with the buckets that start in starts.
func (r *Reader) ReadSummary(ctx context.Context, starts model.TimeRange) (*StoreSummary, error) {
	if err := r.retainSummaryMemory(ctx, starts); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	summary := &StoreSummary{
		completeCursor: query.MaxTime, finishedTo: query.MaxTime, SealedTo: query.MaxTime,
		ExpiredBefore: r.State.GetExpiryHorizon(), Buckets: map[model.Time]registry.BucketSummary{},
	}
	return summary, r.RunOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		part, err := r.Registry.GetSummary(ctx, shard, starts)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		sealedTo, exceptions := part.GetSealedRange()
		summary.SealedTo = min(summary.SealedTo, sealedTo)
		summary.UnsealedStarts = append(summary.UnsealedStarts, exceptions...)
		summary.finishedTo = min(summary.finishedTo, part.Progress.Cursor)
		summary.completeCursor = min(summary.completeCursor, part.Progress.CompleteCursor)
		summary.ExpiredBefore = max(summary.ExpiredBefore, part.ExpiredBefore)
		summary.Totals.Add(part.Totals)
		for _, buckets := range part.LossyRanges {
			summary.lossyRanges = model.AddRange(summary.lossyRanges, buckets)
		}
		for _, bucket := range part.Buckets {
			others := summary.Buckets[bucket.Start]
			bucket.Totals.Add(others.Totals)
			bucket.MayHaveLostSpans = bucket.MayHaveLostSpans || others.MayHaveLostSpans
			summary.Buckets[bucket.Start] = bucket
		}
		return nil
	})
}

// isLossy reports whether a shard has marked the bucket at start, which must be in the range of s.
func (s *StoreSummary) isLossy(start model.Time) bool {
	return s.Buckets[start].MayHaveLostSpans ||
		slices.ContainsFunc(s.lossyRanges, func(buckets model.TimeRange) bool { return buckets.Contains(start) })
}

// retainSummaryMemory makes a summary wait for the read budget if starts has far more buckets than the default settings
// retain.
func (r *Reader) retainSummaryMemory(ctx context.Context, starts model.TimeRange) error {
	const maxSize = 256 << 20
	settings, now := r.State.Settings, r.GetTime()
	from := max(starts.From, settings.Origin, now.Add(-r.State.Limits.Retention))
	if to := min(starts.To, now); to > from && to.Sub(from)/settings.Bucket > maxUnreservedCount {
		return r.RetainMemory(ctx, min(int(to.Sub(from)/settings.Bucket)*settings.ShardCount*query.EntryMemory, maxSize))
	}
	return nil
}

// GetRetainedRange returns the range from the oldest retained bucket to the end of the open one.
func (r *Reader) GetRetainedRange(summary *StoreSummary) model.TimeRange {
	from := max(r.State.Settings.Origin, summary.ExpiredBefore)
	return query.AlignToBuckets(model.TimeRange{From: from, To: max(from, r.GetTime()) + 1}, r.State.Settings)
}

// ClampToRetained returns times without the buckets that have expired. If times has buckets and ends before the
// retained ones, it sets the error of the parameters.
func (r *Reader) ClampToRetained(times model.TimeRange, summary *StoreSummary) model.TimeRange {
	from := r.GetRetainedRange(summary).From
	if times.From < times.To && times.To <= from && r.Parameters.Err == nil {
		r.Parameters.Err = query.NewError(http.StatusNotFound,
			"the range that ends at %s is not retained; the oldest bucket starts at %s", times.To, from)
	}
	if summary.ExpiredBefore <= r.State.Settings.Origin {
		return times
	}
	return model.TimeRange{From: max(times.From, from), To: max(times.To, from)}
}

// OmitExpiredBuckets returns buckets without those that any shard has begun to expire. The result may be empty.
func (r *Reader) OmitExpiredBuckets(ctx context.Context, buckets model.TimeRange) (model.TimeRange, error) {
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return buckets, err
	}
	from := r.GetRetainedRange(summary).From
	return model.TimeRange{From: max(buckets.From, from), To: max(buckets.To, from)}, nil
}

// RepeatAfterExpiry calls read again if a bucket has expired during it.
func RepeatAfterExpiry[Result any](read func() (Result, error)) (Result, error) {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		if result, err := read(); !errors.Is(err, registry.ErrExpired) || attemptCount == maxAttemptCount {
			return result, err
		}
	}
}

// ConfirmRetained fails if retention has removed part of bucket, so that a finished read may be short.
func (r *Reader) ConfirmRetained(ctx context.Context, bucket model.Time) error {
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err == nil && max(bucket, r.State.Settings.Origin) < summary.ExpiredBefore {
		return registry.ErrExpired
	}
	return err
}

// OpenBucket returns the path parameter "start". It fails if any parameter read so far is invalid, if
// the bucket has expired, or if a shard is unavailable.
func (r *Reader) OpenBucket(ctx context.Context) (model.Time, error) {
	start := r.Parameters.GetTime("start", 0)
	if aligned := r.State.Settings.GetBucket(start).From; aligned != start {
		r.Parameters.RejectRequest("%s is not the start of a bucket; its bucket starts at %s", start, aligned)
	}
	if r.Parameters.Err != nil {
		return 0, r.Parameters.Err
	}
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err == nil && start < summary.ExpiredBefore {
		err = query.NewError(http.StatusNotFound, "bucket %s is not retained", start)
	}
	return start, err
}

// streamBucketList writes an api.BucketList.
func (r *Reader) streamBucketList(ctx context.Context, output *query.ResponseStream) error {
	starts := r.Parameters.GetBucketRange("", model.TimeRange{To: query.MaxTime}, r.State.Settings)
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	output.AppendText(`{"buckets":[`)
	defer output.AppendText("]}")
	return r.VisitBuckets(ctx, starts, func(bucket api.Bucket) error {
		return cmp.Or(output.BeginElement(), output.AppendJSON(bucket))
	})
}

// VisitBuckets passes the retained buckets that start in starts to visit. It reads maxUnreservedCount at a time.
func (r *Reader) VisitBuckets(ctx context.Context, starts model.TimeRange, visit func(api.Bucket) error) error {
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return err
	}
	length, retained := r.State.Settings.Bucket, r.GetRetainedRange(summary)
	var page model.TimeRange
	listEnd, hasVisited := min(starts.To, retained.To), false
	for start := max(starts.From, retained.From); start < listEnd; start = r.getNextListedBucket(summary, start) {
		if start >= page.To {
			page = model.TimeRange{From: start, To: min(r.skipGap(start.Add(maxUnreservedCount*length)), starts.To)}
			summary, err = r.ReadSummary(ctx, page)
			if err != nil {
				return err
			}
		}
		if start < summary.ExpiredBefore {
			if hasVisited {
				return registry.ErrExpired
			}
			continue
		}
		end, totals := start.Add(length), summary.Buckets[start].Totals
		state := api.BucketOpen
		if summary.IsSealed(model.TimeRange{From: start, To: end}) {
			state = api.BucketSealed
		} else if end < retained.To {
			state = api.BucketClosing
		}
		hasVisited, err = true, visit(api.Bucket{
			Start: start.UTC(), End: end.UTC(), State: state,
			FlowCount: totals.CompleteCount, IncompleteCount: totals.IncompleteCount, TraceCount: totals.TraceCount,
			SpanCount: totals.SpanCount, LateSpanCount: totals.LateSpanCount,
			MayHaveLostSpans: summary.isLossy(start) || r.Registry.IsAffectedByLoss(start),
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *Reader) getStats(ctx context.Context) (any, error) {
	var counters state.Counters
	var summary *StoreSummary
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		counters, err = r.Metadata.GetCounters(ctx)
		return err
	})
	group.Go(func() (err error) {
		summary, err = r.ReadSummary(ctx, model.TimeRange{})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return api.Stats{
		// A crash loses the counts since the node's last heartbeat. The registry's count is durable, but a window behind.
		SpansAccepted:         max(counters.SpansAccepted, summary.Totals.SpanCount),
		SpansLate:             summary.Totals.LateSpanCount,
		SpansLateWithError:    summary.Totals.LateErrorCount,
		RequestsRefused:       counters.RequestsRefused,
		TracesDecided:         summary.Totals.TraceCount,
		RepresentativesStored: summary.Totals.CompleteCount + summary.Totals.IncompleteCount,
		LinkedTracesStored:    summary.Totals.LinkedCount,
		LinksUnresolved:       uint64(summary.Totals.UnresolvedCount),
		GroupsTruncated:       summary.Totals.TruncatedCount,
		DecisionLagSeconds:    max(r.GetTime().Sub(summary.completeCursor)-r.State.Settings.Window, 0).Seconds(),
	}, nil
}
