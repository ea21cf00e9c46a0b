package shape

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/loadgen"
	"flowdedup/internal/model"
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
	for index := 0; b.Loop(); index++ {
		built, err := Build(traces[index%len(traces)], rules)
		require.NoError(b, err)
		size += len(built.Encode())
	}
	b.ReportMetric(float64(size)/float64(b.N), "bytes/shape")
}
