package epochlog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/capturetest"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// BenchmarkBuildIndex builds the index of one epoch. The generated one has about 150,000 spans.
func BenchmarkBuildIndex(b *testing.B) {
	capturetest.RunOnEachLoad(b, 300, func(b *testing.B, requests [][]byte) {
		rules := model.EpochRules{Current: &model.IdentityRules{TagKeys: model.GetDefaultTagKeys()}}
		batches, spanCount, size := make([]summary.Batch, len(requests)), 0, 0
		for index, request := range requests {
			_, err := new(otlp.Scanner).Scan(request, rules, &batches[index])
			require.NoError(b, err)
			spanCount += batches[index].SpanCount
		}
		for b.Loop() {
			var builder IndexBuilder
			for index := range batches {
				var block BlockSummary
				block.AddRecord(RecordLocation{}, 0, &batches[index], nil)
				builder.AddBlock(0, &block, nil)
			}
			index := new(Store).BuildIndex(&builder, Derivation{PartitionCount: 256}, summary.SingleLabel, func() {})
			size = index.GetMemorySize()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*spanCount), "ns/span")
		b.ReportMetric(float64(size)/float64(spanCount), "B/span")
	})
}
