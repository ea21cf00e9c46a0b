package materialize

import (
	"context"

	"flowdedup/internal/assembly"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// window is one closed window of a trace ID.
type window struct {
	id model.TraceID
	*assembly.Window
	// isOnlyKept is true if no flow's record needs the window, so that no service is charged for it.
	isOnlyKept bool
}

func (w window) getKey() model.TraceKey { return model.TraceKey{ID: w.id, Start: w.Start} }

// windowTable holds the windows of trace IDs in ascending order of start.
type windowTable map[model.TraceID][]assembly.Window

// findWindow returns the first of the windows of id that opened in starts. Its Window is nil if there is none.
func findWindow(id model.TraceID, windows []assembly.Window, starts model.TimeRange) window {
	for index := range windows {
		if starts.Contains(windows[index].Start) {
			return window{id: id, Window: &windows[index]}
		}
	}
	return window{id: id}
}

func (t windowTable) getWindow(trace model.TraceKey) window {
	return findWindow(trace.ID, t[trace.ID], model.TimeRange{From: trace.Start, To: trace.Start + 1})
}

// clampRange removes the released part of times, and reports whether anything remains. Tasks hold
// the release watermark, so it has an effect only after declare-lost has rolled a shard back.
func (w *worker) clampRange(times model.TimeRange) (model.TimeRange, bool) {
	times.From = max(times.From, w.config.Metadata.GetState().Cursor.Add(-w.settings.Lookback))
	return times, times.From < times.To
}

// lookupWindows returns the windows of ids, which may have duplicates, that opened in starts.
func (w *worker) lookupWindows(ctx context.Context, ids []model.TraceID, starts model.TimeRange) (windowTable, error) {
	starts, _ = w.clampRange(starts)
	return w.lookupRetainedWindows(ctx, ids, starts)
}

func (w *worker) lookupRetainedWindows(
	ctx context.Context, ids []model.TraceID, starts model.TimeRange,
) (windowTable, error) {
	if starts.From >= starts.To || len(ids) == 0 {
		return windowTable{}, nil
	}
	table, distinct := make(windowTable, len(ids)), make([]model.TraceID, 0, len(ids))
	for _, id := range ids {
		if _, isDuplicate := table[id]; !isDuplicate {
			table[id], distinct = nil, append(distinct, id)
		}
	}
	results, err := w.config.Index.LookupWindows(ctx, distinct, starts)
	for index, windows := range results {
		table[distinct[index]] = windows
	}
	return table, err
}

// lookupMembers returns a table with the windows of members, which is not empty.
func (w *worker) lookupMembers(ctx context.Context, members []registry.Member) (windowTable, error) {
	ids, starts := make([]model.TraceID, len(members)), model.TimeRange{From: members[0].Trace.Start}
	for index, member := range members {
		ids[index] = member.Trace.ID
		starts = model.TimeRange{From: min(starts.From, member.Trace.Start), To: max(starts.To, member.Trace.Start+1)}
	}
	// A pin can be for a window that closed a lookback ago.
	starts.From = max(starts.From, w.config.Metadata.GetState().GetLookbackStart())
	return w.lookupRetainedWindows(ctx, ids, starts)
}

func getNewestStart(windows []window) (start model.Time) {
	for _, w := range windows {
		start = max(start, w.Start)
	}
	return start
}
