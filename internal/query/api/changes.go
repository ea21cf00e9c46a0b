package api

import "flowdedup/internal/platform/model"

// ShiftedFlow is a flow whose durations differ between the newest buckets of the two ranges of Changes.
type ShiftedFlow struct {
	// Flow is the record with the most traces in the range.
	Flow
	// Percentile is the first of 50, 90, 99 and 99.9 that has shifted. Ratio is its estimate in the range over that in the
	// baseline.
	Percentile float64 `json:"percentile"`
	Ratio      float64 `json:"ratio"`
	// Duration and BaselineDuration cover all duration bands of the flow.
	Duration         Histogram `json:"duration"`
	BaselineDuration Histogram `json:"baseline_duration"`
}

// SurgedFlow is a known flow whose failing traces are a larger share of its root operation than in the baseline. Both
// shares cover the same buckets as a ShiftedFlow.
type SurgedFlow struct {
	// Flow is the record with the most traces in the range.
	Flow
	Failures         FailureShare `json:"failures"`
	BaselineFailures FailureShare `json:"baseline_failures"`
}

// FailureShare is Count, a flow's traces with an error, over OperationTraceCount, those of all flows with its root's
// service and name.
type FailureShare struct {
	Count               uint64  `json:"count"`
	OperationTraceCount uint64  `json:"operation_trace_count"`
	Share               float64 `json:"share"`
}

// ServiceVersion is the resource attribute service.version of a service's spans.
type ServiceVersion struct {
	Service string `json:"service"`
	Version string `json:"version"`
}

// Cause is what a group of new flows has, and no flow of the baseline.
type Cause struct {
	// Kind is error, span, call, duration, repetition or combination.
	Kind string `json:"kind"`
	// Service and Name are those of the span in which the flows differ, or of their root for the last three kinds.
	Service     string `json:"service"`
	Name        string `json:"name"`
	Description string `json:"description"`
	FlowCount   int    `json:"flow_count"`
	// TraceCount counts the traces of the flows in the whole range.
	TraceCount   uint64              `json:"trace_count"`
	Fingerprints []model.Fingerprint `json:"fingerprints"`
}

// SubsetFlow is a flow that has only some of the spans of an earlier shape, its superset. Flow.SubsetOf is always set.
type SubsetFlow struct {
	ChangedFlow
	// TraceCount and SupersetTraceCount count the traces of the two in the whole range.
	TraceCount         uint64 `json:"trace_count"`
	SupersetTraceCount uint64 `json:"superset_trace_count"`
	// MissingSpanCount counts the spans that only the superset has, and MissingSpans has their first 20 labels. Both are
	// empty if the superset has expired, or a representative has over about 200,000 spans.
	MissingSpanCount int         `json:"missing_span_count"`
	MissingSpans     []SpanLabel `json:"missing_spans"`
}

// IncompleteShape is an incomplete shape that is the first to have the labels of NewSpans, which lists up to 20.
type IncompleteShape struct {
	ChangedFlow
	NewSpans []SpanLabel `json:"new_spans"`
}

// SpanLabel stands for Count spans of one trace that have equal labels.
type SpanLabel struct {
	Service string `json:"service"`
	Name    string `json:"name"`
	// Tags has elements "key=value".
	Tags  []string `json:"tags"`
	Count int      `json:"count"`
}
