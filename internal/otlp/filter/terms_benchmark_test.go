package filter_test

import (
	"testing"

	"flowdedup/internal/otlp/capturetest"
	"flowdedup/internal/otlp/filter"
)

func BenchmarkVisitTerms(b *testing.B) {
	capturetest.RunOnEachLoad(b, 16, func(b *testing.B, requests [][]byte) {
		termCount := 0
		for b.Loop() {
			for _, request := range requests {
				filter.VisitTerms(request, func(uint64) { termCount++ })
			}
		}
		b.ReportMetric(float64(b.Elapsed())/float64(termCount), "ns/term")
	})
}
