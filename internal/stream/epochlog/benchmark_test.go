package epochlog

import (
	"bytes"
	"slices"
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
		batches, spanCount := scanRequests(b, requests)
		size := 0
		for b.Loop() {
			size = buildTestIndex(batches).GetMemorySize()
		}
		b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*spanCount), "ns/span")
		b.ReportMetric(float64(size)/float64(spanCount), "B/span")
	})
}

// BenchmarkPacking packs and unpacks a third of an epoch's sections, which is a response in a cluster of three.
func BenchmarkPacking(b *testing.B) {
	capturetest.RunOnEachLoad(b, 600, func(b *testing.B, requests [][]byte) {
		batches, spanCount := scanRequests(b, requests)
		sections := buildTestIndex(batches).sections[firstPartitionSection:][:256/3]
		runs := slices.Concat(sections...)
		var err error
		var packed []byte
		unpacked := make([]byte, len(runs))
		for b.Loop() {
			packed = summary.AppendPacked(packed[:0], sections, summary.SingleLabel, func() {})
			_, err = summary.Unpack(unpacked, packed)
		}
		require.NoError(b, err)
		require.True(b, bytes.Equal(runs, unpacked))
		b.ReportMetric(3*float64(b.Elapsed().Nanoseconds())/float64(b.N*spanCount), "ns/span")
		b.ReportMetric(3*float64(len(packed))/float64(spanCount), "B/span")
		b.ReportMetric(3*float64(len(runs))/float64(spanCount), "unpacked-B/span")
	})
}

func scanRequests(b *testing.B, requests [][]byte) (batches []summary.Batch, spanCount int) {
	rules := model.EpochRules{Current: &model.IdentityRules{TagKeys: model.GetDefaultTagKeys()}}
	batches = make([]summary.Batch, len(requests))
	for index, request := range requests {
		_, err := new(otlp.Scanner).Scan(request, rules, &batches[index])
		require.NoError(b, err)
		spanCount += batches[index].SpanCount
	}
	return batches, spanCount
}

func buildTestIndex(batches []summary.Batch) Index {
	var builder IndexBuilder
	for index := range batches {
		var block BlockSummary
		block.AddRecord(RecordLocation{}, index*1000/len(batches), &batches[index], nil)
		builder.AddBlock(0, &block, nil)
	}
	return new(Store).BuildIndex(&builder, Derivation{PartitionCount: 256}, summary.SingleLabel, func() {})
}
