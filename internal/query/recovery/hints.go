package recovery

import (
	"context"
	"time"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
)

// hintMargin covers a usual difference between the time of a log line and the arrival of its trace.
const hintMargin = 10 * time.Minute

// ListStartRanges returns the ranges of window starts in which to look for a trace, in order. hint may be zero.
func ListStartRanges(r *query.Request, hint model.Time) []model.TimeRange {
	all := model.TimeRange{To: query.MaxTime}
	if hint == 0 {
		return []model.TimeRange{all}
	}
	return []model.TimeRange{{From: hint.Add(-r.State.Settings.Window - hintMargin), To: hint.Add(hintMargin)}, all}
}

// FindLateArrivals returns a range with the late spans of the archived trace that opened at about hint. A late span
// follows the trace's previous span by less than a window and a lookback, so a longer pause bounds them. Without such
// a trace, the range has all arrivals.
func FindLateArrivals(
	ctx context.Context, r *query.Request, id model.TraceID, hint model.Time,
) (model.TimeRange, error) {
	located, err := locateWindows(ctx, r, id, ListStartRanges(r, hint)[0])
	if err != nil || len(located.Windows) == 0 || located.Windows[0].Start >= r.State.GetLookbackStart() {
		return model.TimeRange{To: query.MaxTime}, err
	}
	settings, start := &r.State.Settings, located.Windows[0].Start
	maxPause := settings.Window + settings.Lookback + settings.EpochLength
	for margin := hintMargin + settings.Window + maxPause; ; margin *= 4 {
		arrivals := model.TimeRange{From: start, To: max(start, hint).Add(margin)}
		late, _, err := locateLateSpans(ctx, r, id, arrivals, MaxLag)
		if count := len(late.Positions); err != nil || count == 0 ||
			settings.GetEpochStart(late.Positions[count-1].Epoch) < arrivals.To.Add(-maxPause) {
			return arrivals, err
		}
	}
}

// ListArchivedWindows returns the windows of id that opened in starts, which ends before the lookback. LastArrival only
// tells whether a window has late spans.
func ListArchivedWindows(
	ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange,
) (states []assembly.WindowState, _ error) {
	settings := &r.State.Settings
	windows, _, err := searchArchive(ctx, r, id, starts)
	for _, window := range windows {
		state := assembly.WindowState{
			Start: window.Start, LastArrival: window.Start, SpanCount: window.SpanCount,
			Fingerprint: window.Fingerprint, IsComplete: window.IsComplete,
		}
		// The first late span is in this range, and those of the next window are not.
		arrivals := model.TimeRange{From: window.Start.Add(settings.Window)}
		arrivals.To = arrivals.From.Add(settings.Window + settings.Lookback)
		late, _, err := locateLateSpans(ctx, r, id, arrivals, MaxLag)
		if err != nil {
			return nil, err
		}
		if len(late.Positions) > 0 {
			state.LastArrival = arrivals.From
		}
		states = append(states, state)
	}
	return states, err
}
