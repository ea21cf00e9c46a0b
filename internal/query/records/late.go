package records

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
)

// lateCounts sums late counts by service.
type lateCounts map[string]*model.LateCount

func (c lateCounts) addCount(count model.LateCount) {
	if c[count.Service] == nil {
		c[count.Service] = &model.LateCount{Service: count.Service}
	}
	c[count.Service].Merge(&count)
}

// lateReporter is the state of a request for the report of late spans.
type lateReporter struct{ *Reader }

// addLateCount is lateCounts.addCount within the read budget.
func (r *lateReporter) addLateCount(ctx context.Context, counts lateCounts, count *model.LateCount) error {
	isNew := counts[count.Service] == nil
	counts.addCount(*count)
	if !isNew {
		return nil
	}
	return r.RetainMemory(ctx, getLateCountMemory(count))
}

func getLateCountMemory(count *model.LateCount) int { return 4*query.EntryMemory + len(count.Service) }

func (c lateCounts) listByCount() []*model.LateCount {
	return slices.SortedFunc(maps.Values(c), func(left, right *model.LateCount) int {
		return cmp.Or(cmp.Compare(right.SpanCount, left.SpanCount), cmp.Compare(left.Service, right.Service))
	})
}

// streamLateReport writes an api.LateReport. It holds the counts of one bucket at a time.
func (r *lateReporter) streamLateReport(ctx context.Context, output *query.ResponseStream) error {
	starts := r.Parameters.GetBucketRange("", model.TimeRange{To: query.MaxTime}, r.State.Settings)
	service := summary.NewTruncatedService([]byte(r.Parameters.GetText("service"))).Name
	isSummary := r.Parameters.GetFlag("summary")
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	summary, err := r.ReadSummary(ctx, starts)
	if err != nil {
		return err
	}
	starts = r.ClampToRetained(starts, summary)
	if r.Parameters.Err != nil {
		return r.Parameters.Err
	}
	from := max(starts.From, r.GetRetainedRange(summary).From)
	buckets := slices.DeleteFunc(slices.Sorted(maps.Keys(summary.Buckets)), func(bucket model.Time) bool {
		return bucket < starts.From || summary.Buckets[bucket].Totals.LateSpanCount == 0
	})
	var totals lateCounts
	output.AppendText(`{"from":"` + api.FormatTime(from.UTC()) + `",`)
	output.AppendText(`"window":"` + r.State.Settings.Window.String() + `",`)
	output.AppendText(`"max_window":"` + state.MaxWindow.String() + `","late":[`)
	if isSummary {
		totals, err = r.readLateCounts(ctx, starts, service)
	} else {
		totals, err = r.writeLateBuckets(ctx, output, buckets, service)
	}
	if err == nil && len(buckets) > 0 {
		err = r.ConfirmRetained(ctx, buckets[0])
	}
	if err != nil {
		return err
	}
	output.AppendText(`],"services":[`)
	defer output.AppendText("]}")
	return r.writeLateTotals(ctx, output, totals)
}

// writeLateTotals writes api.LateReport.Services.
func (r *lateReporter) writeLateTotals(ctx context.Context, output *query.ResponseStream, totals lateCounts) error {
	for batch := range slices.Chunk(totals.listByCount(), LookupBatchSize/model.MaxLateSamples) {
		var samples []model.TraceID
		for _, count := range batch {
			samples = append(samples, count.SampleTraceIDs...)
		}
		memberships, err := r.FindTrace(ctx, samples...)
		if err != nil {
			return err
		}
		isStored := map[model.TraceID]bool{}
		for _, membership := range memberships {
			isStored[membership.Member.Trace.ID] = true
		}
		for _, count := range batch {
			late := describeLateCount(count, r.State.Settings)
			late.StoredTraceIDs = slices.DeleteFunc(slices.Clone(count.SampleTraceIDs),
				func(id model.TraceID) bool { return !isStored[id] })
			if err := cmp.Or(output.BeginElement(), output.AppendJSON(late)); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeLateBuckets writes the counts of each of buckets and returns their sums.
func (r *lateReporter) writeLateBuckets(
	ctx context.Context, output *query.ResponseStream, buckets []model.Time, service string,
) (lateCounts, error) {
	totals := lateCounts{}
	for _, bucket := range buckets {
		counts, err := r.readLateCounts(ctx, r.State.Settings.GetBucket(bucket), service)
		if err == nil {
			err = r.writeLateCounts(output, bucket.UTC(), counts)
		}
		if err != nil {
			return nil, err
		}
		for _, count := range counts {
			r.FreeMemory(getLateCountMemory(count))
			if err := r.addLateCount(ctx, totals, count); err != nil {
				return nil, err
			}
		}
	}
	return totals, nil
}

// readLateCounts sums the buckets that start in starts, for service or, if that is empty, for each service.
func (r *lateReporter) readLateCounts(ctx context.Context, starts model.TimeRange, service string) (lateCounts, error) {
	counts := lateCounts{}
	source := func(ctx context.Context, shard model.Shard, emit func([]*model.LateCount) error) error {
		// The order of shards selects the sample IDs. With its pages joined, a shard need not wait for the earlier ones.
		var joined []*model.LateCount
		size := 0
		err := r.Registry.VisitLateCounts(ctx, shard, starts, func(page []*model.LateCount) (err error) {
			for _, count := range page {
				joined, size = append(joined, count), size+getLateCountMemory(count)
			}
			if size > query.PageMemory/2 {
				joined, size, err = nil, 0, emit(joined)
			}
			return err
		})
		if err != nil {
			return err
		}
		return emit(joined)
	}
	return counts, query.ScanShards(ctx, &r.Request, query.OrderedScan, source, func(count *model.LateCount) error {
		if service == "" || count.Service == service {
			return r.addLateCount(ctx, counts, count)
		}
		return nil
	})
}

func (r *lateReporter) writeLateCounts(output *query.ResponseStream, bucket time.Time, counts lateCounts) error {
	for _, count := range counts.listByCount() {
		late := describeLateCount(count, r.State.Settings)
		late.Bucket = bucket
		if err := cmp.Or(output.BeginElement(), output.AppendJSON(late)); err != nil {
			return err
		}
	}
	return nil
}

func describeLateCount(count *model.LateCount, settings model.Settings) *api.LateSpans {
	// A window is half-open, so it must exceed the time from the opening to the arrival.
	getWindow := func(lateness time.Duration) api.Duration {
		return api.Duration((settings.Window + min(lateness, count.MaxLateness)).Truncate(time.Second) + time.Second)
	}
	_, p99Lateness := count.Lateness.GetQuantileBounds(0.99)
	return &api.LateSpans{
		Service:            count.Service,
		Count:              count.SpanCount,
		ErrorCount:         count.ErrorCount,
		Lateness:           ConvertHistogram(count.Lateness, count.MaxLateness),
		MaxLatenessSeconds: query.ConvertToSeconds(count.MaxLateness),
		WindowForP99:       getWindow(p99Lateness),
		WindowForAll:       getWindow(count.MaxLateness),
		IsBeyondLookback:   count.MaxLateness >= settings.Lookback,
		SampleTraceIDs:     query.EnsureNotNil(count.SampleTraceIDs),
	}
}
