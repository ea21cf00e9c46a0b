package materialize

import (
	"context"
	"maps"
	"slices"

	"flowdedup/internal/cluster/quota"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/notify"
	"flowdedup/internal/shape"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/subset"
)

// containerBatchSize is the number of shapes that markLimitedSubsets has in memory.
const containerBatchSize = 512

// marker decides which records of a batch may be partial.
type marker struct {
	state *state.State
	// intact has the traces that opened near a rejection, and of which no node has rejected a span.
	intact map[model.TraceKey]bool
	shapes shape.Decoder
}

// waitForMetadata returns a state that has the identity rules of claims, and every refusal that can have cut them.
func (w *worker) waitForMetadata(ctx context.Context, claims []registry.Member) (*state.State, error) {
	var newestStart model.Time
	for _, claim := range claims {
		newestStart = max(newestStart, claim.Trace.Start)
	}
	return w.waitForFinalPeriods(ctx, newestStart)
}

// waitForFinalPeriods is waitForMetadata for the traces that opened at or before newestStart.
func (w *worker) waitForFinalPeriods(ctx context.Context, newestStart model.Time) (*state.State, error) {
	state, changed := w.config.Metadata.WatchState()
	for state.GetFinalRefusalsEnd() <= newestStart.Add(w.settings.Window) {
		if err := notify.Wait(ctx, changed); err != nil {
			return nil, err
		}
		state, changed = w.config.Metadata.WatchState()
	}
	return state, nil
}

// newMarker takes the result of waitForMetadata. It must precede the fetch of claims, because nodes remember their
// rejections only while they run.
func (w *worker) newMarker(ctx context.Context, state *state.State, claims []registry.Member) (*marker, error) {
	m := &marker{state: state}
	if len(state.Rejections.Periods) == 0 {
		return m, nil
	}
	var candidates []model.TraceKey
	for _, claim := range claims {
		start := claim.Trace.Start
		if len(state.ListRejectedServices(start)) > 0 && start.Add(-w.settings.Window) >= state.Rejections.KnownFrom {
			candidates = append(candidates, claim.Trace)
		}
	}
	m.intact = w.config.Rejected.FindIntact(ctx, state, candidates)
	return m, ctx.Err()
}

// getMark returns the mark of the record for trace. encodedShape is nil for a large trace, which has not been read.
func (m *marker) getMark(trace model.TraceKey, encodedShape []byte) registry.Mark {
	switch hasNovelty := registry.HasNovelty(m.state, trace.Start); {
	case !hasNovelty && trace.Start < m.state.GetStoredMarksStart():
		return registry.NoMark
	case m.mayBePartial(trace, encodedShape), encodedShape == nil && !hasNovelty:
		return registry.Partial
	}
	return registry.Whole
}

// getLargeMark returns the mark of a large trace whose claim got claimMark from getMark.
func (m *marker) getLargeMark(claimMark registry.Mark, trace model.TraceKey, encodedShape []byte) registry.Mark {
	if registry.HasNovelty(m.state, trace.Start) && m.hasLimitedService(trace.Start, encodedShape) {
		return registry.Partial
	}
	return claimMark
}

func (m *marker) mayBePartial(trace model.TraceKey, encodedShape []byte) bool {
	if m.state.MayBePartial(trace.Start) {
		return true
	}
	return len(m.state.ListRejectedServices(trace.Start)) > 0 &&
		(!m.intact[trace] || encodedShape != nil && m.hasLimitedService(trace.Start, encodedShape))
}

// hasLimitedService reports whether encodedShape has a service whose limit has rejected spans near start.
func (m *marker) hasLimitedService(start model.Time, encodedShape []byte) bool {
	limits := m.state.ListRejectedServices(start)
	if len(limits) == 0 {
		return false
	}
	flow, err := m.shapes.Decode(encodedShape)
	return err != nil || flow.MayHaveService(func(service string) bool {
		return slices.ContainsFunc(limits, func(limit string) bool { return quota.IsNamedBy(service, limit) })
	})
}

// markLimitedSubsets sets MayBePartial in those of verdicts whose match has a limited service. An exporter whose
// requests are refused drops spans that no node ever sees. The three slices have equal lengths.
func (w *worker) markLimitedSubsets(
	ctx context.Context, verdicts []registry.Verdict, candidates []subset.Candidate, matches []subset.Match,
) error {
	var newestStart model.Time
	for index := range candidates {
		newestStart = max(newestStart, candidates[index].Start)
	}
	state, err := w.waitForFinalPeriods(ctx, newestStart)
	if err != nil {
		return err
	}
	subsets := map[registry.RecordKey][]int{}
	for index, match := range matches {
		if match.IsFound() && len(state.ListRejectedServices(candidates[index].Start)) > 0 {
			container := registry.RecordKey{Bucket: match.End.Add(-w.settings.Bucket), Fingerprint: match.Fingerprint}
			subsets[container] = append(subsets[container], index)
		}
	}
	m := &marker{state: state}
	for keys := range slices.Chunk(slices.SortedFunc(maps.Keys(subsets), registry.RecordKey.Compare), containerBatchSize) {
		records, err := w.config.Shards.GetRecords(ctx, keys, registry.WithoutCounts)
		if err != nil {
			return err
		}
		for position, record := range records {
			for _, index := range subsets[keys[position]] {
				// A record that has just expired may have had the service.
				verdicts[index].MayBePartial = record == nil || m.hasLimitedService(candidates[index].Start, record.Shape)
			}
		}
	}
	return nil
}
