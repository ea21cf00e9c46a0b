package api

import (
	"context"
	"net/http"
	"time"

	"flowdedup/internal/platform/model"
)

// ServiceList is the response of GET /api/v1/services. Its counts are estimates for the time between From and To.
type ServiceList struct {
	From     time.Time `json:"from"`
	To       time.Time `json:"to"`
	Services []Service `json:"services"`
	// MissingNodes lists the members that are down or did not answer. The counts lack what they have counted.
	MissingNodes []model.NodeID `json:"missing_nodes"`
}

// Service describes the recent traffic and the limit of one service.name.
type Service struct {
	Name          string `json:"name"`
	SpansAccepted uint64 `json:"spans_accepted"`
	// SpansRefused counts each attempt that the service's own limit has rejected.
	SpansRefused  uint64 `json:"spans_refused"`
	RecordsStored uint64 `json:"records_stored"`
	// Limited is the reason for which the service's spans are rejected, or empty.
	Limited      string    `json:"limited"`
	LimitedSince time.Time `json:"limited_since,omitzero"`
	Remedy       string    `json:"remedy,omitempty"`
	// Mode and SpansPerSecond are described in ServiceLimit.
	Mode           string   `json:"mode"`
	SpansPerSecond *float64 `json:"spans_per_second,omitempty"`
}

// ServiceLimit is the request and the response of POST /api/v1/services/limit.
type ServiceLimit struct {
	Service string `json:"service"`
	// Mode is automatic, fixed or unlimited. SpansPerSecond belongs to fixed.
	Mode           string   `json:"mode"`
	SpansPerSecond *float64 `json:"spans_per_second,omitempty"`
}

// ListServices returns the services that have a limit, and then the most active ones.
func (c *Client) ListServices(ctx context.Context) (*ServiceList, error) {
	return getJSON[ServiceList](ctx, c, "services", nil)
}

// SetServiceLimit replaces the limit of a service.
func (c *Client) SetServiceLimit(ctx context.Context, limit ServiceLimit) error {
	_, err := decodeBody[ServiceLimit](c.sendRequest(ctx, http.MethodPost, "services/limit", nil, limit))
	return err
}
