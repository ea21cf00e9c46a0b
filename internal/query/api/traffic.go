package api

import (
	"context"
	"net/url"
	"time"
)

// Traffic is the response of GET /api/v1/traffic: sums of the traffic metrics, the busiest first.
type Traffic struct {
	// ServiceCount includes the services that the limit has removed.
	ServiceCount int `json:"service_count"`
	// Services count their server and consumer spans.
	Services []ServiceTraffic `json:"services"`
	// Edges connect elements of Services.
	Edges []EdgeTraffic `json:"edges"`
	// Operations is empty unless the request names a service.
	Operations []OperationTraffic `json:"operations"`
	// BoundsSeconds has the inclusive upper bound of each element of Calls.Bins but the last.
	BoundsSeconds []float64 `json:"bounds_seconds"`
}

// Calls is cumulative, and includes late spans. The difference between two responses gives rates.
type Calls struct {
	// CountedTo is the window start up to which the counts are complete.
	CountedTo  time.Time `json:"counted_to"`
	Count      uint64    `json:"count"`
	ErrorCount uint64    `json:"error_count"`
	Seconds    float64   `json:"seconds"`
	// Bins is absent for an edge.
	Bins []uint64 `json:"bins,omitempty"`
}

// ServiceTraffic has the requests that a service has handled. SpanCount counts its spans of all kinds.
type ServiceTraffic struct {
	Calls
	Name      string `json:"name"`
	SpanCount uint64 `json:"span_count"`
}

// EdgeTraffic has the calls from one service to another, with the durations of the server's spans.
type EdgeTraffic struct {
	Calls
	Client string `json:"client"`
	Server string `json:"server"`
}

// OperationTraffic has the spans of one name and kind, such as "server".
type OperationTraffic struct {
	Calls
	Name string `json:"name"`
	Kind string `json:"kind"`
}

// GetTraffic returns the busiest services, or the parameter service with its neighbours and operations.
func (c *Client) GetTraffic(ctx context.Context, parameters url.Values) (*Traffic, error) {
	return getJSON[Traffic](ctx, c, "traffic", parameters)
}
