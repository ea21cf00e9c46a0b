package loadgen

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"
	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// identifierPattern matches a UUID or a long hexadecimal number, and digitsPattern the runs of digits in it.
var (
	identifierPattern = regexp.MustCompile(`[0-9a-f][0-9a-f-]{15,}`)
	digitsPattern     = regexp.MustCompile(fmt.Sprintf(`[0-9a-f]{1,%d}`, digitsPerKey))
)

// capturedSpan is a span with its encoded resource and scope.
type capturedSpan struct {
	*tracepb.Span
	source capturedSource
}

type capturedSource struct{ resource, resourceSchemaURL, scopeFields string }

// captureBuilder turns each captured trace into a flow.
type captureBuilder struct {
	traces map[string][]capturedSpan
	// identifierTraces has, for each match of identifierPattern, the only trace ID with it, or "" if there are several.
	identifierTraces map[string]string
	serviceIndexes   map[capturedSource]int32
}

// buildCaptureCatalog returns one equally popular flow for each trace of up to maxTraceSpans spans in the files. A
// replayed trace has new IDs and times, and new digits in the identifiers that only its original has, so that a server
// gains nothing from remembering the capture. Captured links are omitted.
func buildCaptureCatalog(paths []string) (*catalog, error) {
	builder := captureBuilder{map[string][]capturedSpan{}, map[string]string{}, map[capturedSource]int32{}}
	for _, path := range paths {
		resources, err := readCapture(path)
		if err != nil {
			return nil, err
		}
		for _, resource := range resources {
			builder.addResource(resource)
		}
	}
	maps.DeleteFunc(builder.traces, func(_ string, spans []capturedSpan) bool { return len(spans) > maxTraceSpans })
	if len(builder.traces) == 0 {
		return nil, fmt.Errorf("capture %q has no trace of up to %d spans", paths, maxTraceSpans)
	}
	result := &catalog{isUniform: true}
	builder.addServices(result)
	for _, traceID := range slices.Sorted(maps.Keys(builder.traces)) {
		result.flows = append(result.flows, builder.buildFlow(builder.traces[traceID]))
	}
	result.computeShares()
	return result, nil
}

func (b *captureBuilder) addResource(resource *tracepb.ResourceSpans) {
	source := capturedSource{resource: string(marshalMessage(resource.Resource)), resourceSchemaURL: resource.SchemaUrl}
	for _, scope := range resource.ScopeSpans {
		source.scopeFields = string(marshalMessage(&tracepb.ScopeSpans{Scope: scope.Scope, SchemaUrl: scope.SchemaUrl}))
		for _, span := range scope.Spans {
			traceID := string(span.TraceId)
			if findSpan(b.traces[traceID], span.SpanId) >= 0 || len(b.traces[traceID]) > maxTraceSpans {
				continue
			}
			b.traces[traceID] = append(b.traces[traceID], capturedSpan{span, source})
			b.serviceIndexes[source] = 0
			b.addIdentifiers(span)
		}
	}
}

func (b *captureBuilder) addIdentifiers(span *tracepb.Span) {
	for _, attribute := range span.Attributes {
		for _, identifier := range identifierPattern.FindAllString(attribute.Value.GetStringValue(), -1) {
			traceID := string(span.TraceId)
			if other, exists := b.identifierTraces[identifier]; exists && other != traceID {
				traceID = ""
			}
			b.identifierTraces[identifier] = traceID
		}
	}
}

// addServices adds a service for each pair of a resource and a scope. The scopes of one resource are adjacent.
func (b *captureBuilder) addServices(target *catalog) {
	for index, source := range slices.SortedFunc(maps.Keys(b.serviceIndexes), func(a, b capturedSource) int {
		return cmp.Or(cmp.Compare(a.resource, b.resource), cmp.Compare(a.resourceSchemaURL, b.resourceSchemaURL),
			cmp.Compare(a.scopeFields, b.scopeFields))
	}) {
		b.serviceIndexes[source] = int32(index)
		added := service{
			resource:    &resourceTemplate{template{data: []byte(source.resource)}, source.resourceSchemaURL},
			scopeFields: []byte(source.scopeFields),
		}
		if index > 0 {
			previous := target.services[index-1].resource
			if string(previous.data) == source.resource && previous.schemaURL == source.resourceSchemaURL {
				added.resource = previous
			}
		}
		target.services = append(target.services, added)
	}
}

func (b *captureBuilder) buildFlow(spans []capturedSpan) (result flow) {
	// The span with index 0 is the earliest root, or the earliest span of a trace without one.
	slices.SortStableFunc(spans, func(a, b capturedSpan) int {
		return cmp.Or(cmp.Compare(len(a.ParentSpanId), len(b.ParentSpanId)),
			cmp.Compare(a.StartTimeUnixNano, b.StartTimeUnixNano))
	})
	first, start, end := spans[0].source, uint64(math.MaxUint64), uint64(0)
	ranks := map[capturedSource]int{first: 0}
	for _, span := range spans {
		if _, exists := ranks[span.source]; !exists {
			ranks[span.source] = len(ranks)
		}
		start, end = min(start, span.StartTimeUnixNano), max(end, span.StartTimeUnixNano, span.EndTimeUnixNano)
	}
	slices.SortStableFunc(spans, func(a, b capturedSpan) int { return ranks[a.source] - ranks[b.source] })
	getFraction := func(time uint64) float32 { return float32(max(time, start)-start) / float32(end-start+1) }
	for index, span := range spans {
		if index == 0 || span.source != spans[index-1].source {
			result.visits = append(result.visits, visit{service: b.serviceIndexes[span.source], firstSpan: uint8(index)})
		}
		result.visits[len(result.visits)-1].spanCount++
		parent := noParent
		if len(span.ParentSpanId) > 0 {
			if parent = findSpan(spans, span.ParentSpanId); parent < 0 {
				parent = absentParent
			}
		}
		result.spans = append(result.spans, flowSpan{
			operation: b.buildOperation(span.Span), parent: int8(parent),
			start: getFraction(span.StartTimeUnixNano), end: getFraction(span.EndTimeUnixNano),
		})
	}
	return result
}

func (b *captureBuilder) buildOperation(span *tracepb.Span) *operation {
	result := &operation{name: span.Name, isKeyedByTrace: true}
	fields := &result.fields
	fields.data = marshalMessage(&tracepb.Span{Kind: span.Kind, TraceState: span.TraceState, Flags: span.Flags})
	for _, attribute := range span.Attributes {
		b.addAttribute(fields, attribute)
	}
	for _, event := range span.Events {
		event.TimeUnixNano = 1 // The field is encoded only if it is not 0.
		encoded := marshalMessage(event)
		fields.data = appendBytesField(fields.data, fieldSpanEvents, encoded)
		result.eventTimeOffsets = append(result.eventTimeOffsets, len(fields.data)-len(encoded)+1)
	}
	fields.data = appendBytesField(fields.data, fieldSpanStatus, marshalMessage(span.Status))
	return result
}

func (b *captureBuilder) addAttribute(target *template, attribute *commonpb.KeyValue) {
	target.data = appendBytesField(target.data, fieldSpanAttributes, marshalMessage(attribute))
	text := attribute.Value.GetStringValue()
	for _, match := range identifierPattern.FindAllStringIndex(text, -1) {
		identifier := text[match[0]:match[1]]
		if b.identifierTraces[identifier] == "" {
			continue
		}
		offset := len(target.data) - len(text) + match[0] // A string value is the end of its KeyValue.
		for _, digits := range digitsPattern.FindAllStringIndex(identifier, -1) {
			salt := xxh3.HashStringSeed(identifier, uint64(digits[0]))
			target.randomRanges = append(target.randomRanges, randomRange{offset + digits[0], offset + digits[1], salt})
		}
	}
}

func findSpan(spans []capturedSpan, spanID []byte) int {
	return slices.IndexFunc(spans, func(span capturedSpan) bool { return slices.Equal(span.SpanId, spanID) })
}

// marshalMessage encodes a message that was decoded before, which cannot fail.
func marshalMessage(message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("encode the captured %T: %v", message, err))
	}
	return encoded
}
