package metrics

import (
	"context"
	"slices"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/exemplar"
)

// exemplarTraceCount is the number of stored traces, in all shards together, from which a scrape takes its exemplars.
const exemplarTraceCount = 1024

// binExemplars has the newest exemplar of each bin of a histogram.
type binExemplars [traffic.MaxBinCount]*exemplar.Exemplar

func (r *reader) readExemplars(ctx context.Context) (map[traffic.Key]*binExemplars, error) {
	selection := exemplar.Query{
		TraceCount: uint64(max(exemplarTraceCount/r.State.Settings.ShardCount, 1)), Identity: r.State.Identity,
	}
	source := func(ctx context.Context, shard model.Shard, emit func([]exemplar.Exemplar) error) error {
		exemplars, err := exemplar.ListExemplars(ctx, r.Registry, shard, selection)
		if err != nil {
			return err
		}
		return emit(exemplars)
	}
	found := map[traffic.Key]*binExemplars{}
	return found, query.ScanShards(ctx, &r.Request, query.UnorderedScan, source, func(added exemplar.Exemplar) error {
		size := query.EntryMemory / 2
		if found[added.Series] == nil {
			found[added.Series], size = new(binExemplars), 2*query.EntryMemory
		}
		bin, _ := slices.BinarySearch(binBounds[added.Series.GetKind()], added.Duration)
		if newest := &found[added.Series][bin]; *newest == nil || (*newest).Trace.Compare(added.Trace) < 0 {
			*newest = &added
		}
		return r.RetainMemory(ctx, size)
	})
}
