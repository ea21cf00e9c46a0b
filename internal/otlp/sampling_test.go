package otlp_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/otlp"
)

func TestSamplingProbabilityFollowsTheThresholdOfTheTraceState(t *testing.T) {
	for traceState, expected := range map[string]float64{
		"": 1, "ot=th:0": 1, "ot=th:8": 0.5, "ot=th:e666;rv:f1234567890abc": 0.1, "a=b, ot=rv:1;th:c ,c=d": 0.25,
		"not=th:8": 1, "ot=rv:1,a=b;th:8": 1, "ot=th:8x": 1, "ot=width:8": 1,
	} {
		traces := ptrace.NewTraces()
		spans := traces.ResourceSpans().AppendEmpty().ScopeSpans().AppendEmpty().Spans()
		spans.AppendEmpty()
		spans.AppendEmpty().TraceState().FromRaw(traceState)
		data, err := new(ptrace.ProtoMarshaler).MarshalTraces(traces)
		require.NoError(t, err)
		actual, err := otlp.GetSamplingProbability(data)
		require.NoError(t, err)
		require.InEpsilon(t, expected, actual, 0.001, traceState)
	}
}
