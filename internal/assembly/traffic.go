package assembly

import (
	"context"

	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

const (
	// The table of series may take one seriesMemoryDivisor-th of Config.MemoryBudget, and has room for minSeriesLimit.
	seriesMemoryDivisor = 8
	minSeriesLimit      = 1 << 15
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
func (s *Service) readSpanNames(
	ctx context.Context, examples []traffic.Example, visit func(index int, service, name []byte),
) error {
	watermark, indexesByRules := s.config.View.GetState().GetBodyWatermark(), map[*model.IdentityRules][]int{}
	for index, example := range examples {
		if example.Position.Epoch >= watermark {
			indexesByRules[example.Rules] = append(indexesByRules[example.Rules], index)
		}
	}
	for rules, indexes := range indexesByRules {
		spans := make([]stream.SpanLocation, 0, len(indexes))
		for _, index := range indexes {
			source := &examples[index]
			spans = append(spans, stream.SpanLocation{
				TraceID: source.TraceID, Position: source.Position, Service: source.Service, Label: source.Label,
			})
		}
		visitSpan := func(index int, service, name []byte) { visit(indexes[index], service, name) }
		if err := s.config.Indexes.VisitNames(ctx, spans, rules, visitSpan); err != nil {
			return err
		}
	}
	return nil
}
