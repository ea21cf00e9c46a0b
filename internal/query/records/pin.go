package records

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"flowdedup/internal/assembly"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/store/registry"
)

const (
	// storeTimeout is the time for which a pin waits until a closed trace is stored.
	storeTimeout      = 5 * time.Second
	storePollInterval = 50 * time.Millisecond
)

// pinner is the state of a request for a pin.
type pinner struct{ *Reader }

// pinTrace responds once the pin and the late spans that were acknowledged before the request are durable.
func (r *pinner) pinTrace(ctx context.Context) (any, error) {
	var id model.TraceID
	r.Parameters.ReadValue("trace_id", &id)
	starts := model.TimeRange{From: r.Parameters.GetTime("window_start", 0), To: query.MaxTime}
	if starts.From != 0 {
		starts.To = starts.From + 1
	}
	if err := r.State.RequireFormat(model.FormatVersion6, "pinning a trace"); err != nil {
		r.Parameters.RejectRequest("%v", err)
	}
	if r.Parameters.Err != nil {
		return nil, r.Parameters.Err
	}
	trace, current, err := r.pinCurrentWindow(ctx, id, starts)
	if err != nil {
		return nil, err
	}
	result := api.Pin{TraceID: id, WindowStart: trace.Start.UTC(), State: api.OpenTrace}
	arrivals := model.TimeRange{From: trace.Start.Add(r.State.Settings.Window), To: current.Known.To}
	if arrivals.From > arrivals.To {
		return result, nil
	}
	for _, window := range current.Windows {
		if window.Start > trace.Start {
			arrivals.To = min(arrivals.To, window.Start)
		}
	}
	result.LateSpanCount, err = r.pinLateSpans(ctx, trace, arrivals)
	if err != nil {
		return nil, fmt.Errorf("trace %s is pinned, but not all its late spans: %w", id, err)
	}
	result.State, err = r.waitUntilStored(ctx, trace)
	return result, err
}

// pinCurrentWindow returns the pinned window, and a state that has every span from before the request. Waiting for that
// state takes seconds, in which a window could be released, so the first attempt precedes it.
func (r *pinner) pinCurrentWindow(
	ctx context.Context, id model.TraceID, starts model.TimeRange,
) (trace model.TraceKey, current assembly.TraceState, err error) {
	memberships, err := r.FindTrace(ctx, id)
	if err == nil {
		current, err = r.Assembly.ExplainTrace(ctx, id)
	}
	if err == nil {
		trace, err = r.pinRecoverableWindow(ctx, id, starts, current, memberships)
	}
	if err == nil {
		current, err = r.fetchTraceState(ctx, id)
	}
	if err == nil && trace.Start == 0 {
		trace, err = r.pinRecoverableWindow(ctx, id, starts, current, memberships)
	}
	for index := 0; index < len(memberships) && err == nil && trace.Start == 0; index++ {
		if stored := memberships[index].Member.Trace; starts.Contains(stored.Start) {
			trace, err = r.pinStoredWindow(ctx, stored, memberships)
		}
	}
	if err == nil && trace.Start == 0 {
		starts.To = min(starts.To, current.Known.From)
		err = r.describeUnpinnedTrace(ctx, id, starts)
	}
	return trace, current, err
}

func (r *pinner) describeUnpinnedTrace(ctx context.Context, id model.TraceID, starts model.TimeRange) error {
	archived, err := recovery.ListArchivedWindows(ctx, &r.Request, id, starts)
	switch {
	case err != nil:
		return err
	case len(archived) > 0:
		return query.NewError(http.StatusBadRequest, "trace %s is only in the archive, and a pin requires a trace "+
			"within the lookback; `flowdedup trace --json` saves it to a file", id)
	}
	return newUnrecoverableError(&r.Request, id)
}

// pinRecoverableWindow returns the zero key if no window of known that opened in starts can be pinned.
func (r *pinner) pinRecoverableWindow(
	ctx context.Context, id model.TraceID, starts model.TimeRange, known assembly.TraceState,
	memberships []registry.Membership,
) (pinned model.TraceKey, err error) {
	for index := 0; index < len(known.Windows) && err == nil && pinned.Start == 0; index++ {
		if trace := (model.TraceKey{ID: id, Start: known.Windows[index].Start}); starts.Contains(trace.Start) {
			source := registry.FromLogs
			if hasOwnRecord(memberships, trace) {
				source = registry.FromOwnRecord
			}
			pinned, err = r.pinWindow(ctx, trace, source)
		}
	}
	return pinned, err
}

// hasOwnRecord is false for a linked trace, whose group may be truncated or expire earlier.
func hasOwnRecord(memberships []registry.Membership, trace model.TraceKey) bool {
	return slices.ContainsFunc(memberships, func(m registry.Membership) bool {
		return m.Member.Trace == trace && (m.IsRepresentative || m.IsKept)
	})
}

// pinStoredWindow is pinWindow for a trace of memberships that the logs have released.
func (r *pinner) pinStoredWindow(
	ctx context.Context, trace model.TraceKey, memberships []registry.Membership,
) (model.TraceKey, error) {
	if hasOwnRecord(memberships, trace) || trace.Start < r.State.GetExpiryHorizon() {
		return r.pinWindow(ctx, trace, registry.FromOwnRecord)
	}
	if err := r.State.RequireFormat(model.FormatVersion7, "pinning a linked trace after the lookback"); err != nil {
		return model.TraceKey{}, query.NewError(http.StatusBadRequest, "%v", err)
	}
	for _, erasure := range r.State.Erasures.ListErasures() {
		// The erasure could select the trace after it has been copied to a pack that it does not examine.
		if erasure.IsSearching() && trace.Start < erasure.Time {
			return model.TraceKey{}, query.NewError(http.StatusServiceUnavailable,
				"trace %s cannot be copied from its group while erasure %d selects its traces: try again later",
				trace.ID, erasure.Number)
		}
	}
	return r.pinWindow(ctx, trace, registry.FromGroup)
}

// pinWindow returns trace, or the zero key if it cannot be pinned.
func (r *pinner) pinWindow(
	ctx context.Context, trace model.TraceKey, source registry.PinSource,
) (model.TraceKey, error) {
	if trace.Start < r.State.GetExpiryHorizon() {
		return model.TraceKey{}, nil
	}
	isPinned, err := r.Registry.PinTrace(ctx, trace, source)
	r.RecordProgress()
	if !isPinned {
		return model.TraceKey{}, err
	}
	return trace, nil
}

// pinLateSpans returns the number of the recoverable spans of trace that arrived in arrivals, which it stores.
func (r *pinner) pinLateSpans(ctx context.Context, trace model.TraceKey, arrivals model.TimeRange) (int, error) {
	traces, covered, err := recovery.ReadLateSpans(ctx, &r.Request, trace.ID, trace.Start, arrivals, 0)
	spanCount := 0
	pinPart := func(part []byte) error {
		if len(part) > registry.MaxLatePartSize {
			return query.NewError(http.StatusBadRequest,
				"a late span has %d bytes with its resource, but the limit is %d", len(part), registry.MaxLatePartSize)
		}
		defer r.RecordProgress()
		var counter stored.Merger
		if _, err := counter.MergeFragments([][]byte{part}); err != nil {
			return err
		}
		spanCount += counter.SpanCount
		return r.Registry.PinLateSpans(ctx, registry.LatePart{Trace: trace, Arrivals: covered, Data: part})
	}
	for index := 0; index < len(traces) && err == nil; index++ {
		err = traces[index].VisitParts(MaxPartSize, pinPart)
	}
	return spanCount, err
}

func (r *pinner) waitUntilStored(ctx context.Context, trace model.TraceKey) (api.TraceState, error) {
	for deadline := time.Now().Add(storeTimeout); time.Now().Before(deadline); {
		memberships, err := r.FindTrace(ctx, trace.ID)
		if err != nil || hasOwnRecord(memberships, trace) {
			return api.StoredTrace, err
		}
		if err := host.Sleep(ctx, storePollInterval); err != nil {
			return "", err
		}
	}
	return api.RecoverableTrace, nil
}

// writeLateSpans appends to the open array of output the pinned late spans of id that may have arrived in arrivals, and
// then the other spans of recovered.
func (r *Reader) writeLateSpans(
	ctx context.Context, output *query.ResponseStream, id model.TraceID, arrivals model.TimeRange,
	recovered []stored.Trace,
) error {
	var merger stored.Merger
	writeDistinct := func(part []byte) error {
		previousCount := merger.SpanCount
		distinct, err := merger.MergeFragments([][]byte{part})
		if err == nil {
			err = r.RetainMemory(ctx, (merger.SpanCount-previousCount)*query.EntryMemory)
		}
		r.RecordProgress()
		if err != nil || len(distinct) == 0 {
			return err
		}
		return writeResourceSpans(ctx, output, stored.Trace{Data: distinct})
	}
	var window model.TraceKey
	var filterPart func([]byte) []byte
	err := r.Registry.VisitLateParts(ctx, id, func(part registry.LatePart) (err error) {
		if !part.Arrivals.Overlaps(arrivals) {
			return nil
		}
		if part.Trace != window {
			window = part.Trace
			if filterPart, err = recovery.GetPinnedSpanFilter(ctx, &r.Request, window); err != nil {
				return err
			}
		}
		return writeDistinct(filterPart(part.Data))
	})
	if err == nil && merger.SpanCount == 0 && len(recovered) == 1 {
		return writeResourceSpans(ctx, output, recovered[0])
	}
	for index := 0; index < len(recovered) && err == nil; index++ {
		// The merger reads a part again during its next call.
		err = recovered[index].VisitParts(MaxPartSize, func(part []byte) error { return writeDistinct(bytes.Clone(part)) })
	}
	return err
}
