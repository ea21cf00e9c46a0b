package api

import (
	"time"

	"flowdedup/internal/platform/model"
)

// FlowHistory is the response of GET /api/v1/flows/{fingerprint}.
type FlowHistory struct {
	Fingerprint model.Fingerprint `json:"fingerprint"`
	// FirstSeen and LastSeen are bucket starts. FirstSeen may precede the retained buckets.
	FirstSeen time.Time `json:"first_seen"`
	LastSeen  time.Time `json:"last_seen"`
	// FirstArrival is the WindowStart of the record of FirstSeen, or nil if that has expired.
	FirstArrival *time.Time `json:"first_arrival"`
	// SubsetOf is that of the flow's first record, until that expires.
	SubsetOf *model.Fingerprint `json:"subset_of,omitempty"`
	// BucketCount counts the buckets of the requested range that have the flow.
	BucketCount int `json:"bucket_count"`
	// Buckets has the newest of those, up to the limit, in ascending order.
	Buckets []Flow `json:"buckets"`
	// UnsealedBuckets has the starts of those whose counts can still grow.
	UnsealedBuckets []time.Time `json:"unsealed_buckets"`
	// SamplingProbability is below 1 if the tracestate of the last representative of Buckets has a sampling threshold.
	SamplingProbability float64 `json:"sampling_probability"`
}

// Changes is the response of GET /api/v1/changes. A flow is complete or has an external parent.
type Changes struct {
	From         time.Time `json:"from"`
	To           time.Time `json:"to"`
	BaselineFrom time.Time `json:"baseline_from"`
	BaselineTo   time.Time `json:"baseline_to"`
	// IsFinal is true if both ranges are sealed. Until then a vanished flow can still appear.
	IsFinal bool `json:"final"`
	// HasSealedBucket is true if the range has a sealed bucket. Without one, no flow counts as vanished.
	HasSealedBucket bool `json:"has_sealed_bucket"`
	NewCount        int  `json:"new_count"`
	VanishedCount   int  `json:"vanished_count"`
	// New lists flows of the range that the baseline lacks, and Vanished the reverse, up to the limit.
	New      []ChangedFlow `json:"new"`
	Vanished []ChangedFlow `json:"vanished"`
	// HasIdentityChanged is true if a setting of flow identity changes after the baseline and before the range's end.
	HasIdentityChanged bool `json:"identity_changed"`
	// MayHaveLostSpans is true if a bucket of either range has Bucket.MayHaveLostSpans.
	MayHaveLostSpans bool `json:"may_have_lost_spans"`
	// Causes groups the first 2,000 new flows and subsets, or fewer large ones. Failures are first, then more traces.
	Causes       []Cause       `json:"causes"`
	ShiftedCount int           `json:"shifted_count"`
	Shifted      []ShiftedFlow `json:"shifted"`
	SurgeCount   int           `json:"surge_count"`
	Surges       []SurgedFlow  `json:"surges"`
	// Subsets lists the flows that would be in New, but whose first record has Flow.SubsetOf.
	SubsetCount int          `json:"subset_count"`
	Subsets     []SubsetFlow `json:"subsets"`
	// UnjudgedCount counts those that would be in either list, but have no record with Flow.IsNew or Flow.SubsetOf yet.
	UnjudgedCount int `json:"unjudged_count"`
	// NewIncomplete lists the incomplete shapes with a label that neither the baseline nor an earlier shape of the range
	// has. OtherIncompleteCount counts the range's other incomplete shapes.
	NewIncompleteCount   int               `json:"new_incomplete_count"`
	NewIncomplete        []IncompleteShape `json:"new_incomplete"`
	OtherIncompleteCount int               `json:"other_incomplete_count"`
}

// ChangedFlow is a flow's newest record in the range that has it.
type ChangedFlow struct {
	Flow
	// BucketCount counts the buckets of that range that have the flow.
	BucketCount int `json:"bucket_count"`
	// FirstArrival is as in FlowHistory.
	FirstArrival *time.Time `json:"first_arrival"`
	// ServiceVersions has up to 20 versions from the representative. A vanished flow has none.
	ServiceVersions []ServiceVersion `json:"service_versions"`
}

// Difference is the response of GET /api/v1/flows/{fingerprint}/difference.
type Difference struct {
	Flow Flow `json:"flow"`
	// Nearest is the flow that Flow is compared with. It is nil if no known flow shares an operation.
	Nearest *Flow `json:"nearest"`
	// Spans is the union of both trees, depth first.
	Spans []SpanDifference `json:"spans"`
	// IsTruncated is true if a flow is so large that only its upper levels are compared.
	IsTruncated bool `json:"truncated"`
}

// SpanChange says how a span of a flow relates to the nearest flow.
type SpanChange string

// The values of SpanChange.
const (
	SpanUnchanged SpanChange = "unchanged"
	SpanAdded     SpanChange = "added"
	SpanRemoved   SpanChange = "removed"
	SpanChanged   SpanChange = "changed" // the same service and name with other tags
)

// SpanDifference is one span of either flow of a Difference.
type SpanDifference struct {
	Change  SpanChange `json:"change"`
	Depth   int        `json:"depth"`
	Service string     `json:"service"`
	Name    string     `json:"name"`
	// Tags has elements "key=value". PreviousTags has those of the nearest flow, for SpanChanged.
	Tags         []string `json:"tags"`
	PreviousTags []string `json:"previous_tags"`
	// These durations are of the two flows' representatives. Each is nil if its flow lacks the span or is very large.
	DurationSeconds         *float64 `json:"duration_seconds"`
	PreviousDurationSeconds *float64 `json:"previous_duration_seconds"`
}

// TraceState says from where a trace was read.
type TraceState string

// The values of TraceState.
const (
	OpenTrace        TraceState = "open"        // from the logs, with the spans that have arrived so far
	RecoverableTrace TraceState = "recoverable" // from the logs, whole
	StoredTrace      TraceState = "stored"
)

// TraceStateKey is the process tag with the TraceState of a trace on the Jaeger routes, unless it is stored.
const TraceStateKey = "flowdedup.trace_state"

// The headers of the responses of GET /api/v1/traces/{trace_id} and its route "late".
const (
	TraceStateHeader  = "Flowdedup-Trace-State"
	WindowStartHeader = "Flowdedup-Window-Start"
	// The response has the spans that arrived in this half-open range. An open trace has only its end.
	ArrivalsFromHeader = "Flowdedup-Arrivals-From"
	ArrivalsToHeader   = "Flowdedup-Arrivals-To"
)

// Spans is a response with spans of one trace ID. A field whose header is absent is zero.
type Spans struct {
	// Data is OTLP/JSON.
	Data                                  []byte
	State                                 TraceState
	WindowStart, ArrivalsFrom, ArrivalsTo time.Time
}

// TraceStatus is what has become of one window of a trace ID.
type TraceStatus string

// The values of TraceStatus.
const (
	TraceUnknown        TraceStatus = "unknown" // not stored, and not received within the lookback
	TraceOpen           TraceStatus = "open"
	TracePending        TraceStatus = "pending" // closed, and waiting for its flow's representative or for a link
	TraceRepresentative TraceStatus = "representative"
	TraceKept           TraceStatus = "kept" // by a pin or a keep rule
	TraceLinked         TraceStatus = "linked"
	TraceRepeat         TraceStatus = "repeat"
	TraceArchived       TraceStatus = "archived" // only in the archive, and its flow has no record in its bucket
)

// Explanation is the response of GET /api/v1/traces/{trace_id}/explanation.
type Explanation struct {
	TraceID model.TraceID `json:"trace_id"`
	// Status and Summary are those of the newest window.
	Status  TraceStatus `json:"status"`
	Summary string      `json:"summary"`
	// Windows is in ascending order of start.
	Windows []TraceWindow `json:"windows"`
}

// TraceWindow explains one window of a trace ID.
type TraceWindow struct {
	WindowStart time.Time   `json:"window_start"`
	WindowEnd   time.Time   `json:"window_end"`
	Status      TraceStatus `json:"status"`
	Summary     string      `json:"summary"`
	// Fingerprint is the trace's own flow. It is absent while the window is open, and for a linked
	// trace after the lookback.
	Fingerprint model.Fingerprint `json:"fingerprint,omitzero"`
	// HasLateSpans is true if spans of the trace arrived after the window.
	HasLateSpans bool `json:"has_late_spans"`
	// IsArchived is true for a window that is neither stored nor within the lookback, and so cannot be pinned.
	IsArchived bool `json:"is_archived,omitempty"`
	// IsBucketSealed is true if the counts of the window's bucket are final.
	IsBucketSealed bool `json:"bucket_sealed"`
	// Records has up to 20 records whose groups store the trace, its own first. For a repeat it has
	// the record of the flow's representative.
	Records []Flow `json:"records"`
	// MayHaveMoreRecords is true if Records is at its limit.
	MayHaveMoreRecords bool `json:"may_have_more_records"`
}
