package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/api"
	"flowdedup/internal/model"
	"flowdedup/internal/registry"
)

// lateCounts sums late counts by service.
type lateCounts map[string]*model.LateCount

func (c lateCounts) addCount(count model.LateCount) {
	if c[count.Service] == nil {
		c[count.Service] = &model.LateCount{Service: count.Service}
	}
	registry.MergeLateCount(c[count.Service], count)
}

func (c lateCounts) listByCount() []*model.LateCount {
	return slices.SortedFunc(maps.Values(c), func(left, right *model.LateCount) int {
		return cmp.Or(cmp.Compare(right.SpanCount, left.SpanCount), cmp.Compare(left.Service, right.Service))
	})
}

// streamLateReport writes an api.LateReport. It holds the counts of one bucket at a time.
func (r *reader) streamLateReport(ctx context.Context, output *responseStream) error {
	starts := r.parameters.getBucketRange("", model.TimeRange{To: maxTime}, r.state.Settings)
	service, isSummary := r.parameters.getText("service"), r.parameters.getFlag("summary")
	if r.parameters.err != nil {
		return r.parameters.err
	}
	summary, err := r.readSummary(ctx, starts)
	if err != nil {
		return err
	}
	buckets := slices.DeleteFunc(slices.Sorted(maps.Keys(summary.buckets)), func(bucket model.Time) bool {
		return bucket < summary.expiredBefore || summary.buckets[bucket].Totals.LateSpanCount == 0
	})
	totals := lateCounts{}
	output.appendText(`{"window":"` + r.state.Settings.Window.String() + `","late":[`)
	for _, bucket := range buckets {
		counts, err := r.readLateCounts(ctx, bucket, service, summary.buckets[bucket].Totals.LateSpanCount)
		if err == nil && !isSummary {
			err = r.writeLateCounts(output, bucket.UTC(), counts)
		}
		if err != nil {
			return err
		}
		for _, count := range counts {
			totals.addCount(*count)
		}
	}
	output.appendText(`],"services":[`)
	err = r.writeLateCounts(output, time.Time{}, totals)
	output.appendText("]}")
	return err
}

// readLateCounts returns the counts of bucket for service, or for all services if that is empty. It
// fails if the bucket no longer has minSpanCount late spans, which means that it is expiring.
func (r *reader) readLateCounts(
	ctx context.Context, bucket model.Time, service string, minSpanCount uint64,
) (lateCounts, error) {
	var mutex sync.Mutex
	var spanCount uint64
	counts := lateCounts{}
	addPage := func(page []registry.BucketLateCount) error {
		mutex.Lock()
		defer mutex.Unlock()
		for _, count := range page {
			spanCount += count.SpanCount
			if service == "" || count.Service == service {
				counts.addCount(count.LateCount)
			}
		}
		return nil
	}
	err := r.runOnShards(ctx, func(ctx context.Context, shard model.Shard) error {
		return r.Registry.VisitLateCounts(ctx, shard, r.state.Settings.GetBucket(bucket), addPage)
	})
	if err == nil && spanCount < minSpanCount {
		err = registry.ErrExpired
	}
	return counts, err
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
	late := &api.LateSpans{
		Service:            count.Service,
		Count:              count.SpanCount,
		Lateness:           convertHistogram(count.Lateness),
		MaxLatenessSeconds: convertToSeconds(count.MaxLateness),
		WindowForP99:       getWindow(getQuantile(count.Lateness, 0.99)),
		WindowForAll:       getWindow(count.MaxLateness),
		IsBeyondLookback:   count.MaxLateness >= settings.Lookback,
		SampleTraceIDs:     ensureNotNil(count.SampleTraceIDs),
	}
	late.Lateness.P50Seconds = min(late.Lateness.P50Seconds, late.MaxLatenessSeconds)
	late.Lateness.P99Seconds = min(late.Lateness.P99Seconds, late.MaxLatenessSeconds)
	return late
}

// ensureNotNil returns a slice that is encoded as a JSON array even if elements is nil.
func ensureNotNil[Element any](elements []Element) []Element {
	if elements == nil {
		return []Element{}
	}
	return elements
}
