package api

import (
	"context"
	"net/url"
	"time"

	"flowdedup/internal/platform/model"
)

// TraceRole is the reason for which a trace is stored. The first that applies counts.
type TraceRole string

// The values of TraceRole.
const (
	RepresentativeRole TraceRole = "representative"
	KeptRole           TraceRole = "kept"
	LinkedRole         TraceRole = "linked"
)

// SearchResult is a page of the stored traces that match a filter, the newest first.
type SearchResult struct {
	Traces []FoundTrace `json:"traces"`
	// Next is empty on the last page, and otherwise the parameter after of the next one.
	Next string `json:"next"`
}

// FoundTrace is one window of a trace ID. Without a root, the span that starts first stands for it.
type FoundTrace struct {
	TraceID         model.TraceID `json:"trace_id"`
	Role            TraceRole     `json:"role"`
	WindowStart     time.Time     `json:"window_start"`
	RootService     string        `json:"root_service"`
	RootName        string        `json:"root_name"`
	DurationSeconds *float64      `json:"duration_seconds"`
	SpanCount       int           `json:"span_count"`
}

// SearchTraces returns a page of the stored traces that match the parameter q.
func (c *Client) SearchTraces(ctx context.Context, parameters url.Values) (*SearchResult, error) {
	return getJSON[SearchResult](ctx, c, "search", parameters)
}
