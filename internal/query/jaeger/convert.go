package jaeger

import (
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/otlp"
	"flowdedup/internal/query/viewer"
	"flowdedup/internal/query/wire"
)

func newStringTag(key string, text []byte) wire.Tag {
	return wire.Tag{Key: []byte(key), Value: wire.NewString(text)}
}

// storedProcess is a ResourceSpans.
type storedProcess struct {
	container, resource wire.Message
	serviceName         wire.Value
	// serviceIndex is the index of the attribute that has serviceName, or -1.
	serviceIndex int
	addedTags    []otlp.Tag
}

// iterateProcesses yields the processes of part, which is from stored.Trace.VisitParts. addedTags replace the
// attributes of their keys.
func iterateProcesses(part wire.Message, addedTags []otlp.Tag) iter.Seq[*storedProcess] {
	return func(yield func(*storedProcess) bool) {
		for container := range part.IterateMessages(wire.ResourceSpansField) {
			resource := container.GetField(wire.HeaderField).Data
			process := storedProcess{container: container, resource: resource, addedTags: addedTags}
			process.serviceName, process.serviceIndex = wire.FindServiceName(process.resource)
			if !yield(&process) {
				return
			}
		}
	}
}

func (p *storedProcess) visitTags(visit func(wire.Tag)) {
	index := 0
	for attribute := range p.resource.IterateMessages(wire.ResourceAttributeField) {
		tag := wire.ReadTag(attribute)
		hasKey := func(added otlp.Tag) bool { return added.Key == string(tag.Key) }
		if index != p.serviceIndex && !slices.ContainsFunc(p.addedTags, hasKey) {
			visit(tag)
		}
		index++
	}
	for _, tag := range p.addedTags {
		visit(newStringTag(tag.Key, []byte(tag.Value)))
	}
}

// iterateSpans yields the spans in stored order. Each is valid until the next.
func (p *storedProcess) iterateSpans(yield func(*storedSpan) bool) {
	var span storedSpan
	for container := range p.container.IterateMessages(wire.ChildField) {
		scope := container.GetField(wire.HeaderField).Data
		span.scopeName = scope.GetField(wire.ScopeNameField).Data
		span.scopeVersion = scope.GetField(wire.ScopeVersionField).Data
		for span.Message = range container.IterateMessages(wire.ChildField) {
			clear(span.fields[:])
			for rest := span.Message; len(rest) > 0; {
				var next wire.Field
				next, rest = rest.ReadField()
				if int(next.Number) < len(span.fields) {
					span.fields[next.Number] = next
				}
			}
			if !yield(&span) {
				return
			}
		}
	}
}

// storedSpan is a Span of OTLP, with its singular fields by number.
type storedSpan struct {
	wire.Message
	fields                  [wire.StatusField + 1]wire.Field
	scopeName, scopeVersion []byte
}

// getDuration returns whole microseconds, and zero for a span without a duration.
func (s *storedSpan) getDuration() time.Duration {
	duration := otlp.GetSpanDuration(s.fields[wire.StartTimeField].Integer, s.fields[wire.EndTimeField].Integer)
	return duration.Truncate(time.Microsecond)
}

// visitTags visits the attributes, and then the tags for the OTLP fields that Jaeger's model lacks.
func (s *storedSpan) visitTags(edit viewer.SpanEdit, visit func(wire.Tag)) {
	for attribute := range s.IterateMessages(wire.SpanAttributeField) {
		visit(wire.ReadTag(attribute))
	}
	visitText := func(key string, text []byte) {
		if len(text) > 0 {
			visit(newStringTag(key, text))
		}
	}
	if kind := tracepb.Span_SpanKind(s.fields[wire.SpanKindField].Integer); kind != tracepb.Span_SPAN_KIND_UNSPECIFIED {
		visitText("span.kind", []byte(strings.ToLower(strings.TrimPrefix(kind.String(), "SPAN_KIND_"))))
	}
	status, code := s.fields[wire.StatusField].Data, s.getStatusCode()
	if code != tracepb.Status_STATUS_CODE_UNSET {
		visitText(otlp.StatusCodeKey, []byte(strings.TrimPrefix(code.String(), "STATUS_CODE_")))
	}
	if code == tracepb.Status_STATUS_CODE_ERROR {
		visit(wire.Tag{Key: []byte("error"), Value: wire.Value{Number: wire.BoolField, Integer: 1}})
	}
	visitText("otel.status_description", status.GetField(wire.StatusMessageField).Data)
	visitText("otel.scope.name", s.scopeName)
	visitText("otel.scope.version", s.scopeVersion)
	visitText("w3c.tracestate", s.fields[wire.TraceStateField].Data)
	visitCount := func(key string, count uint64) {
		if count > 0 {
			visit(wire.Tag{Key: []byte(key), Value: wire.Value{Number: wire.IntField, Integer: count}})
		}
	}
	visitCount("otel.dropped_attributes_count", s.fields[wire.DroppedAttributesField].Integer)
	visitCount("otel.dropped_events_count", s.fields[wire.DroppedEventsField].Integer)
	visitCount("otel.dropped_links_count", s.fields[wire.DroppedLinksField].Integer)
	if edit.ID != 0 {
		visitText(viewer.SharedIDKey, hex.AppendEncode(nil, s.fields[wire.SpanIDField].Data))
	}
}

func (s *storedSpan) getStatusCode() tracepb.Status_StatusCode {
	return tracepb.Status_StatusCode(s.fields[wire.StatusField].Data.GetField(wire.StatusCodeField).Integer)
}

// eventNameKey is constant.
var eventNameKey = []byte("event")

// visitEventTags visits the fields of the Log for event.
func visitEventTags(event wire.Message, visit func(wire.Tag)) {
	visit(wire.Tag{Key: eventNameKey, Value: wire.NewString(event.GetField(wire.EventNameField).Data)})
	for attribute := range event.IterateMessages(wire.EventAttributeField) {
		visit(wire.ReadTag(attribute))
	}
}
