package query

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/store/registry"
)

// maxUnreservedCount is the number of buckets whose summary needs no part of the read budget.
const maxUnreservedCount = 4096

// storeSummary combines the summaries of all shards.
type storeSummary struct {
	// completeCursor is the lowest of the shards' values, and expiredBefore the highest. It is at least the expiry
	// horizon, which the shards apply up to 10 s later, even if the retention has grown meanwhile.
	completeCursor, expiredBefore model.Time
	// finishedTo is the lowest Progress.Cursor, which pending links do not hold.
	finishedTo model.Time
	// A bucket that ends at or before sealedTo is sealed, unless its start is in unsealedStarts.
	sealedTo       model.Time
	unsealedStarts []model.Time
	totals         registry.Totals
	// lossyRanges is the union of the shards' LossyRanges.
	lossyRanges []model.TimeRange
	// buckets omits the buckets without content.
	buckets map[model.Time]registry.BucketSummary
}

// isSealed reports whether all buckets of times are sealed. times is aligned to buckets.
func (s *storeSummary) isSealed(times model.TimeRange) bool {
	return times.To <= s.sealedTo && !slices.ContainsFunc(s.unsealedStarts, times.Contains)
}

// hasSealedBucket is isSealed for any bucket of times.
func (s *storeSummary) hasSealedBucket(times model.TimeRange, settings model.Settings) bool {
	for slices.Contains(s.unsealedStarts, times.From) {
		times.From = times.From.Add(settings.Bucket)
	}
	return times.From < times.To && s.isSealed(settings.GetBucket(times.From))
}

// readSummary returns the state of the store with the buckets that start in starts.
func (r *reader) readSummary(ctx context.Context, starts model.TimeRange) (*storeSummary, error) {
	if err := r.retainSummaryMemory(ctx, starts); err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	summary := &storeSummary{
		completeCursor: maxTime, finishedTo: maxTime, sealedTo: maxTime,
		expiredBefore: r.state.GetExpiryHorizon(), buckets: map[model.Time]registry.BucketSummary{},
	}
	return summary, r.runOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		part, err := r.Registry.GetSummary(ctx, shard, starts)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		sealedTo, exceptions := part.GetSealedRange()
		summary.sealedTo = min(summary.sealedTo, sealedTo)
		summary.unsealedStarts = append(summary.unsealedStarts, exceptions...)
		summary.finishedTo = min(summary.finishedTo, part.Progress.Cursor)
		summary.completeCursor = min(summary.completeCursor, part.Progress.CompleteCursor)
		summary.expiredBefore = max(summary.expiredBefore, part.ExpiredBefore)
		summary.totals.Add(part.Totals)
		for _, buckets := range part.LossyRanges {
			summary.lossyRanges = model.AddRange(summary.lossyRanges, buckets)
		}
		for _, bucket := range part.Buckets {
			others := summary.buckets[bucket.Start]
			bucket.Totals.Add(others.Totals)
			bucket.MayHaveLostSpans = bucket.MayHaveLostSpans || others.MayHaveLostSpans
			summary.buckets[bucket.Start] = bucket
		}
		return nil
	})
}

// isLossy reports whether a shard has marked the bucket at start, which must be in the range of s.
func (s *storeSummary) isLossy(start model.Time) bool {
	return s.buckets[start].MayHaveLostSpans ||
		slices.ContainsFunc(s.lossyRanges, func(buckets model.TimeRange) bool { return buckets.Contains(start) })
}

// retainSummaryMemory makes a summary wait for the read budget if starts has far more buckets than the default settings
// retain.
func (r *reader) retainSummaryMemory(ctx context.Context, starts model.TimeRange) error {
	const maxSize = 256 << 20
	settings, now := r.state.Settings, r.getTime()
	from := max(starts.From, settings.Origin, now.Add(-r.state.Limits.Retention))
	if to := min(starts.To, now); to > from && to.Sub(from)/settings.Bucket > maxUnreservedCount {
		return r.retainMemory(ctx, min(int(to.Sub(from)/settings.Bucket)*settings.ShardCount*entryMemory, maxSize))
	}
	return nil
}

// getRetainedRange returns the range from the oldest retained bucket to the end of the open one.
func (r *reader) getRetainedRange(summary *storeSummary) model.TimeRange {
	from := max(r.state.Settings.Origin, summary.expiredBefore)
	return alignToBuckets(model.TimeRange{From: from, To: max(from, r.getTime()) + 1}, r.state.Settings)
}

// clampToRetained returns times without the buckets that have expired. If times has buckets and ends before the
// retained ones, it sets the error of the parameters.
func (r *reader) clampToRetained(times model.TimeRange, summary *storeSummary) model.TimeRange {
	from := r.getRetainedRange(summary).From
	if times.From < times.To && times.To <= from && r.parameters.err == nil {
		r.parameters.err = newError(http.StatusNotFound,
			"the range that ends at %s is not retained; the oldest bucket starts at %s", times.To, from)
	}
	if summary.expiredBefore <= r.state.Settings.Origin {
		return times
	}
	return model.TimeRange{From: max(times.From, from), To: max(times.To, from)}
}

// omitExpiredBuckets returns buckets without those that any shard has begun to expire. The result may be empty.
func (r *reader) omitExpiredBuckets(ctx context.Context, buckets model.TimeRange) (model.TimeRange, error) {
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err != nil {
		return buckets, err
	}
	from := r.getRetainedRange(summary).From
	return model.TimeRange{From: max(buckets.From, from), To: max(buckets.To, from)}, nil
}

// repeatAfterExpiry calls read again if a bucket has expired during it.
func repeatAfterExpiry(read func() (any, error)) (any, error) {
	const maxAttemptCount = 3
	for attemptCount := 1; ; attemptCount++ {
		if result, err := read(); !errors.Is(err, registry.ErrExpired) || attemptCount == maxAttemptCount {
			return result, err
		}
	}
}

// confirmRetained fails if retention has removed part of bucket, so that a finished read may be short.
func (r *reader) confirmRetained(ctx context.Context, bucket model.Time) error {
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err == nil && max(bucket, r.state.Settings.Origin) < summary.expiredBefore {
		return registry.ErrExpired
	}
	return err
}

// openBucket returns the path parameter "start". It fails if any parameter read so far is invalid, if
// the bucket has expired, or if a shard is unavailable.
func (r *reader) openBucket(ctx context.Context) (model.Time, error) {
	start := r.parameters.getTime("start", 0)
	if aligned := r.state.Settings.GetBucket(start).From; aligned != start {
		r.parameters.rejectRequest("%s is not the start of a bucket; its bucket starts at %s", start, aligned)
	}
	if r.parameters.err != nil {
		return 0, r.parameters.err
	}
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err == nil && start < summary.expiredBefore {
		err = newError(http.StatusNotFound, "bucket %s is not retained", start)
	}
	return start, err
}

// streamBucketList writes an api.BucketList.
func (r *reader) streamBucketList(ctx context.Context, output *responseStream) error {
	starts := r.parameters.getBucketRange("", model.TimeRange{To: maxTime}, r.state.Settings)
	if r.parameters.err != nil {
		return r.parameters.err
	}
	output.appendText(`{"buckets":[`)
	defer output.appendText("]}")
	return r.visitBuckets(ctx, starts, func(bucket api.Bucket) error {
		return cmp.Or(output.beginElement(), output.appendJSON(bucket))
	})
}

// visitBuckets passes the retained buckets that start in starts to visit. It reads maxUnreservedCount at a time.
func (r *reader) visitBuckets(ctx context.Context, starts model.TimeRange, visit func(api.Bucket) error) error {
	summary, err := r.readSummary(ctx, model.TimeRange{})
	if err != nil {
		return err
	}
	length, retained := r.state.Settings.Bucket, r.getRetainedRange(summary)
	var page model.TimeRange
	listEnd, hasVisited := min(starts.To, retained.To), false
	for start := max(starts.From, retained.From); start < listEnd; start = r.getNextListedBucket(summary, start) {
		if start >= page.To {
			page = model.TimeRange{From: start, To: min(r.skipGap(start.Add(maxUnreservedCount*length)), starts.To)}
			if summary, err = r.readSummary(ctx, page); err != nil {
				return err
			}
		}
		if start < summary.expiredBefore {
			if hasVisited {
				return registry.ErrExpired
			}
			continue
		}
		end, totals := start.Add(length), summary.buckets[start].Totals
		state := api.BucketOpen
		if summary.isSealed(model.TimeRange{From: start, To: end}) {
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

func (r *reader) getStats(ctx context.Context) (any, error) {
	var counters metadata.Counters
	var summary *storeSummary
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		counters, err = r.handler.config.Metadata.GetCounters(ctx)
		return err
	})
	group.Go(func() (err error) {
		summary, err = r.readSummary(ctx, model.TimeRange{})
		return err
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return api.Stats{
		// A crash loses the counts since the node's last heartbeat. The registry's count is durable, but a window behind.
		SpansAccepted:         max(counters.SpansAccepted, summary.totals.SpanCount),
		SpansLate:             summary.totals.LateSpanCount,
		SpansLateWithError:    summary.totals.LateErrorCount,
		RequestsRefused:       counters.RequestsRefused,
		TracesDecided:         summary.totals.TraceCount,
		RepresentativesStored: summary.totals.CompleteCount + summary.totals.IncompleteCount,
		LinkedTracesStored:    summary.totals.LinkedCount,
		LinksUnresolved:       uint64(summary.totals.UnresolvedCount),
		GroupsTruncated:       summary.totals.TruncatedCount,
		DecisionLagSeconds:    max(r.getTime().Sub(summary.completeCursor)-r.state.Settings.Window, 0).Seconds(),
	}, nil
}
