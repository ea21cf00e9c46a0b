package jaeger

import (
	"encoding/hex"
	"iter"
	"slices"
	"strings"
	"time"

	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"

	"flowdedup/internal/otlp"
)

// storedTag is a Tag that refers to the memory of a part.
type storedTag struct {
	key   []byte
	value value
}

func newStringTag(key string, text []byte) storedTag { return storedTag{[]byte(key), newString(text)} }

func readTag(attribute message) storedTag {
	return storedTag{attribute.getField(keyField).data, readValue(attribute.getField(valueField).data)}
}

// storedProcess is a ResourceSpans.
type storedProcess struct {
	container, resource message
	serviceName         value
	// serviceIndex is the index of the attribute that has serviceName, or -1.
	serviceIndex int
	addedTags    []otlp.Tag
}

// iterateProcesses yields the processes of part, which is from otlp.StoredTrace.VisitParts. addedTags replace the
// attributes of their keys.
func iterateProcesses(part message, addedTags []otlp.Tag) iter.Seq[*storedProcess] {
	return func(yield func(*storedProcess) bool) {
		for container := range part.iterateMessages(resourceSpansField) {
			process := storedProcess{container: container, resource: container.getField(headerField).data, addedTags: addedTags}
			process.serviceName, process.serviceIndex = findServiceName(process.resource)
			if !yield(&process) {
				return
			}
		}
	}
}

func findServiceName(resource message) (name value, index int) {
	for attribute := range resource.iterateMessages(resourceAttributeField) {
		if tag := readTag(attribute); string(tag.key) == "service.name" {
			return tag.value, index
		}
		index++
	}
	return newString([]byte(otlp.UnknownService)), -1
}

func (p *storedProcess) visitTags(visit func(storedTag)) {
	index := 0
	for attribute := range p.resource.iterateMessages(resourceAttributeField) {
		tag := readTag(attribute)
		hasKey := func(added otlp.Tag) bool { return added.Key == string(tag.key) }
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
	for container := range p.container.iterateMessages(childField) {
		scope := container.getField(headerField).data
		span.scopeName, span.scopeVersion = scope.getField(scopeNameField).data, scope.getField(scopeVersionField).data
		for span.message = range container.iterateMessages(childField) {
			clear(span.fields[:])
			for rest := span.message; len(rest) > 0; {
				var next field
				next, rest = rest.readField()
				if int(next.number) < len(span.fields) {
					span.fields[next.number] = next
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
	message
	fields                  [statusField + 1]field
	scopeName, scopeVersion []byte
}

// getDuration returns whole microseconds, and zero for a span without a duration.
func (s *storedSpan) getDuration() time.Duration {
	duration := otlp.GetSpanDuration(s.fields[startTimeField].integer, s.fields[endTimeField].integer)
	return duration.Truncate(time.Microsecond)
}

// visitTags visits the attributes, and then the tags for the OTLP fields that Jaeger's model lacks.
func (s *storedSpan) visitTags(edit spanEdit, visit func(storedTag)) {
	for attribute := range s.iterateMessages(spanAttributeField) {
		visit(readTag(attribute))
	}
	visitText := func(key string, text []byte) {
		if len(text) > 0 {
			visit(newStringTag(key, text))
		}
	}
	if kind := tracepb.Span_SpanKind(s.fields[spanKindField].integer); kind != tracepb.Span_SPAN_KIND_UNSPECIFIED {
		visitText("span.kind", []byte(strings.ToLower(strings.TrimPrefix(kind.String(), "SPAN_KIND_"))))
	}
	status, code := s.fields[statusField].data, s.getStatusCode()
	if code != tracepb.Status_STATUS_CODE_UNSET {
		visitText(otlp.StatusCodeKey, []byte(strings.TrimPrefix(code.String(), "STATUS_CODE_")))
	}
	if code == tracepb.Status_STATUS_CODE_ERROR {
		visit(storedTag{[]byte("error"), value{number: boolField, integer: 1}})
	}
	visitText("otel.status_description", status.getField(statusMessageField).data)
	visitText("otel.scope.name", s.scopeName)
	visitText("otel.scope.version", s.scopeVersion)
	visitText("w3c.tracestate", s.fields[traceStateField].data)
	visitCount := func(key string, count uint64) {
		if count > 0 {
			visit(storedTag{[]byte(key), value{number: intField, integer: count}})
		}
	}
	visitCount("otel.dropped_attributes_count", s.fields[droppedAttributesField].integer)
	visitCount("otel.dropped_events_count", s.fields[droppedEventsField].integer)
	visitCount("otel.dropped_links_count", s.fields[droppedLinksField].integer)
	if edit.id != 0 {
		visitText(sharedIDKey, hex.AppendEncode(nil, s.fields[spanIDField].data))
	}
}

func (s *storedSpan) getStatusCode() tracepb.Status_StatusCode {
	return tracepb.Status_StatusCode(s.fields[statusField].data.getField(statusCodeField).integer)
}

// eventNameKey is constant.
var eventNameKey = []byte("event")

// visitEventTags visits the fields of the Log for event.
func visitEventTags(event message, visit func(storedTag)) {
	visit(storedTag{eventNameKey, newString(event.getField(eventNameField).data)})
	for attribute := range event.iterateMessages(eventAttributeField) {
		visit(readTag(attribute))
	}
}
