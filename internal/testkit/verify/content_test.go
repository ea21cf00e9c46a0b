package verify

import (
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"flowdedup/internal/testkit/loadgen"
)

// BenchmarkCheckContent measures decoding a record and comparing its spans, which dominates the final read.
func BenchmarkCheckContent(b *testing.B) {
	workload, err := loadgen.NewWorkload(loadgen.Config{Rate: 1})
	require.NoError(b, err)
	record, traces := apiRecord{TraceID: workload.GetTraceID(0)}, ptrace.NewTraces()
	for trace := range loadgen.TraceNumber(20) {
		record.TraceIDs = append(record.TraceIDs, workload.GetTraceID(trace))
		regenerateTrace(workload, trace).ResourceSpans().MoveAndAppendTo(traces.ResourceSpans())
	}
	record.Traces, err = new(ptrace.JSONMarshaler).MarshalTraces(traces)
	require.NoError(b, err)
	line, err := json.Marshal(record)
	require.NoError(b, err)
	for b.Loop() {
		var decoded apiRecord
		require.NoError(b, json.Unmarshal(line, &decoded))
		_, err := (&verifier{workload: workload}).decodeMembers(&decoded)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*traces.SpanCount()), "ns/span")
}
