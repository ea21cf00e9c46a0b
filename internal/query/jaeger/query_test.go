package jaeger

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
)

func TestErrorConditionMatchesOnlyTheStatus(t *testing.T) {
	for code, expectedCount := range map[ptrace.StatusCode]int{ptrace.StatusCodeUnset: 0, ptrace.StatusCodeError: 1} {
		traces := ptrace.NewTraces()
		span := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans().AppendEmpty()
		span.Status().SetCode(code)
		span.Attributes().PutBool("error", true)
		data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		require.NoError(t, err)
		part, err := otlp.Normalize(data)
		require.NoError(t, err)
		query := Query{Tags: map[string]string{"error": "true"}}
		require.Len(t, maps.Collect(query.IterateMatches(part, nil, "")), expectedCount)
	}
}
