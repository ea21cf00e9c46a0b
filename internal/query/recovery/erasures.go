package recovery

import (
	"context"

	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// filterLateSpans applies the erasures to spans, the late spans of id from the time firstArrival on. They are erased
// if they match, or if their window does.
func filterLateSpans(
	ctx context.Context, r *query.Request, id model.TraceID, firstArrival model.Time, spans stored.Trace,
) (stored.Trace, error) {
	erasures := r.GetErasures()
	if !erasures.MayMatchFilter(firstArrival) {
		return erasures.FilterTrace(firstArrival, spans), nil
	}
	isErased, err := r.Registry.HasErasedWindow(ctx, id)
	var window *Window
	for _, starts := range ListStartRanges(r, firstArrival) {
		starts.To = min(starts.To, firstArrival.Add(r.State.Settings.EpochLength))
		if err == nil && !isErased && window == nil {
			window, err = readUnerasedWindow(ctx, r, id, starts)
		}
	}
	if window != nil && err == nil {
		isErased, err = erasures.SelectsTrace(window.Start, window.Spans)
	}
	if isErased {
		spans.GetPartFilter = func() (func([]byte) []byte, error) { return erasure.RemoveContent, nil }
		return spans, err
	}
	return erasures.FilterTrace(firstArrival, spans), err
}
