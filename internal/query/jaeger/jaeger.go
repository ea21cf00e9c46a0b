// Package jaeger serves the routes of Jaeger's HTTP query API that Grafana's Jaeger data source reads.
//
// The grafana files and api_v3.go have the routes. A search takes its candidates from the search index (prefilter.go),
// and then tests their spans with a Matcher. Encoder converts stored traces to Jaeger's JSON model, following the
// OpenTelemetry mapping to non-OTLP formats. Matcher and Encoder do no I/O.
package jaeger

// Response is the envelope of every route.
type Response[Element any] struct {
	Data  []Element `json:"data"`
	Total int       `json:"total"`
}

// NewResponse returns a response whose Data is not nil.
func NewResponse[Element any](elements ...Element) Response[Element] {
	return Response[Element]{Data: append([]Element{}, elements...), Total: len(elements)}
}

// Trace is one trace with the resources of its spans.
type Trace struct {
	TraceID   string             `json:"traceID"`
	Spans     []Span             `json:"spans"`
	Processes map[string]Process `json:"processes"`
}

// Span is a span. Times are in microseconds.
type Span struct {
	TraceID       string      `json:"traceID"`
	SpanID        string      `json:"spanID"`
	OperationName string      `json:"operationName"`
	References    []Reference `json:"references"`
	StartTime     uint64      `json:"startTime"`
	Duration      uint64      `json:"duration"`
	Tags          []Tag       `json:"tags"`
	Logs          []Log       `json:"logs"`
	ProcessID     string      `json:"processID"`
}

// Reference is a span's parent (CHILD_OF) or one of its links (FOLLOWS_FROM).
type Reference struct {
	Type    string `json:"refType"`
	TraceID string `json:"traceID"`
	SpanID  string `json:"spanID"`
}

// Tag is a typed attribute.
type Tag struct {
	Key   string `json:"key"`
	Type  string `json:"type"`
	Value any    `json:"value"`
}

// Log is a span event.
type Log struct {
	Timestamp uint64 `json:"timestamp"`
	Fields    []Tag  `json:"fields"`
}

// Process is a resource.
type Process struct {
	ServiceName string `json:"serviceName"`
	Tags        []Tag  `json:"tags"`
}

// Dependency counts the calls from one service to another.
type Dependency struct {
	Parent    string `json:"parent"`
	Child     string `json:"child"`
	CallCount uint64 `json:"callCount"`
}
