package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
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

// addLateCount is lateCounts.addCount within the read budget.
func (r *reader) addLateCount(ctx context.Context, counts lateCounts, count *model.LateCount) error {
	isNew := counts[count.Service] == nil
	if counts.addCount(*count); !isNew {
		return nil
	}
	return r.retainMemory(ctx, getLateCountMemory(count))
}

func getLateCountMemory(count *model.LateCount) int { return 4*entryMemory + len(count.Service) }

func (c lateCounts) listByCount() []*model.LateCount {
	return slices.SortedFunc(maps.Values(c), func(left, right *model.LateCount) int {
		return cmp.Or(cmp.Compare(right.SpanCount, left.SpanCount), cmp.Compare(left.Service, right.Service))
	})
}

// streamLateReport writes an api.LateReport. It holds the counts of one bucket at a time.
func (r *reader) streamLateReport(ctx context.Context, output *responseStream) error {
	starts := r.parameters.getBucketRange("", model.TimeRange{To: maxTime}, r.state.Settings)
	service := summary.NewTruncatedService([]byte(r.parameters.getText("service"))).Name
	isSummary := r.parameters.getFlag("summary")
	if r.parameters.err != nil {
		return r.parameters.err
	}
	summary, err := r.readSummary(ctx, starts)
	if err != nil {
		return err
	}
	if starts = r.clampToRetained(starts, summary); r.parameters.err != nil {
		return r.parameters.err
	}
	from := max(starts.From, r.getRetainedRange(summary).From)
	buckets := slices.DeleteFunc(slices.Sorted(maps.Keys(summary.buckets)), func(bucket model.Time) bool {
		return bucket < starts.From || summary.buckets[bucket].Totals.LateSpanCount == 0
	})
	var totals lateCounts
	output.appendText(`{"from":"` + api.FormatTime(from.UTC()) + `",`)
	output.appendText(`"window":"` + r.state.Settings.Window.String() + `",`)
	output.appendText(`"max_window":"` + metadata.MaxWindow.String() + `","late":[`)
	if isSummary {
		totals, err = r.readLateCounts(ctx, starts, service)
	} else {
		totals, err = r.writeLateBuckets(ctx, output, buckets, service)
	}
	if err == nil && len(buckets) > 0 {
		err = r.confirmRetained(ctx, buckets[0])
	}
	if err != nil {
		return err
	}
	output.appendText(`],"services":[`)
	defer output.appendText("]}")
	return r.writeLateTotals(ctx, output, totals)
}

// writeLateTotals writes api.LateReport.Services.
func (r *reader) writeLateTotals(ctx context.Context, output *responseStream, totals lateCounts) error {
	for batch := range slices.Chunk(totals.listByCount(), lookupBatchSize/model.MaxLateSamples) {
		var samples []model.TraceID
		for _, count := range batch {
			samples = append(samples, count.SampleTraceIDs...)
		}
		memberships, err := r.findTrace(ctx, samples...)
		if err != nil {
			return err
		}
		isStored := map[model.TraceID]bool{}
		for _, membership := range memberships {
			isStored[membership.Member.Trace.ID] = true
		}
		for _, count := range batch {
			late := describeLateCount(count, r.state.Settings)
			late.StoredTraceIDs = slices.DeleteFunc(slices.Clone(count.SampleTraceIDs),
				func(id model.TraceID) bool { return !isStored[id] })
			if err := cmp.Or(output.beginElement(), output.appendJSON(late)); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeLateBuckets writes the counts of each of buckets and returns their sums.
func (r *reader) writeLateBuckets(
	ctx context.Context, output *responseStream, buckets []model.Time, service string,
) (lateCounts, error) {
	totals := lateCounts{}
	for _, bucket := range buckets {
		counts, err := r.readLateCounts(ctx, r.state.Settings.GetBucket(bucket), service)
		if err == nil {
			err = r.writeLateCounts(output, bucket.UTC(), counts)
		}
		if err != nil {
			return nil, err
		}
		for _, count := range counts {
			r.freeMemory(getLateCountMemory(count))
			if err := r.addLateCount(ctx, totals, count); err != nil {
				return nil, err
			}
		}
	}
	return totals, nil
}

// readLateCounts sums the buckets that start in starts, for service or, if that is empty, for each service.
func (r *reader) readLateCounts(ctx context.Context, starts model.TimeRange, service string) (lateCounts, error) {
	counts := lateCounts{}
	source := func(ctx context.Context, shard model.Shard, emit func([]*model.LateCount) error) error {
		// The order of shards selects the sample IDs. With its pages joined, a shard need not wait for the earlier ones.
		var joined []*model.LateCount
		size := 0
		err := r.Registry.VisitLateCounts(ctx, shard, starts, func(page []*model.LateCount) (err error) {
			for _, count := range page {
				joined, size = append(joined, count), size+getLateCountMemory(count)
			}
			if size > pageMemory/2 {
				joined, size, err = nil, 0, emit(joined)
			}
			return err
		})
		if err != nil {
			return err
		}
		return emit(joined)
	}
	return counts, scanShards(ctx, r, orderedScan, source, func(count *model.LateCount) error {
		if service == "" || count.Service == service {
			return r.addLateCount(ctx, counts, count)
		}
		return nil
	})
}

func (r *reader) writeLateCounts(output *responseStream, bucket time.Time, counts lateCounts) error {
	for _, count := range counts.listByCount() {
		late := describeLateCount(count, r.state.Settings)
		late.Bucket = bucket
		if err := cmp.Or(output.beginElement(), output.appendJSON(late)); err != nil {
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
	return &api.LateSpans{
		Service:            count.Service,
		Count:              count.SpanCount,
		ErrorCount:         count.ErrorCount,
		Lateness:           convertHistogram(count.Lateness, count.MaxLateness),
		MaxLatenessSeconds: convertToSeconds(count.MaxLateness),
		WindowForP99:       getWindow(getQuantile(count.Lateness, 0.99)),
		WindowForAll:       getWindow(count.MaxLateness),
		IsBeyondLookback:   count.MaxLateness >= settings.Lookback,
		SampleTraceIDs:     ensureNotNil(count.SampleTraceIDs),
	}
}

// ensureNotNil returns a slice that is encoded as a JSON array even if elements is nil.
func ensureNotNil[Element any](elements []Element) []Element {
	if elements == nil {
		return []Element{}
	}
	return elements
}
