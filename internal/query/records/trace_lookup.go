package records

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query"
	"flowdedup/internal/query/api"
	"flowdedup/internal/query/recovery"
	"flowdedup/internal/store/registry"
)

// Trace is one window of a trace ID.
type Trace struct {
	State api.TraceState
	// Member.Record is, as in the export, the record of a stored trace, or else the group that it joined first. For a
	// recoverable trace it is the record of its flow, and for an open one it is zero.
	Member registry.Member
	// ReadTo is the time before which the spans of an open trace have arrived.
	ReadTo model.Time
	Spans  stored.Trace
}

// ReadTrace returns the earliest window of id that opened in the first of startRanges that has one. If recovers is
// true, a range without a stored window may have an open or a recoverable one. Windows are separate traces, so they are
// never merged.
func (r *Reader) ReadTrace(
	ctx context.Context, id model.TraceID, recovers bool, startRanges ...model.TimeRange,
) (*Trace, error) {
	memberships, err := r.FindTrace(ctx, id)
	if err != nil {
		return nil, err
	}
	return r.readFirstWindow(ctx, id, memberships, recovers, startRanges)
}

// readNearestWindow is ReadTrace for the window that is nearest to hint.
func (r *Reader) readNearestWindow(
	ctx context.Context, id model.TraceID, recovers bool, hint model.Time,
) (*Trace, error) {
	memberships, err := r.FindTrace(ctx, id)
	if err != nil {
		return nil, err
	}
	var storedStarts []model.Time
	for _, membership := range memberships {
		storedStarts = append(storedStarts, membership.Member.Trace.Start)
	}
	start, err := recovery.FindNearestStart(ctx, &r.Request, id, hint, storedStarts, recovers)
	if err != nil {
		return nil, err
	}
	var startRanges []model.TimeRange
	if start != 0 { // The second range is for a window that is released before it is read.
		startRanges = []model.TimeRange{{From: start, To: start + 1}, {To: query.MaxTime}}
	}
	return r.readFirstWindow(ctx, id, memberships, recovers, startRanges)
}

func (r *Reader) readFirstWindow(
	ctx context.Context, id model.TraceID, memberships []registry.Membership, recovers bool,
	startRanges []model.TimeRange,
) (*Trace, error) {
	slices.SortStableFunc(memberships, CompareMemberships)
	for _, starts := range startRanges {
		for _, membership := range memberships {
			if starts.Contains(membership.Member.Trace.Start) {
				spans, err := openStoredTrace(ctx, &r.Request, membership.Member)
				return &Trace{State: api.StoredTrace, Member: membership.Member, Spans: spans}, err
			}
		}
		if !recovers {
			continue
		}
		if trace, err := recoverTrace(ctx, &r.Request, id, starts); trace != nil || err != nil {
			return trace, err
		}
	}
	if !recovers {
		return nil, query.NewError(http.StatusNotFound,
			"trace %s is not stored; recover=true also reads a recent repeat, and `flowdedup explain` says why", id)
	}
	if err := r.State.RequireFormat(model.FormatVersion6, "recovering it"); err != nil {
		return nil, query.NewError(http.StatusNotFound, "trace %s is not stored, and %v", id, err)
	}
	return nil, newUnrecoverableError(&r.Request, id)
}

func newUnrecoverableError(r *query.Request, id model.TraceID) error {
	return query.NewError(http.StatusNotFound,
		"trace %s is not stored and not recoverable%s; `flowdedup explain` says why", id, recovery.DescribeArchive(r.State))
}

// recoverTrace returns nil if no recoverable window of id opened in starts.
func recoverTrace(ctx context.Context, r *query.Request, id model.TraceID, starts model.TimeRange) (*Trace, error) {
	window, err := recovery.ReadWindow(ctx, r, id, starts)
	if window == nil || err != nil {
		return nil, err
	}
	trace := &Trace{State: api.OpenTrace, ReadTo: window.ReadTo, Spans: window.Spans}
	trace.Member.Trace = model.TraceKey{ID: id, Start: window.Start}
	if window.ReadTo == 0 {
		bucket := r.State.Settings.GetBucket(window.Start).From
		trace.State = api.RecoverableTrace
		trace.Member.Record = registry.RecordKey{Bucket: bucket, Fingerprint: window.Fingerprint}
	}
	return trace, nil
}

// CompareMemberships orders by window. Within one, the trace's own record is first, and then the group that it joined
// first.
func CompareMemberships(left, right registry.Membership) int {
	getRank := func(membership registry.Membership) model.Time {
		if membership.IsRepresentative {
			return 0
		}
		return membership.StoredAt
	}
	return cmp.Or(cmp.Compare(left.Member.Trace.Start, right.Member.Trace.Start),
		cmp.Compare(getRank(left), getRank(right)))
}

// openStoredTrace returns the spans of member, and retains the memory for converting them.
func openStoredTrace(ctx context.Context, r *query.Request, member registry.Member) (stored.Trace, error) {
	if err := r.RetainMemory(ctx, query.TracePageMemory); err != nil {
		return stored.Trace{}, err
	}
	r.RecordProgress()
	trace, err := r.Registry.GetTrace(ctx, member)
	if trace.ReadAt == nil {
		// Most traces are small, and the client may be slow.
		r.FreeMemory(max(query.TracePageMemory-jsonExpansion*len(trace.Data)-query.MinReservationSize, 0))
		r.TrimMemory()
	}
	return trace, err
}
