package otlp_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/stored"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/shape"
)

// storingInput has the traces of some requests. Its slices are indexed by request.
type storingInput struct {
	requests [][]byte
	ids      [][]model.TraceID
	// traces has the fragments of each trace that starts in the request.
	traces [][]*fragmentList
}

type fragmentList struct {
	fragments [][]byte
	spanCount int
}

func newStoringInput(b *testing.B, requests [][]byte) storingInput {
	input, fragmentsByID := storingInput{requests: requests}, map[model.TraceID]*fragmentList{}
	for _, request := range requests {
		var ids []model.TraceID
		var traces []*fragmentList
		for _, span := range scanSpans(b, request, newDefaultRules()) {
			if fragmentsByID[span.traceID] == nil {
				fragmentsByID[span.traceID] = new(fragmentList)
				traces = append(traces, fragmentsByID[span.traceID])
			}
			if fragmentsByID[span.traceID].spanCount++; !slices.Contains(ids, span.traceID) {
				ids = append(ids, span.traceID)
			}
		}
		fragments, err := new(otlp.Extractor).ExtractTraces(request, ids)
		require.NoError(b, err)
		for index, id := range ids {
			fragmentsByID[id].fragments = append(fragmentsByID[id].fragments, padFragment(fragments[index]))
		}
		input.ids, input.traces = append(input.ids, ids), append(input.traces, traces)
	}
	return input
}

// padFragment returns a copy of fragment with spare capacity, as in a response.
func padFragment(fragment []byte) []byte { return slices.Grow(bytes.Clone(fragment), 512) }

// BenchmarkStoreTraces measures the steps between a log and a pack. Times are divided by all spans of the requests.
func BenchmarkStoreTraces(b *testing.B) {
	runOnEachLoad(b, func(b *testing.B, requests [][]byte) {
		input := newStoringInput(b, requests)
		b.Run("extract one trace", func(b *testing.B) { input.measureExtraction(b, 1) })
		b.Run("extract all traces", func(b *testing.B) { input.measureExtraction(b, otlp.MaxRequestSize) })
		b.Run("merge", func(b *testing.B) { input.measureMerging(b, func([]byte) error { return nil }) })
		b.Run("merge and build the shape", func(b *testing.B) {
			var builder shape.Builder
			rules := newDefaultRules().Current
			input.measureMerging(b, func(trace []byte) error {
				builder.Reset()
				err := builder.AddSpans(trace, rules)
				builder.Encode(0, 0)
				return err
			})
		})
	})
}

func (i storingInput) measureExtraction(b *testing.B, maxTraceCount int) {
	var extractor otlp.Extractor
	log, records := encodeRequests(b, i.requests, newDefaultRules())
	readDefinition := log.readDefinition
	measurePerSpan(b, i.requests, func(index int) error {
		ids := i.ids[index]
		_, err := extractor.ExtractFromColumns(records[index], readDefinition, ids[:min(len(ids), maxTraceCount)])
		return err
	})
}

func (i storingInput) measureMerging(b *testing.B, useTrace func([]byte) error) {
	var merger stored.Merger
	measurePerSpan(b, i.requests, func(index int) error {
		for _, trace := range i.traces[index] {
			merger.Reset()
			stored.PrefetchFragments(trace.fragments)
			if err := useTrace(merger.JoinFragments(trace.fragments, trace.spanCount)); err != nil {
				return err
			}
		}
		return nil
	})
}
