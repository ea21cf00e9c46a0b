package assembly

import (
	"flowdedup/internal/assembly/traffic"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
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

// beginCohortTraffic prepares countTrace for the traces of source.
func (w *workspace) beginCohortTraffic(settings *model.Settings, source *cohort) {
	epochStart := settings.GetEpochStart(source.epoch)
	// The logs outlast this cohort's report by more than a window. The first example is most often a representative.
	w.traffic.Begin(w.series, settings.GetEpoch(epochStart.Add(-settings.Window)), func(origin int32) traffic.Example {
		grouped := w.groupedRuns[origin]
		retained := source.parts[grouped.part].source
		run := retained.getRun(grouped.runAddress)
		return traffic.Example{
			TraceID:   *run.GetTraceID(),
			Position:  model.Position{Epoch: retained.epoch, Stream: retained.streams[grouped.slice], Ordinal: run.GetOrdinal()},
			RulesFrom: retained.rules.GetTraceRules(epochStart + model.Time(run.GetArrivalOffset())).From,
		}
	})
}

// countTrace adds the loaded trace, whose shape has been computed, to the traffic.
func (w *workspace) countTrace() {
	for index, caller := range w.hasher.IterateDistinctSpans(w.spans) {
		w.traffic.AddSpan(traffic.Operation, &w.spans[index], w.spanRuns[index])
		if caller >= 0 {
			w.traffic.AddEdge(&w.spans[caller], &w.spans[index], w.spanRuns[caller])
		}
	}
}

// beginLateTraffic prepares for late spans whose origins are indexes in runs, the result of sortRuns for input.
func (w *workspace) beginLateTraffic(input *epochInput, runs []indexedRun) {
	w.traffic.Begin(w.series, input.epoch, func(origin int32) traffic.Example {
		source := &input.slices[runs[origin].slice]
		run := summary.Run(source.Runs[runs[origin].offset:])
		position := model.Position{Epoch: input.epoch, Stream: source.Stream, Ordinal: run.GetOrdinal()}
		return traffic.Example{TraceID: *run.GetTraceID(), Position: position, RulesFrom: input.rules.Current.From}
	})
}
