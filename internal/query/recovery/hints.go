package recovery

import (
	"cmp"
	"context"
	"slices"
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

// nearestWindow finds the window with the least distance from hint. Of two, it is the earlier.
type nearestWindow struct {
	settings *model.Settings
	hint     model.Time
	// start is zero until addWindow is called.
	start model.Time
}

func (n *nearestWindow) getDistance(start model.Time) model.Time {
	return max(start-n.hint, n.hint-start.Add(n.settings.Window), 0)
}

func (n *nearestWindow) addWindow(start model.Time) {
	order := cmp.Or(cmp.Compare(n.getDistance(start), n.getDistance(n.start)), cmp.Compare(start, n.start))
	if n.start == 0 || order < 0 {
		n.start = start
	}
}

// narrowRange returns the part of starts in which another window can be as near. Two windows of an ID open at least a
// window and a lookback apart, so the result is empty for a hint that is close to n.start.
func (n *nearestWindow) narrowRange(starts model.TimeRange) model.TimeRange {
	if n.start == 0 {
		return starts
	}
	distance, gap := n.getDistance(n.start), n.settings.Window+n.settings.Lookback
	from, to := (n.hint - distance).Add(-n.settings.Window), n.hint+distance+1
	if n.start <= n.hint {
		from = n.start.Add(gap)
	} else {
		to = n.start.Add(-gap) + 1
	}
	return model.TimeRange{From: max(starts.From, from), To: min(starts.To, to)}
}

// FindNearestStart returns the start of the window of id that is nearest to hint, or zero if it has none. It considers
// storedStarts and, if recovers is true, the recent and the archived windows. It does without an unreadable archive if
// another window is within hintMargin, so the answer must name its window.
func FindNearestStart(
	ctx context.Context, r *query.Request, id model.TraceID, hint model.Time, storedStarts []model.Time, recovers bool,
) (model.Time, error) {
	nearest := nearestWindow{settings: &r.State.Settings, hint: hint}
	for _, start := range storedStarts {
		nearest.addWindow(start)
	}
	if !recovers {
		return nearest.start, nil
	}
	recent, err := locateRecentWindows(ctx, r, id, nearest.narrowRange(model.TimeRange{To: query.MaxTime}))
	for _, window := range recent.Windows {
		nearest.addWindow(window.Start)
	}
	for _, starts := range ListStartRanges(r, hint) {
		if err != nil {
			return 0, err
		}
		var archived []assembly.Window
		searched := nearest.narrowRange(model.TimeRange{From: starts.From, To: min(starts.To, recent.Known.From)})
		isOptional := nearest.start != 0 && ListStartRanges(r, hint)[0].Contains(nearest.start)
		_, err = TryArchive(ctx, r, isOptional, func(ctx context.Context) (err error) {
			archived, _, err = searchArchive(ctx, r, id, searched)
			return err
		})
		for _, window := range archived {
			nearest.addWindow(window.Start)
		}
		if starts.Contains(nearest.start) && nearest.start != 0 {
			break
		}
	}
	return nearest.start, err
}

// FindLateArrivals returns a range with the late spans of the archived trace that is nearest to hint. Without
// such a trace, the range has all arrivals.
func FindLateArrivals(
	ctx context.Context, r *query.Request, id model.TraceID, hint model.Time,
) (model.TimeRange, error) {
	start, err := FindNearestStart(ctx, r, id, hint, nil, true)
	if err != nil || !ListStartRanges(r, hint)[0].Contains(start) || start >= r.State.GetLookbackStart() {
		return model.TimeRange{To: query.MaxTime}, err
	}
	window := model.TraceKey{ID: id, Start: start}
	_, arrivals, err := locateWindowLateSpans(ctx, r, window, hint.Add(hintMargin), query.MaxTime)
	return arrivals, err
}

// locateWindowLateSpans returns the late spans of window that arrived before maxTo, and a range that has them and ends
// no earlier than minTo. A late span follows the window's previous span by less than a window and a lookback, so a
// longer pause bounds them.
func locateWindowLateSpans(
	ctx context.Context, r *query.Request, window model.TraceKey, minTo, maxTo model.Time,
) (assembly.LateSpans, model.TimeRange, error) {
	settings := &r.State.Settings
	maxPause := settings.Window + settings.Lookback + settings.EpochLength
	for length := 2 * maxPause; ; length *= 4 {
		arrivals := model.TimeRange{From: window.Start.Add(settings.Window)}
		// A long trace can have late spans in an archive whose start has passed the window.
		from := max(arrivals.From, getRecoverableFrom(r.State))
		arrivals.To = min(max(from.Add(length), minTo), maxTo)
		late, _, err := locateLateSpans(ctx, r, window.ID, arrivals, MaxLag)
		late = selectWindowRecords(late, window.Start)
		late = slices.DeleteFunc(late, func(record assembly.LateRecord) bool { return record.Window != window })
		if err != nil || arrivals.To == maxTo || len(late) == 0 || late[len(late)-1].Arrival < arrivals.To.Add(-maxPause) {
			return late, arrivals, err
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
		if len(late) > 0 {
			state.LastArrival = arrivals.From
		}
		states = append(states, state)
	}
	return states, err
}
