package jaeger

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp/wire"
)

func TestConditionsMatchTheTagsOfAttributesAndOfOtherFields(t *testing.T) {
	countMatches := func(key, text string, editSpan func(ptrace.Span)) int {
		traces := ptrace.NewTraces()
		editSpan(traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty())
		data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		require.NoError(t, err)
		part, err := wire.Normalize(data)
		require.NoError(t, err)
		matcher := Matcher{Query: Query{Tags: map[string]string{key: text}}}
		return len(maps.Collect(matcher.IterateMatches(part)))
	}
	for _, test := range []struct {
		key, text string
		editSpan  func(ptrace.Span)
	}{
		{"error", "true", func(span ptrace.Span) { span.Status().SetCode(ptrace.StatusCodeError) }},
		{"error", "true", func(span ptrace.Span) { span.Attributes().PutBool("error", true) }},
		{"otel.dropped_attributes_count", "457", func(span ptrace.Span) { span.SetDroppedAttributesCount(457) }},
		{"otel.dropped_events_count", "913", func(span ptrace.Span) { span.SetDroppedEventsCount(913) }},
		{"otel.dropped_links_count", "372", func(span ptrace.Span) { span.SetDroppedLinksCount(372) }},
	} {
		require.Equal(t, 1, countMatches(test.key, test.text, test.editSpan), test.key)
		require.Zero(t, countMatches(test.key, test.text, func(span ptrace.Span) { span.SetName("plain") }), test.key)
	}
}
