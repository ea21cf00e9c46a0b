package api

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"
	"time"

	"flowdedup/internal/platform/model"
)

// DefaultMaxPerSecond is the limit of a KeepRuleRequest that names none.
const DefaultMaxPerSecond = 100

// KeepRuleRequest is the request of POST /api/v1/keep/rules.
type KeepRuleRequest struct {
	Name  string `json:"name"`
	Where string `json:"where"`
	// For is nil for a rule without an end.
	For          *Duration `json:"for,omitempty"`
	MaxPerSecond *int      `json:"max_per_second,omitempty"`
}

// KeepRule keeps the traces with an in-window span that matches Where and arrives in [EffectiveAt, EndsAt).
type KeepRule struct {
	Name         string    `json:"name"`
	Where        string    `json:"where"`
	MaxPerSecond int       `json:"max_per_second"`
	EffectiveAt  time.Time `json:"effective_at"`
	EndsAt       time.Time `json:"ends_at,omitzero"`
}

// CountedKeepRule is a rule with the number of its traces whose windows have closed. Matched is Kept plus OverLimit.
type CountedKeepRule struct {
	KeepRule
	Matched   uint64 `json:"matched"`
	Kept      uint64 `json:"kept"`
	OverLimit uint64 `json:"over_limit"`
}

// KeepRuleList is the response of GET /api/v1/keep/rules.
type KeepRuleList struct {
	Rules []CountedKeepRule `json:"rules"`
	// IsPaused is true while the disks or the store are so full that every match counts as over the limit.
	IsPaused bool `json:"paused"`
}

// KeptTrace is a trace that a rule or a pin has kept.
type KeptTrace struct {
	TraceID     model.TraceID `json:"trace_id"`
	WindowStart time.Time     `json:"window_start"`
	// Group is nil until the trace is stored, and for a pinned trace that only a flow's record stores.
	Group *KeptGroup `json:"group"`
}

// KeptGroup has the fields of a Record that describe its link group.
type KeptGroup struct {
	StoredAt    time.Time `json:"stored_at"`
	SpanCount   int       `json:"span_count"`
	MemberCount int       `json:"member_count"`
	IsTruncated bool      `json:"truncated"`
	// The remaining fields depend on the parameter "include".
	TraceIDs        []model.TraceID `json:"trace_ids,omitzero"`
	UnresolvedLinks []model.TraceID `json:"unresolved_links,omitzero"`
	Traces          json.RawMessage `json:"traces,omitzero"`
	FurtherWindows  []FurtherWindow `json:"further_windows,omitzero"`
}

// KeptTraceList is the response of GET /api/v1/keep/traces.
type KeptTraceList struct {
	// Traces has the newest first.
	Traces []KeptTrace `json:"traces"`
	// Next is the parameter "after" of the next page, or empty.
	Next string `json:"next"`
}

// Pin is the response of POST /api/v1/traces/{trace_id}/pin.
type Pin struct {
	TraceID     model.TraceID `json:"trace_id"`
	WindowStart time.Time     `json:"window_start"`
	// A trace whose State is not StoredTrace is stored without a further request.
	State         TraceState `json:"state"`
	LateSpanCount int        `json:"late_span_count"`
}

// AddKeepRule creates a rule.
func (c *Client) AddKeepRule(ctx context.Context, request KeepRuleRequest) (*KeepRule, error) {
	return decodeBody[KeepRule](c.sendRequest(ctx, http.MethodPost, "keep/rules", nil, request))
}

// RemoveKeepRule ends a rule. Its traces stay.
func (c *Client) RemoveKeepRule(ctx context.Context, name string) (*KeepRule, error) {
	return decodeBody[KeepRule](c.sendRequest(ctx, http.MethodDelete, "keep/rules/"+url.PathEscape(name), nil, nil))
}

// ListKeepRules returns the rules that are not removed, in the order of their creation.
func (c *Client) ListKeepRules(ctx context.Context) (*KeepRuleList, error) {
	return getJSON[KeepRuleList](ctx, c, "keep/rules", nil)
}

// ListKeptTraces returns a page of the traces of a rule, or of the pinned ones.
func (c *Client) ListKeptTraces(ctx context.Context, parameters url.Values) (*KeptTraceList, error) {
	return getJSON[KeptTraceList](ctx, c, "keep/traces", parameters)
}

// PinTrace keeps a recoverable trace and its late spans so far.
func (c *Client) PinTrace(ctx context.Context, id model.TraceID, parameters url.Values) (*Pin, error) {
	return decodeBody[Pin](c.sendRequest(ctx, http.MethodPost, "traces/"+id.String()+"/pin", parameters, nil))
}
