package jaeger

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"strings"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"flowdedup/internal/otlp"
)

// EstimateMemory returns the peak memory of ConvertTrace and of encoding its result as JSON, beyond the few copies of
// data that every conversion needs.
func EstimateMemory(data []byte) int {
	// A message is decoded, converted and encoded. JSON is in a buffer that doubles, in its copy and in the response.
	const valueMemory, attributeMemory, otherMemory, jsonCopyCount = 112, 320, 448, 4
	measurement := otlp.MeasurePart(data)
	for _, character := range []byte("<>&") {
		measurement.EscapeSize += (len(`\u003c`) - 1) * bytes.Count(data, []byte{character})
	}
	return measurement.ValueCount*valueMemory + measurement.AttributeCount*attributeMemory +
		measurement.OtherCount*otherMemory + measurement.EscapeSize*jsonCopyCount
}

// ConvertTrace converts a part of an otlp.StoredTrace whose earlier parts have processCount processes. The spans
// keep their order.
func ConvertTrace(data []byte, processCount int) (*Trace, error) {
	var decoded tracepb.TracesData
	if err := proto.Unmarshal(data, &decoded); err != nil {
		return nil, fmt.Errorf("decode a stored trace: %w", err)
	}
	trace := &Trace{Processes: map[string]Process{}}
	for index, resourceSpans := range decoded.GetResourceSpans() {
		processID := "p" + strconv.Itoa(processCount+index+1)
		trace.Processes[processID] = convertResource(resourceSpans.GetResource().GetAttributes())
		for _, scopeSpans := range resourceSpans.GetScopeSpans() {
			for _, span := range scopeSpans.GetSpans() {
				converted := convertSpan(span, scopeSpans.GetScope())
				converted.ProcessID = processID
				trace.TraceID, trace.Spans = converted.TraceID, append(trace.Spans, converted)
			}
		}
	}
	return trace, nil
}

func convertResource(attributes []*commonpb.KeyValue) Process {
	tags := convertAttributes(attributes)
	for index, tag := range tags {
		if tag.Key == "service.name" {
			return Process{ServiceName: fmt.Sprint(tag.Value), Tags: append(tags[:index], tags[index+1:]...)}
		}
	}
	return Process{ServiceName: otlp.UnknownService, Tags: tags}
}

func convertSpan(span *tracepb.Span, scope *commonpb.InstrumentationScope) Span {
	start := span.GetStartTimeUnixNano()
	converted := Span{
		TraceID: hex.EncodeToString(span.GetTraceId()), SpanID: hex.EncodeToString(span.GetSpanId()),
		OperationName: span.GetName(), StartTime: start / 1000,
		Duration:   uint64(otlp.GetSpanDuration(start, span.GetEndTimeUnixNano()).Microseconds()),
		Tags:       append(convertAttributes(span.GetAttributes()), listFieldTags(span, scope)...),
		References: []Reference{}, Logs: []Log{},
	}
	if parentID := hex.EncodeToString(span.GetParentSpanId()); strings.Trim(parentID, "0") != "" {
		converted.References = []Reference{{Type: "CHILD_OF", TraceID: converted.TraceID, SpanID: parentID}}
	}
	for _, link := range span.GetLinks() {
		converted.References = append(converted.References, Reference{
			Type: "FOLLOWS_FROM", TraceID: hex.EncodeToString(link.GetTraceId()), SpanID: hex.EncodeToString(link.GetSpanId()),
		})
	}
	for _, event := range span.GetEvents() {
		converted.Logs = append(converted.Logs, Log{
			Timestamp: event.GetTimeUnixNano() / 1000,
			Fields:    append([]Tag{newTag("event", event.GetName())}, convertAttributes(event.GetAttributes())...),
		})
	}
	return converted
}

// listFieldTags returns the tags for the OTLP fields that Jaeger's model lacks.
func listFieldTags(span *tracepb.Span, scope *commonpb.InstrumentationScope) (tags []Tag) {
	addText := func(key, value string) {
		if value != "" {
			tags = append(tags, newTag(key, value))
		}
	}
	if kind := span.GetKind(); kind != tracepb.Span_SPAN_KIND_UNSPECIFIED {
		addText("span.kind", strings.ToLower(strings.TrimPrefix(kind.String(), "SPAN_KIND_")))
	}
	code := span.GetStatus().GetCode()
	if code != tracepb.Status_STATUS_CODE_UNSET {
		addText(otlp.StatusCodeKey, strings.TrimPrefix(code.String(), "STATUS_CODE_"))
	}
	if code == tracepb.Status_STATUS_CODE_ERROR {
		tags = append(tags, newTag("error", true))
	}
	addText("otel.status_description", span.GetStatus().GetMessage())
	addText("otel.scope.name", scope.GetName())
	addText("otel.scope.version", scope.GetVersion())
	addText("w3c.tracestate", span.GetTraceState())
	return tags
}

func convertAttributes(attributes []*commonpb.KeyValue) []Tag {
	tags := make([]Tag, len(attributes))
	for index, attribute := range attributes {
		tags[index] = newTag(attribute.GetKey(), convertValue(attribute.GetValue()))
	}
	return tags
}

// newTag takes a result of convertValue. Arrays and maps become JSON text.
func newTag(key string, value any) Tag {
	// JavaScript rounds larger integers, so Jaeger writes them as strings.
	const maxSafeInteger = 1<<53 - 1
	switch typed := value.(type) {
	case int64:
		if typed > maxSafeInteger || typed < -maxSafeInteger {
			value = strconv.FormatInt(typed, 10)
		}
		return Tag{Key: key, Type: "int64", Value: value}
	case string, bool, float64:
		return Tag{Key: key, Type: fmt.Sprintf("%T", value), Value: value}
	case []byte:
		return Tag{Key: key, Type: "binary", Value: value}
	}
	text, _ := json.Marshal(value) // convertValue returns only values that have an encoding
	return newTag(key, string(text))
}

func convertValue(value *commonpb.AnyValue) any {
	switch typed := value.GetValue().(type) {
	case *commonpb.AnyValue_BoolValue:
		return typed.BoolValue
	case *commonpb.AnyValue_IntValue:
		return typed.IntValue
	case *commonpb.AnyValue_DoubleValue:
		if math.IsNaN(typed.DoubleValue) || math.IsInf(typed.DoubleValue, 0) {
			return fmt.Sprint(typed.DoubleValue)
		}
		return typed.DoubleValue
	case *commonpb.AnyValue_BytesValue:
		return typed.BytesValue
	case *commonpb.AnyValue_ArrayValue:
		elements := []any{}
		for _, element := range typed.ArrayValue.GetValues() {
			elements = append(elements, convertValue(element))
		}
		return elements
	case *commonpb.AnyValue_KvlistValue:
		entries := map[string]any{}
		for _, entry := range typed.KvlistValue.GetValues() {
			entries[entry.GetKey()] = convertValue(entry.GetValue())
		}
		return entries
	}
	return value.GetStringValue()
}
