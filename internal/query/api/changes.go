package api

import "flowdedup/internal/platform/model"

// ShiftedFlow is a flow whose durations differ between the newest buckets of the two ranges of Changes.
type ShiftedFlow struct {
	// Flow is the record with the most traces in the range.
	Flow
	// Percentile is 50, or 90 if only that has shifted. Ratio is its estimate in the range over that in the baseline.
	Percentile int     `json:"percentile"`
	Ratio      float64 `json:"ratio"`
	// Duration and BaselineDuration cover all duration bands of the flow.
	Duration         Histogram `json:"duration"`
	BaselineDuration Histogram `json:"baseline_duration"`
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
