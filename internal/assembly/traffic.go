package assembly

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

const (
	// The table of series may take one seriesMemoryDivisor-th of Config.MemoryBudget, and has room for minSeriesLimit.
	seriesMemoryDivisor = 8
	minSeriesLimit      = 1 << 15
	// A read of names fetches up to maxExamplesPerRead examples and maxExampleBytes, or one example of any size.
	maxExamplesPerRead = 16 << 10
	maxExampleBytes    = 64 << 20
)

// getSeriesLimit takes Config.MemoryBudget.
func getSeriesLimit(memoryBudget int64) int {
	if memoryBudget == 0 {
		return traffic.MaxSeriesLimit
	}
	return int(min(max(memoryBudget/seriesMemoryDivisor/traffic.SeriesSize, minSeriesLimit), traffic.MaxSeriesLimit))
}

// beginCohortTraffic prepares countTrace for the traces of source, a cohort that opened at epochStart.
func (w *workspace) beginCohortTraffic(source *cohort, epochStart model.Time) {
	w.traffic.Begin(w.series, func(origin int32) traffic.Example {
		grouped := w.groupedRuns[origin]
		retained := source.parts[grouped.part].source
		run := retained.getRun(grouped.runAddress)
		return traffic.Example{
			TraceID:  *run.GetTraceID(),
			Position: model.Position{Epoch: retained.epoch, Stream: retained.streams[grouped.slice], Ordinal: run.GetOrdinal()},
			Rules:    retained.rules.GetTraceRules(epochStart + model.Time(run.GetArrivalOffset())),
		}
	})
}

// countTrace adds the loaded trace, whose shape has been computed, to the traffic.
func (w *workspace) countTrace() {
	for index, caller := range w.hasher.IterateDistinctSpans(w.spans) {
		w.traffic.AddSpan(traffic.Operation, &w.spans[index], w.spanRuns[index])
		if caller != nil {
			w.traffic.AddEdge(caller, &w.spans[index])
		}
	}
}

// beginLateTraffic prepares for late spans whose origins are indexes in runs, the result of sortRuns for input.
func (w *workspace) beginLateTraffic(input *epochInput, runs []indexedRun) {
	w.traffic.Begin(w.series, func(origin int32) traffic.Example {
		source := &input.slices[runs[origin].slice]
		run := summary.Run(source.Runs[runs[origin].offset:])
		position := model.Position{Epoch: input.epoch, Stream: source.Stream, Ordinal: run.GetOrdinal()}
		return traffic.Example{TraceID: *run.GetTraceID(), Position: position, Rules: input.rules.Current}
	})
}

// readSpanNames is a traffic.NameReader.
func (s *Service) readSpanNames(ctx context.Context, examples []traffic.Example, visit func(traffic.SpanName)) error {
	watermark := s.config.View.GetState().GetBodyWatermark()
	examples = slices.DeleteFunc(examples,
		func(example traffic.Example) bool { return example.Position.Epoch < watermark })
	// A holder reads a request once for each call.
	slices.SortFunc(examples, func(a, b traffic.Example) int {
		return cmp.Or(cmp.Compare(a.Position.Epoch, b.Position.Epoch), cmp.Compare(a.Position.Ordinal, b.Position.Ordinal))
	})
	for count := maxExamplesPerRead; len(examples) > 0; {
		batch := examples[:min(count, len(examples))]
		switch err := s.config.Indexes.VisitNames(ctx, batch, visit); {
		case errors.Is(err, stream.ErrTooLarge) && len(batch) > 1:
			count = len(batch) / 2
		case err != nil:
			return err
		default:
			examples, count = examples[len(batch):], min(2*count, maxExamplesPerRead)
		}
	}
	return nil
}

func (s streamSource) VisitNames(ctx context.Context, examples []traffic.Example, visit func(traffic.SpanName)) error {
	locations := make([]stream.TraceLocation, len(examples))
	for index, example := range examples {
		locations[index] = stream.TraceLocation{ID: example.TraceID, Positions: []model.Position{example.Position}}
	}
	traces, err := s.FetchTraces(ctx, locations, maxExampleBytes)
	defer stream.ReleaseTraces(traces)
	var describer otlp.Describer
	for index := 0; index < len(traces) && err == nil; index++ {
		s.gate.YieldToRequests()
		err = describer.VisitSpans(traces[index].Fragments[0], examples[index].Rules, func(span *otlp.SpanDescription) {
			visit(traffic.SpanName{Label: span.Label, Service: span.Service, Name: span.Operation})
		})
	}
	return err
}
