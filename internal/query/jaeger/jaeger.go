// Package jaeger converts stored traces to the JSON model of Jaeger's HTTP query API, which Grafana's
// Jaeger data source reads. It follows the OpenTelemetry mapping to non-OTLP formats, and is pure.
package jaeger

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"time"
)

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

// hasValue reports whether text is a way of writing the value of t.
func (t Tag) hasValue(text string) bool {
	switch value := t.Value.(type) {
	case float64:
		number, err := strconv.ParseFloat(text, 64)
		return err == nil && number == value
	case []byte:
		return base64.StdEncoding.EncodeToString(value) == text
	}
	return fmt.Sprint(t.Value) == text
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

// SetTag appends a string tag, and removes the other tags of its key.
func (p *Process) SetTag(key, value string) {
	p.Tags = slices.DeleteFunc(p.Tags, func(tag Tag) bool { return tag.Key == key })
	p.Tags = append(p.Tags, Tag{Key: key, Type: "string", Value: value})
}

// Dependency counts the calls from one service to another.
type Dependency struct {
	Parent    string `json:"parent"`
	Child     string `json:"child"`
	CallCount uint64 `json:"callCount"`
}

// Query holds the conditions of a search that need span bodies. Zero fields select every span.
type Query struct {
	Tags                     map[string]string
	MinDuration, MaxDuration time.Duration
}

// MatchesDuration reports whether duration, in whole microseconds as in Span, is within the limits of q.
func (q *Query) MatchesDuration(duration time.Duration) bool {
	duration = duration.Truncate(time.Microsecond)
	return duration >= q.MinDuration && (q.MaxDuration <= 0 || duration <= q.MaxDuration)
}

// MatchesSpan reports whether span, which belongs to trace, satisfies every condition. As in Jaeger, a
// tag may be on the span, on one of its events or on its resource.
func (q *Query) MatchesSpan(trace *Trace, span *Span) bool {
	process, duration := trace.Processes[span.ProcessID], time.Duration(span.Duration)*time.Microsecond
	if !q.MatchesDuration(duration) {
		return false
	}
	for key, value := range q.Tags {
		hasTag := func(tags []Tag) bool {
			return slices.ContainsFunc(tags, func(tag Tag) bool { return tag.Key == key && tag.hasValue(value) })
		}
		if !hasTag(span.Tags) && !hasTag(process.Tags) &&
			!slices.ContainsFunc(span.Logs, func(log Log) bool { return hasTag(log.Fields) }) {
			return false
		}
	}
	return true
}
