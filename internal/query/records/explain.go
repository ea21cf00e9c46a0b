package records

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"flowdedup/internal/assembly"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/store/registry"
)

const maxExplainedRecordCount = 20

// windowEvidence is what assembly and the registry know of one window.
type windowEvidence struct {
	// assembled is the zero value once assembly has forgotten the window.
	assembled assembly.WindowState
	// groups lists the records that store the trace, its own first.
	groups []registry.RecordKey
	// kept has its memberships in kept records, which groups omits.
	kept []registry.Membership
	// isWaiting is true until the links of its time have been followed, and while a provisional group keeps the trace.
	isWaiting bool
	// isArchived is true if assembled comes from the archive.
	isArchived bool
}

// explainer is the state of a request for an explanation.
type explainer struct{ *Reader }

func (r *explainer) getExplanation(ctx context.Context) (any, error) {
	var id model.TraceID
	r.Parameters.ReadValue("trace_id", &id)
	startRanges := recovery.ListStartRanges(&r.Request, r.Parameters.GetTime("time", 0))
	if r.Parameters.Err != nil {
		return nil, r.Parameters.Err
	}
	state, err := r.fetchTraceState(ctx, id)
	if err != nil {
		return nil, err
	}
	summary, err := r.ReadSummary(ctx, model.TimeRange{})
	if err != nil {
		return nil, err
	}
	windows, err := r.collectEvidence(ctx, id, state, summary)
	var lacksArchive bool
	if err == nil {
		lacksArchive, err = r.addArchivedWindows(ctx, id, windows, startRanges, state.Known.From)
	}
	if err != nil {
		return nil, err
	}
	explanation := api.Explanation{
		TraceID: id, Status: api.TraceUnknown, Windows: []api.TraceWindow{},
		Summary: r.describeUnknownTrace(state.Known.From, summary),
	}
	for _, start := range slices.Sorted(maps.Keys(windows)) {
		window, err := r.explainWindow(ctx, model.TraceKey{ID: id, Start: start}, windows[start])
		if err == nil && window.Status == api.TracePending {
			if err = r.ConfirmRetained(ctx, start); errors.Is(err, registry.ErrExpired) {
				if len(explanation.Windows) == 0 {
					explanation.Summary = fmt.Sprintf("The trace opened at %s, in a bucket that is no longer retained.", start)
				}
				continue
			}
		}
		if err != nil {
			return nil, err
		}
		window.IsBucketSealed = summary.IsSealed(r.State.Settings.GetBucket(start))
		if lacksArchive {
			window.Summary += " The archive cannot be read, so the ID may have further windows."
		}
		explanation.Status, explanation.Summary = window.Status, window.Summary
		explanation.Windows = append(explanation.Windows, window)
	}
	return explanation, nil
}

// addArchivedWindows searches startRanges, up to end. It skips a range that cannot be read if a window in it is known.
func (r *explainer) addArchivedWindows(
	ctx context.Context, id model.TraceID, windows map[model.Time]windowEvidence, startRanges []model.TimeRange,
	end model.Time,
) (isSkipped bool, err error) {
	for index := 0; index < len(startRanges) && !isSkipped && err == nil; index++ {
		starts := startRanges[index]
		hasWindow := slices.ContainsFunc(slices.Collect(maps.Keys(windows)), starts.Contains)
		starts.To = min(starts.To, end)
		isSkipped, err = recovery.TryArchive(ctx, &r.Request, hasWindow, func(ctx context.Context) error {
			archived, err := recovery.ListArchivedWindows(ctx, &r.Request, id, starts)
			for _, window := range archived {
				if _, isKnown := windows[window.Start]; !isKnown {
					windows[window.Start] = windowEvidence{assembled: window, isArchived: true}
				}
			}
			return err
		})
	}
	return isSkipped, err
}

// describeUnknownTrace lists what can have become of a trace that has opened no window since knownFrom.
func (r *explainer) describeUnknownTrace(knownFrom model.Time, summary *StoreSummary) string {
	if r.State.Archive.IsEnabled() {
		return "The trace is neither stored nor archived" + recovery.DescribeArchive(r.State) + "."
	}
	facts := fmt.Sprintf("The trace is not stored, and opened no window since %s.", knownFrom)
	if summary.ExpiredBefore <= r.State.Settings.Origin {
		return facts + " Either it never arrived, or it was dropped as a repeat before then."
	}
	return fmt.Sprintf("%s It never arrived, was dropped as a repeat before then, or has expired with its bucket. "+
		"The oldest retained bucket starts at %s.", facts, r.GetRetainedRange(summary).From)
}

// fetchTraceState waits until the partition of id has every span that was acknowledged before the call. A node that
// has lost the partition without knowing it never gets that far.
func (r *Reader) fetchTraceState(ctx context.Context, id model.TraceID) (assembly.TraceState, error) {
	// This node's clock may have stopped, and that of the span's writer may be ahead of the majority's.
	r.Metadata.SynchronizeClock()
	requestTime := r.GetTime().Add(state.ClockTolerance)
	for assembledTo := model.Time(0); ; {
		state, err := r.Assembly.ExplainTrace(ctx, id)
		if err != nil || state.Known.To > requestTime {
			return state, err
		}
		if state.Known.To > assembledTo {
			assembledTo = state.Known.To
			r.RecordProgress()
		}
		if host.Sleep(ctx, r.State.Settings.EpochLength/8) != nil {
			return state, fmt.Errorf("the trace's partition is assembled only up to %s", state.Known.To)
		}
	}
}

// collectEvidence returns the windows of id by start. summary was read after state.
func (r *explainer) collectEvidence(
	ctx context.Context, id model.TraceID, state assembly.TraceState, summary *StoreSummary,
) (windows map[model.Time]windowEvidence, err error) {
	windows = map[model.Time]windowEvidence{}
	for _, window := range state.Windows {
		windows[window.Start] = windowEvidence{assembled: window, isWaiting: window.Start >= summary.finishedTo}
	}
	var memberships []registry.Membership
	err = r.RunUnqueuedRead(ctx, func() (err error) {
		memberships, err = r.Registry.ListMemberships(ctx, id)
		return err
	})
	for _, membership := range memberships {
		evidence := windows[membership.Member.Trace.Start]
		position := len(evidence.groups)
		if membership.IsRepresentative {
			position = 0
		}
		switch record := membership.Member.Record; {
		case record.IsProvisional():
			evidence.isWaiting = true
		case record.IsKept(r.State.Settings):
			evidence.kept = append(evidence.kept, membership)
		default:
			evidence.groups = slices.Insert(evidence.groups, position, record)
		}
		windows[membership.Member.Trace.Start] = evidence
	}
	return windows, err
}

func (r *explainer) explainWindow(
	ctx context.Context, trace model.TraceKey, evidence windowEvidence,
) (api.TraceWindow, error) {
	settings := r.State.Settings
	window := api.TraceWindow{
		WindowStart: trace.Start.UTC(), WindowEnd: trace.Start.Add(settings.Window).UTC(),
		Fingerprint:        evidence.assembled.Fingerprint,
		HasLateSpans:       evidence.assembled.LastArrival >= trace.Start.Add(settings.Window),
		IsArchived:         evidence.isArchived,
		MayHaveMoreRecords: len(evidence.groups) >= maxExplainedRecordCount,
	}
	keys := query.TakePrefix(evidence.groups, maxExplainedRecordCount)
	// The late mark of a stored trace is written before assembly forgets the trace.
	if !window.HasLateSpans && evidence.assembled.Start == 0 && len(keys)+len(evidence.kept) > 0 {
		var err error
		window.HasLateSpans, err = r.Registry.HasLateMark(ctx, trace)
		if err != nil {
			return window, err
		}
	}
	kept, err := r.findKeptRecord(ctx, evidence.kept, registry.WithoutCounts)
	if err != nil {
		return window, err
	}
	if len(keys) == 0 && kept == nil && !evidence.assembled.IsOpen && !evidence.isWaiting {
		own := []registry.RecordKey{{Bucket: settings.GetBucket(trace.Start).From, Fingerprint: window.Fingerprint}}
		if records, err := r.Registry.GetRecords(ctx, own, registry.HeaderOnly); err != nil {
			return window, err
		} else if records[0] != nil {
			keys = own
		}
	}
	window.Records, err = r.DescribeKeys(ctx, keys)
	describeOutcome(&window, trace, evidence, kept)
	return window, err
}

// describeOutcome sets the status and the summary of window, which has its records. kept may be nil.
func describeOutcome(window *api.TraceWindow, trace model.TraceKey, evidence windowEvidence, kept *registry.Record) {
	switch records := window.Records; {
	case len(records) > 0 && records[0].TraceID == trace.ID && records[0].WindowStart.Equal(window.WindowStart):
		window.Status, window.Fingerprint = api.TraceRepresentative, records[0].Fingerprint
		window.Summary = fmt.Sprintf("The trace is stored as the representative of flow %s in bucket %s.",
			window.Fingerprint, api.FormatTime(records[0].Bucket))
	case kept != nil && kept.Representative == trace:
		window.Status, window.Summary = api.TraceKept, "The trace is stored, because a pin or a keep rule has kept it."
	case len(records) == 0 && kept != nil:
		window.Status = api.TraceLinked
		window.Summary = fmt.Sprintf("The trace is stored as a linked trace of the kept trace %s.", kept.Representative.ID)
	case len(records) == 0 && evidence.assembled.IsOpen:
		window.Status = api.TraceOpen
		window.Summary = fmt.Sprintf("The trace is open until %s.", api.FormatTime(window.WindowEnd))
	case len(records) == 0 && evidence.isArchived:
		window.Status = api.TraceArchived
		window.Summary = fmt.Sprintf("The trace is not stored, and its flow %s has no record in that bucket.",
			window.Fingerprint)
	case len(records) == 0 && evidence.isWaiting:
		window.Status = api.TracePending
		window.Summary = "The trace is closed. Its flow or its links are not decided yet."
	case len(records) == 0:
		window.Status = api.TracePending
		window.Summary = fmt.Sprintf("The trace is closed. Its flow %s has no stored representative yet.", window.Fingerprint)
	case len(evidence.groups) > 0:
		window.Status = api.TraceLinked
		window.Summary = fmt.Sprintf("The trace is stored as a linked trace of representative %s.", records[0].TraceID)
	default:
		window.Status = api.TraceRepeat
		window.Summary = fmt.Sprintf("The trace was dropped as a repeat of flow %s, whose representative is trace %s.",
			window.Fingerprint, records[0].TraceID)
	}
	if window.IsArchived {
		window.Summary += " Its spans are in the archive."
	}
	if window.HasLateSpans {
		window.Summary += " Some of its spans arrived after the window."
	}
}
