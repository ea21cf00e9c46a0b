package assembly

import (
	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// ErrReleased marks a lookup whose range starts before State.Cursor less the window and the
// lookback. Only a caller with an outdated cursor gets it.
var ErrReleased = checkpoint.ErrReleased

// Window describes one closed window of a trace ID.
type Window struct {
	Start       model.Time
	Fingerprint model.Fingerprint
	IsComplete  bool
	// MayHaveLateSpans is set only by a search of the archive for many IDs.
	MayHaveLateSpans bool
	// HasExternalParent and DurationBand are those of fingerprint.Shape.
	HasExternalParent bool
	DurationBand      int
	// SpanCount counts copies of a span once.
	SpanCount int
	// Positions lists the requests that hold the in-window spans, in arrival order.
	Positions []model.Position
	// LinkTargets lists the distinct targets of the in-window spans' links, in ascending order.
	LinkTargets []model.TraceID
}

// Continuation locates a link in a partition's time-ordered list.
type Continuation = checkpoint.Continuation

type record = checkpoint.Record

// LinkQuery selects the links to Target, starting at Next.
type LinkQuery struct {
	_      struct{} `cbor:",toarray"`
	Target model.TraceID
	Next   Continuation
}

// IncomingLink is a link in a span of Source that arrived at Arrival. The span may be late.
type IncomingLink struct {
	Source  model.TraceID
	Arrival model.Time
}

// LinkPage is a part of a target's incoming links, in arrival order. A link may be repeated.
type LinkPage struct {
	Links []IncomingLink
	// Next is nil on the last page. Another page may be short or empty.
	Next *Continuation
}

// TraceState is what the owner of a trace ID knows about it.
type TraceState struct {
	// Known is the range of window starts that Windows covers. Known.To is the owner's progress.
	Known model.TimeRange
	// Windows is in ascending order of start.
	Windows []WindowState
}

// WindowState describes an open or closed window.
type WindowState struct {
	Start  model.Time
	IsOpen bool
	// LastArrival is at least one window after Start if and only if the trace has late spans.
	LastArrival model.Time
	// SpanCount includes copies while the window is open.
	SpanCount int
	// Fingerprint and IsComplete are zero while the window is open.
	Fingerprint model.Fingerprint
	IsComplete  bool
}

// targetQuery selects the targets of a partition's outgoing links, starting at Next.
type targetQuery struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	Next      Continuation
}

// targetPage is the selected part of one answer to a targetQuery.
type targetPage struct {
	targets []model.TraceID
	// next is nil on the last page.
	next *Continuation
}

// lookupRequest is a batch of queries for one node.
type lookupRequest[Query any] struct {
	Range    model.TimeRange
	PageSize int
	Queries  []Query
}

type lookupMethod[Query any] = transport.Method[lookupRequest[Query], lookupResponse]

var (
	windowsMethod  = lookupMethod[model.TraceID]{Name: "assembly.Windows.v2", Lane: transport.BulkLane}
	incomingMethod = lookupMethod[LinkQuery]{Name: "assembly.IncomingLinks.v2", Lane: transport.BulkLane}
	targetsMethod  = lookupMethod[targetQuery]{Name: "assembly.LinkTargets.v2", Lane: transport.BulkLane}
	sampleMethod   = lookupMethod[targetQuery]{Name: "assembly.SampleLinks.v2", Lane: transport.BulkLane}
	explainMethod  = lookupMethod[model.TraceID]{Name: "assembly.Explain.v2", Lane: transport.BulkLane}
)
