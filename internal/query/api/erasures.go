package api

import (
	"context"
	"net/http"
	"time"

	"flowdedup/internal/platform/model"
)

// ErasureRequest selects traces by either of its fields.
type ErasureRequest struct {
	TraceIDs []model.TraceID `json:"trace_ids,omitempty"`
	// Where is a filter that has only equalities.
	Where string `json:"where,omitempty"`
}

// ErasurePreview describes what an ErasureRequest would do.
type ErasurePreview struct {
	// Traces has the newest of the stored traces that it selects, and HasMore is true if there are further ones.
	Traces  []FoundTrace `json:"traces"`
	HasMore bool         `json:"has_more"`
	// NotErased has a sentence for each kind of data that would stay.
	NotErased []string `json:"not_erased"`
}

// Erasure is an erasure and its progress.
type Erasure struct {
	ID uint64 `json:"id"`
	// It covers the traces that opened before Time.
	Time     time.Time       `json:"time"`
	TraceIDs []model.TraceID `json:"trace_ids"`
	// Where has a question mark for each value.
	Where string `json:"where"`
	// IsComplete is true if no member's disk has the erased spans. WaitingFor is empty exactly then.
	IsComplete bool     `json:"complete"`
	WaitingFor []string `json:"waiting_for"`
}

// LateSearchObstacle is in Erasure.WaitingFor while reads may return a stored trace that matches only by a late span.
const LateSearchObstacle = "the search for the stored traces that match only by a late span"

// ErasureList has the erasures in ascending order.
type ErasureList struct {
	// IsComplete is true if every erasure is.
	IsComplete bool      `json:"complete"`
	Erasures   []Erasure `json:"erasures"`
	NotErased  []string  `json:"not_erased"`
}

// PreviewErasure changes nothing.
func (c *Client) PreviewErasure(ctx context.Context, request ErasureRequest) (*ErasurePreview, error) {
	return decodeBody[ErasurePreview](c.sendRequest(ctx, http.MethodPost, "erasures/preview", nil, request))
}

// AddErasure returns once reads omit the erased content.
func (c *Client) AddErasure(ctx context.Context, request ErasureRequest) (*Erasure, error) {
	return decodeBody[Erasure](c.sendRequest(ctx, http.MethodPost, "erasures", nil, request))
}

// ListErasures asks every member for its progress.
func (c *Client) ListErasures(ctx context.Context) (*ErasureList, error) {
	return getJSON[ErasureList](ctx, c, "erasures", nil)
}
