package shape

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/loadgen"
)

// BenchmarkBuildAndEncode measures what a shape adds to the storing of one Finchline representative.
func BenchmarkBuildAndEncode(b *testing.B) {
	workload, err := loadgen.NewWorkload(loadgen.Config{Rate: 1000})
	require.NoError(b, err)
	var traces [][]byte
	for number := range loadgen.TraceNumber(1000) {
		traces = append(traces, workload.EncodeTrace(number))
	}
	rules, size := &model.IdentityRules{TagKeys: model.GetDefaultTagKeys()}, 0
	var builder Builder
	for index := 0; b.Loop(); index++ {
		builder.Reset()
		require.NoError(b, builder.AddSpans(traces[index%len(traces)], rules))
		size += len(builder.Encode(0, 0))
	}
	b.ReportMetric(float64(size)/float64(b.N), "bytes/shape")
}
