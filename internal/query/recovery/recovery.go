// Package recovery reads spans that no shard stores, from the stream logs: those of an open window, of a closed window
// within the lookback, and late spans. Older ones come from the archive, if there is one. It writes nothing.
//
// The owner of the trace's partition returns the positions of the requests that hold the spans. The holders of those
// requests extract the spans, and a loader merges them as the materializer would, and checks that none is missing.
//
// A closed window is final, so any owner that has it can answer. Every other answer depends on how far the owner has
// read, and is accepted only if that is at most MaxLag before the request.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"flowdedup/internal/assembly"
	"flowdedup/internal/otlp/erasure"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/stream"
)

// MaxLag is the age from which an acknowledged span is in every answer. Assembly is normally about half as far behind.
const MaxLag = 5 * time.Second

// Window is a recovered window of a trace ID.
type Window struct {
	Start model.Time
	// Fingerprint is zero while the window is open.
	Fingerprint model.Fingerprint
	// ReadTo is zero for a closed window. An open one has the spans that arrived before it.
	ReadTo model.Time
	Spans  stored.Trace
}

// locateWindows returns the windows of id that opened in starts: those within the lookback or, if there is none, the
// archived ones. So a recent trace never waits for the archive.
func locateWindows(
	ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange,
) (locations assembly.TraceLocations, err error) {
	locations, err = locateRecentWindows(ctx, r, id, starts)
	if err == nil && len(locations.Windows) == 0 {
		starts.To = min(starts.To, locations.Known.From)
		locations.Windows, _, err = searchArchive(ctx, r, id, starts)
	}
	return locations, err
}

// locateRecentWindows returns the windows of id that opened in starts and within the lookback. Only the archive can
// have those before Known.From.
func locateRecentWindows(
	ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange,
) (assembly.TraceLocations, error) {
	if !r.State.AllowsFormat(model.FormatVersion6) {
		return assembly.TraceLocations{}, nil
	}
	if starts.To <= max(starts.From, r.State.GetLookbackStart()) {
		return assembly.TraceLocations{Known: model.TimeRange{From: starts.To, To: starts.To}, ClosedTo: starts.To}, nil
	}
	requiredTo := r.GetTime().Add(-MaxLag)
	return pollLocations(ctx, r, id, starts, func(found assembly.TraceLocations) bool {
		if len(found.Windows) == 0 {
			return found.Known.To > min(requiredTo, starts.To)
		}
		return found.Windows[0].Start < found.ClosedTo || found.Known.To > requiredTo
	})
}

// ReadWindow returns the earliest window that locateWindows finds and that is not released, or nil if there is none.
func ReadWindow(ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange) (*Window, error) {
	window, err := readUnerasedWindow(ctx, r, id, starts)
	if window == nil || err != nil {
		return nil, err
	}
	isErased, err := MatchLateSpans(ctx, r, r.GetErasures(), model.TraceKey{ID: id, Start: window.Start})
	if isErased {
		window.Spans = erasure.EraseTrace(window.Spans)
	} else {
		window.Spans = r.GetErasures().FilterTrace(window.Start, window.Spans)
	}
	return window, err
}

func readUnerasedWindow(
	ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange,
) (*Window, error) {
	for {
		locations, err := locateWindows(ctx, r, id, starts)
		if err != nil || len(locations.Windows) == 0 {
			return nil, err
		}
		window, err := loadFirstWindow(ctx, r, id, locations)
		if !errors.Is(err, stream.ErrReleased) {
			return window, err
		}
		if err := refreshState(ctx, r); err != nil {
			return nil, err
		}
		starts.From = locations.Windows[0].Start + 1
	}
}

func loadFirstWindow(
	ctx context.Context, r *query.Request, id model.TraceID, locations assembly.TraceLocations,
) (_ *Window, err error) {
	located := locations.Windows[0]
	window := &Window{Start: located.Start, Fingerprint: located.Fingerprint}
	isOpen := located.Start >= locations.ClosedTo
	if isOpen {
		window.ReadTo = locations.Known.To
	}
	if err := r.RetainMemory(ctx, len(located.Positions)*positionMemory); err != nil {
		return nil, err
	}
	window.Spans, err = loadSpans(ctx, r, newSpanSource(r), spanSet{id, located.Positions, located.SpanCount, isOpen})
	return window, err
}

// refreshState follows a release during the read. The new r.State has its cause, such as a period that the archive has
// missed, which the answer must name.
func refreshState(ctx context.Context, r *query.Request) error {
	current, err := r.Metadata.FetchState(ctx)
	if err == nil {
		r.State = current
	}
	return err
}

// ReadLateSpans returns the late spans of id that arrived in the recoverable part of arrivals, in up to two traces, and
// that part. It includes all late spans of a window that is recoverable, except those of the last maxLag. Unless start
// is zero, it selects the window that opened then.
func ReadLateSpans(
	ctx context.Context, r *query.Request, id model.TraceID, start model.Time, arrivals model.TimeRange,
	maxLag time.Duration,
) (spans []stored.Trace, covered model.TimeRange, err error) {
	if err := r.State.RequireFormat(model.FormatVersion6, "reading late spans"); err != nil {
		return spans, covered, query.NewError(http.StatusBadRequest, "%v", err)
	}
	for {
		late, covered, err := locateLateSpans(ctx, r, id, arrivals, maxLag)
		if err == nil {
			spans, err = loadFilteredLateSpans(ctx, r, selectWindowRecords(late, start), &covered)
		}
		if !errors.Is(err, assembly.ErrReleased) {
			return spans, covered, err
		}
		if err := refreshState(ctx, r); err != nil {
			return spans, covered, err
		}
	}
}

// loadLateSpans requires records of one trace ID, and at least one.
func loadLateSpans(ctx context.Context, r *query.Request, late assembly.LateSpans) (stored.Trace, error) {
	positions, spanCount := late.ListPositions()
	return loadSpans(ctx, r, newSpanSource(r), spanSet{late[0].Window.ID, positions, spanCount, true})
}

// locateLateSpans asks the owner for the recent part of arrivals, and the archive for the rest. covered starts after
// the last period that the archive has missed, although late has the earlier spans too.
func locateLateSpans(
	ctx context.Context, r *query.Request, id model.TraceID, arrivals model.TimeRange, maxLag time.Duration,
) (late assembly.LateSpans, covered model.TimeRange, err error) {
	requiredTo := min(r.GetTime().Add(-maxLag), arrivals.To-1)
	// Unless the caller asks for earlier arrivals, a trace with a recent window can do without the archive.
	var starts model.TimeRange
	if arrivals.From == 0 && r.State.Archive.IsEnabled() {
		starts.To = arrivals.To
	}
	progress, err := pollLocations(ctx, r, id, starts, func(found assembly.TraceLocations) bool {
		return found.Known.To > requiredTo
	})
	if err != nil {
		return late, covered, err
	}
	// The logs begin a window earlier, so a release during the read rarely affects it.
	recent := model.TimeRange{From: max(arrivals.From, progress.Known.From.Add(r.State.Settings.Window),
		assembly.GetLatePositionsFrom(r.State))}
	recent.To = max(min(arrivals.To, progress.Known.To), recent.From)
	retainRecords := func(recordCount int) error {
		r.RecordProgress()
		return r.RetainMemory(ctx, recordCount*lateRecordMemory)
	}
	covered = recent
	if recent.From < recent.To {
		late, err = r.Assembly.LocateLateSpans(ctx, id, recent, retainRecords)
	}
	if err == nil {
		err = inferVersion6Windows(ctx, r, late)
	}
	older, isEmpty := selectArchived(r.State, model.TimeRange{From: arrivals.From, To: min(arrivals.To, recent.From)})
	if err != nil || isEmpty {
		return late, covered, err
	}
	var archived assembly.LateSpans
	isSkipped, err := TryArchive(ctx, r, len(progress.Windows) > 0, func(ctx context.Context) (err error) {
		_, archived, err = searchArchive(ctx, r, id, older)
		return err
	})
	if err != nil || isSkipped {
		return late, covered, err
	}
	covered = model.TimeRange{From: older.From, To: min(arrivals.To, recent.To)}
	for _, missed := range r.State.Archive.ListMissed(older) {
		covered.From = min(missed.To, covered.To)
	}
	return slices.Concat(archived, late), covered, retainRecords(len(archived))
}

// pollLocations locates the windows of id that opened in starts until the result satisfies isCurrent. A node that has
// lost the partition without knowing it makes no progress, so the request times out.
func pollLocations(
	ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange,
	isCurrent func(assembly.TraceLocations) bool,
) (assembly.TraceLocations, error) {
	for readTo := model.Time(0); ; {
		locations, err := r.Assembly.LocateTrace(ctx, id, starts)
		if err != nil {
			return locations, fmt.Errorf("locate trace %s: %w", id, err)
		}
		if locations.Known.To > readTo {
			readTo = locations.Known.To
			r.RecordProgress()
		}
		if isCurrent(locations) {
			return locations, nil
		}
		if host.Sleep(ctx, r.State.Settings.EpochLength/8) != nil {
			return locations, fmt.Errorf("the trace's partition is assembled only up to %s", locations.Known.To)
		}
	}
}

// limitedStreams counts each fetch as one of the node's concurrent lookups, so that recovery cannot occupy the holders,
// from which the shards fetch too.
type limitedStreams struct{ *query.Request }

func (s limitedStreams) FetchForClient(
	ctx context.Context, location stream.TraceLocation, maxSize int,
) (fetched stream.FetchedTrace, err error) {
	if s.Streams == nil {
		return fetched, query.NewError(http.StatusServiceUnavailable, "this node is still opening its logs")
	}
	err = s.RunUnqueuedRead(ctx, func() error {
		fetched, err = s.Streams.FetchForClient(ctx, location, maxSize)
		return err
	})
	s.Gate.YieldToRequests()
	return fetched, err
}
