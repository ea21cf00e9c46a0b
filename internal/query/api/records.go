package api

import (
	"encoding/json"
	"time"

	"flowdedup/internal/platform/model"
)

// The resource attributes that are added to stored traces for other backends. WindowStartKey distinguishes the windows
// of one trace ID.
const (
	FingerprintKey = "flowdedup.fingerprint"
	BucketKey      = "flowdedup.bucket"
	WindowStartKey = "flowdedup.window_start"
)

// BucketState is the stage of a bucket.
type BucketState string

// The values of BucketState.
const (
	BucketOpen    BucketState = "open"    // windows still open in the bucket
	BucketClosing BucketState = "closing" // the bucket has ended, and its last traces are being decided
	BucketSealed  BucketState = "sealed"  // representatives and counts are final
)

// BucketList is the response of GET /api/v1/buckets, in ascending order of start.
type BucketList struct {
	Buckets []Bucket `json:"buckets"`
}

// Bucket summarizes the traces whose windows opened in [Start, End).
type Bucket struct {
	Start time.Time   `json:"start"`
	End   time.Time   `json:"end"`
	State BucketState `json:"state"`
	// FlowCount counts the stored complete flows, and IncompleteCount the stored incomplete shapes.
	FlowCount       uint64 `json:"flow_count"`
	IncompleteCount uint64 `json:"incomplete_count"`
	TraceCount      uint64 `json:"trace_count"`
	// SpanCount and LateSpanCount count the span deliveries that arrived during the bucket.
	SpanCount     uint64 `json:"span_count"`
	LateSpanCount uint64 `json:"late_span_count"`
	// MayHaveLostSpans is true if every copy of some of the bucket's spans was declared lost.
	MayHaveLostSpans bool `json:"may_have_lost_spans"`
}

// Flow holds the fields of a record whose size is bounded.
type Flow struct {
	Bucket      time.Time         `json:"bucket"`
	Fingerprint model.Fingerprint `json:"fingerprint"`
	IsComplete  bool              `json:"complete"`
	// HasExternalParent is true for one tree under a server or consumer span whose parent is absent.
	HasExternalParent bool          `json:"external_parent"`
	TraceID           model.TraceID `json:"trace_id"`
	WindowStart       time.Time     `json:"window_start"`
	StoredAt          time.Time     `json:"stored_at"`
	OccurrenceCount   uint64        `json:"occurrence_count"`
	// ErrorCount counts the occurrences that have a span whose status code is ERROR.
	ErrorCount uint64 `json:"error_count"`
	// RootErrorCount counts those in which a root has it or, without a root, the only orphan. It is nil in a bucket that
	// began before format version 6.
	RootErrorCount *uint64 `json:"root_error_count,omitempty"`
	// RootDuration covers the occurrences that have a root, or one orphan only.
	RootDuration Histogram `json:"root_duration"`
	// DurationThresholdSeconds is the highest of duration_thresholds that the occurrences reach, or 0.
	DurationThresholdSeconds float64 `json:"duration_threshold_seconds"`
	// FirstSeen is the start of the first bucket in which the flow was stored.
	FirstSeen time.Time `json:"first_seen"`
	// MayBePartial is true if the cluster may have kept spans of the representative from arriving.
	MayBePartial bool `json:"may_be_partial"`
	// The first record of a flow that is complete or has an external parent gets either IsNew or SubsetOf, once all
	// earlier records are stored. SubsetOf is the smallest earlier shape of which the flow could be a torn trace.
	IsNew       bool               `json:"new"`
	SubsetOf    *model.Fingerprint `json:"subset_of,omitempty"`
	RootService string             `json:"root_service"`
	RootName    string             `json:"root_name"`
	// SpanCount counts the spans of the representative.
	SpanCount   int  `json:"span_count"`
	MemberCount int  `json:"member_count"`
	IsTruncated bool `json:"truncated"`
}

// Record is one line of GET /api/v1/buckets/{start}/representatives or /flows.
type Record struct {
	Flow
	// TraceIDs lists each trace ID of the group once, the representative first.
	TraceIDs        []model.TraceID `json:"trace_ids"`
	UnresolvedLinks []model.TraceID `json:"unresolved_links"`
	// Traces is an OTLP/JSON TracesData with every span of the first window of each ID that joined. /flows omits it.
	Traces         json.RawMessage `json:"traces,omitempty"`
	FurtherWindows []FurtherWindow `json:"further_windows"`
}

// FurtherWindow is a member of a group that an earlier member, with the same trace ID, precedes.
type FurtherWindow struct {
	TraceID     model.TraceID `json:"trace_id"`
	WindowStart time.Time     `json:"window_start"`
	// Traces is an OTLP/JSON TracesData. /flows omits it.
	Traces json.RawMessage `json:"traces,omitempty"`
}

// LateReport is the response of GET /api/v1/late.
type LateReport struct {
	// From is the start of the first retained bucket of the range.
	From   time.Time `json:"from"`
	Window Duration  `json:"window"`
	// MaxWindow is the longest window with which a cluster can be created.
	MaxWindow Duration `json:"max_window"`
	// Late has one entry per bucket and service, by bucket and then by descending count.
	Late []LateSpans `json:"late"`
	// Services has one entry per service, summed over the buckets, by descending count.
	Services []LateSpans `json:"services"`
}

// ExceedsMaxWindow reports whether no cluster can have window. It is false for a report without MaxWindow.
func (r *LateReport) ExceedsMaxWindow(window Duration) bool {
	return r.MaxWindow > 0 && window > r.MaxWindow
}

// LateSpans describes late spans of one service.
type LateSpans struct {
	// Bucket is the bucket during which the spans arrived. It is absent in LateReport.Services.
	Bucket  time.Time `json:"bucket,omitzero"`
	Service string    `json:"service"`
	Count   uint64    `json:"count"`
	// ErrorCount counts those of the spans whose status code is ERROR.
	ErrorCount uint64 `json:"error_count"`
	// Lateness is the time from the close of the window to the arrival, capped at the lookback.
	Lateness           Histogram `json:"lateness"`
	MaxLatenessSeconds float64   `json:"max_lateness_seconds"`
	// WindowForP99 and WindowForAll are windows that would have included 99% and all of the spans.
	// They are lower bounds if IsBeyondLookback is true.
	WindowForP99     Duration        `json:"window_for_p99"`
	WindowForAll     Duration        `json:"window_for_all"`
	IsBeyondLookback bool            `json:"beyond_lookback"`
	SampleTraceIDs   []model.TraceID `json:"sample_trace_ids"`
	// StoredTraceIDs has those of the samples that are stored. Only LateReport.Services has it.
	StoredTraceIDs []model.TraceID `json:"stored_trace_ids,omitempty"`
}

// CardinalityReport is the response of GET /api/v1/buckets/{start}/cardinality. Each list is in
// descending order of ExcessFlowCount: the number by which FlowCount would fall if the entry did
// not distinguish flows.
type CardinalityReport struct {
	Bucket time.Time `json:"bucket"`
	// FlowCount counts the flows analysed, which are complete or have an external parent.
	FlowCount int `json:"flow_count"`
	// IsSampled is true if the bucket exceeds the memory limit of the analysis, which then covers a
	// uniform sample of FlowCount flows.
	IsSampled  bool                 `json:"sampled"`
	Services   []ServiceCardinality `json:"services"`
	Names      []NameCardinality    `json:"names"`
	TagKeys    []TagCardinality     `json:"tag_keys"`
	Repetition Repetition           `json:"repetition"`
	// ConnectionSetup is nil if no flow has such a span.
	ConnectionSetup *ConnectionSetup `json:"connection_setup"`
	// SuggestedTagKeys has the cluster's tag keys without the first of TagKeys, if that is the largest cause and matters.
	// Otherwise it is nil.
	SuggestedTagKeys []string `json:"suggested_tag_keys"`
}

// ConnectionSetup covers the spans in which a client opens a connection. They occur in few and arbitrary requests, so
// they keep creating new flows.
type ConnectionSetup struct {
	FlowCount int      `json:"flow_count"`
	Names     []string `json:"names"`
	// SuggestedRule ignores such spans.
	SuggestedRule model.NameRule `json:"suggested_rule"`
}

// Repetition measures how the numbers of equal siblings multiply flows.
type Repetition struct {
	// SuggestedMaxSiblingCount removes nearly all of those flows. It is 0 if there are too few to matter.
	SuggestedMaxSiblingCount int `json:"suggested_max_sibling_count"`
	// Limits has the values from 1 in ascending order.
	Limits []SiblingLimit `json:"limits"`
	// Operations is in descending order of FlowCount.
	Operations []RepeatedOperation `json:"operations"`
}

// SiblingLimit is the effect of a value of max_sibling_count.
type SiblingLimit struct {
	MaxSiblingCount int `json:"max_sibling_count"`
	ExcessFlowCount int `json:"excess_flow_count"`
}

// RepeatedOperation is the top span of subtrees that have equal siblings.
type RepeatedOperation struct {
	Service string `json:"service"`
	Name    string `json:"name"`
	// FlowCount counts the flows in which it repeats, and MaxCount is its highest number of equal siblings.
	FlowCount int `json:"flow_count"`
	MaxCount  int `json:"max_count"`
}

// Cardinality measures how the values of one part of the span label multiply flows.
type Cardinality struct {
	// ValueCount counts the distinct span names or tag values.
	ValueCount int `json:"value_count"`
	// FlowCount counts the flows that contain one of the values.
	FlowCount       int      `json:"flow_count"`
	ExcessFlowCount int      `json:"excess_flow_count"`
	Examples        []string `json:"examples"`
}

// ServiceCardinality covers all span names of one service.
type ServiceCardinality struct {
	Service string `json:"service"`
	Cardinality
}

// NameCardinality covers the span names of one service that differ only in identifiers.
type NameCardinality struct {
	Service string `json:"service"`
	// Template is the common form of the names, with placeholders for the identifiers. The template
	// "*?{query}" stands for all names with a URL query.
	Template string `json:"template"`
	// SuggestedRule replaces the identifiers with the placeholders.
	SuggestedRule model.NameRule `json:"suggested_rule"`
	Cardinality
}

// TagCardinality covers the values of one tag key.
type TagCardinality struct {
	Key string `json:"key"`
	Cardinality
}
