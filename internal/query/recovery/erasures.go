package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/stream"
)

// An erasure selects a window together with its late spans, so a read of either must compare both with the filters.

// selection is the result of the erasures for one window.
type selection int

const (
	unselected selection = iota
	selected
	// undecided means that a filter applies to the window, whose spans are gone without having been compared with it.
	undecided
	// ambiguous is undecided for a window that is stored without content, as a link or a pin copies an erased one.
	ambiguous
)

// GetPinnedSpanFilter returns the function that applies the erasures to a pinned part of window. Its result is empty if
// the part has outlived the window, and could be anyone's. A pin that follows an erasure has already applied it.
func GetPinnedSpanFilter(ctx context.Context, r *query.Request, window model.TraceKey) (func([]byte) []byte, error) {
	switch result, err := selectWindow(ctx, r, window); result {
	case selected:
		return erasure.RemoveContent, err
	case undecided:
		return func([]byte) []byte { return nil }, err
	default:
		return func(part []byte) []byte { return part }, err
	}
}

// selectWindow compares the spans of window that can still be read with the erasures.
func selectWindow(ctx context.Context, r *query.Request, window model.TraceKey) (selection, error) {
	erasures := r.GetErasures()
	if erasures.SelectsWindow(window) {
		return selected, nil
	} else if !erasures.MayMatchFilter(window.Start) {
		return unselected, nil
	}
	var match registry.StoredMatch
	err := r.RunUnqueuedRead(ctx, func() (err error) {
		match, err = r.Registry.MatchStoredWindow(ctx, window, erasures)
		return err
	})
	isErased, isFound := match.IsErased, match.HasContent
	if err == nil && !isErased && !isFound {
		var recovered *Window
		recovered, err = readUnerasedWindow(ctx, r, window.ID, model.TimeRange{From: window.Start, To: window.Start + 1})
		if isFound = recovered != nil; isFound && err == nil {
			isErased, err = erasures.SelectsTrace(window.Start, recovered.Spans)
		}
	}
	if err == nil && !isErased {
		isErased, err = MatchLateSpans(ctx, r, erasures, window)
	}
	switch {
	case isErased:
		return selected, err
	case isFound:
		return unselected, err
	case match.IsStored:
		return ambiguous, err
	}
	return undecided, err
}

// waitForSearch returns what the searches of the erasures have recorded for the window of late.
func waitForSearch(ctx context.Context, r *query.Request, late assembly.LateRecord) (selection, error) {
	for !r.GetErasures().SelectsWindow(late.Window) {
		result, isPending := unselected, false
		for _, e := range r.State.Erasures.ListErasures() {
			switch {
			case e.Filter == "" || e.Time <= late.Window.Start:
			case e.Search == nil || late.Window.Start < e.Search.UncheckedBefore:
				result = undecided
			case e.Search.CheckedTo <= late.Arrival && e.Search.CheckedTo < e.Search.End:
				isPending = true
			}
		}
		if result == undecided || !isPending {
			return result, nil
		}
		if host.Sleep(ctx, r.State.Settings.EpochLength/4) != nil {
			return result, fmt.Errorf("an erasure has yet to check the late spans of %s", late.Arrival)
		}
		if err := refreshState(ctx, r); err != nil {
			return result, err
		}
	}
	return selected, nil
}

// loadFilteredLateSpans returns the spans of late, which is of one trace ID, without what the erasures select. It omits
// those of an undecided window, which could be anyone's, and lets covered start after them.
func loadFilteredLateSpans(
	ctx context.Context, r *query.Request, late assembly.LateSpans, covered *model.TimeRange,
) (traces []stored.Trace, err error) {
	var result selection
	records := map[selection]assembly.LateSpans{}
	for index, record := range late {
		if index == 0 || record.Window != late[index-1].Window {
			if result, err = selectWindow(ctx, r, record.Window); err == nil && result >= undecided {
				result, err = waitForSearch(ctx, r, record)
			}
			if err != nil {
				return nil, err
			}
		}
		if result == undecided {
			after := r.State.Settings.GetEpochStart(record.Position.Epoch + 1)
			covered.From = min(max(covered.From, after), covered.To)
		} else {
			records[result] = append(records[result], record)
		}
	}
	for _, result := range []selection{selected, unselected} {
		if len(records[result]) > 0 && err == nil {
			var trace stored.Trace
			if trace, err = loadLateSpans(ctx, r, records[result]); result == selected {
				trace = erasure.EraseTrace(trace)
			}
			traces = append(traces, trace)
		}
	}
	return traces, err
}

// MatchRecentWindow reports whether erasures select window by its own spans. It fails with stream.ErrReleased if the
// window has left the lookback.
func MatchRecentWindow(
	ctx context.Context, r *query.Request, erasures *erasure.Set, window model.TraceKey,
) (bool, error) {
	locations, err := locateRecentWindows(ctx, r, window.ID, model.TimeRange{From: window.Start, To: window.Start + 1})
	if err != nil {
		return false, err
	} else if len(locations.Windows) == 0 {
		return false, stream.ErrReleased
	}
	recovered, err := loadFirstWindow(ctx, r, window.ID, locations)
	if err != nil {
		return false, err
	}
	return erasures.SelectsTrace(window.Start, recovered.Spans)
}

// MatchLateSpans reports whether erasures select window by a pinned or a recoverable late span.
func MatchLateSpans(
	ctx context.Context, r *query.Request, erasures *erasure.Set, window model.TraceKey,
) (bool, error) {
	isMatch, err := MatchPinnedSpans(ctx, r, erasures, window)
	for !isMatch && err == nil && erasures.MayMatchFilter(window.Start.Add(r.State.Settings.Window)) {
		var late assembly.LateSpans
		if late, _, err = locateWindowLateSpans(ctx, r, window, 0, erasures.GetLatestFilterTime()); err == nil {
			isMatch, err = MatchLateRecords(ctx, r, erasures, late)
		}
		if !errors.Is(err, assembly.ErrReleased) {
			break
		}
		err = refreshState(ctx, r)
	}
	return isMatch, err
}

// MatchPinnedSpans is MatchLateSpans for the spans that were pinned before the erasures.
func MatchPinnedSpans(
	ctx context.Context, r *query.Request, erasures *erasure.Set, window model.TraceKey,
) (isMatch bool, _ error) {
	if !erasures.MayMatchFilter(window.Start.Add(r.State.Settings.Window)) {
		return false, nil
	}
	err := r.Registry.VisitLateParts(ctx, window.ID, func(part registry.LatePart) error {
		isMatch = isMatch || part.Trace == window && erasures.SelectsPart(part.Arrivals.To-1, part.Data)
		r.RecordProgress()
		return nil
	})
	return isMatch, err
}

// MatchLateRecords is MatchLateSpans for the spans of late, which is of one window.
func MatchLateRecords(
	ctx context.Context, r *query.Request, erasures *erasure.Set, late assembly.LateSpans,
) (isMatch bool, err error) {
	for len(late) > 0 && !isMatch && err == nil && erasures.MayMatchFilter(late[0].Arrival) {
		// The same filters apply to the first count records.
		count := slices.IndexFunc(late, func(record assembly.LateRecord) bool {
			return erasures.CountEarlierFilters(record.Arrival) != erasures.CountEarlierFilters(late[0].Arrival)
		})
		if count < 0 {
			count = len(late)
		}
		var spans stored.Trace
		if spans, err = loadLateSpans(ctx, r, late[:count]); err == nil {
			isMatch, err = erasures.SelectsTrace(late[0].Arrival, spans)
		}
		late = late[count:]
	}
	return isMatch, err
}
