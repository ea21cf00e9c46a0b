package materialize

import (
	"context"
	"math"
	"slices"

	"flowdedup/internal/cluster/metadata"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	// additionsPerRange is the number of additions that share an additionRange.
	additionsPerRange = 1024
	// maxLateQueries is the number of traces at which a lookup of late spans takes no further additionRange.
	maxLateQueries = 64 << 10
)

// additionRange is a range of a shard's additions whose traces have not all been checked for late spans.
type additionRange struct {
	from, to uint64
	// nextStart is at or before the window start of each unchecked trace, and after that of each checked one.
	nextStart model.Time
}

// ListProgress is registry.Service.ListProgress, with each Cursor held back until runLateMarks has reached it.
func (s *Service) ListProgress() []metadata.ShardProgress {
	shards := s.config.Registry.ListProgress()
	for index := range shards {
		shards[index].Cursor = min(shards[index].Cursor, model.Time(s.lateCursors[shards[index].Shard].Load()))
	}
	return shards
}

// runLateMarks records which stored traces have late spans. A trace is checked once, when the shard's cursor has
// passed its start by a window and a lookback. Its first late span has arrived by then, and assembly is about to
// forget it. The worker needs no durable progress, because it holds back the cursor in the metadata.
func (w *worker) runLateMarks(ctx context.Context) error {
	gap, cursor := w.settings.Window+w.settings.Lookback, w.config.Metadata.GetState().Cursor
	var ranges []additionRange
	var nextSequence uint64
	err := w.shard.Read(func(snapshot *registry.Snapshot) { nextSequence = snapshot.FindAddition(cursor.Add(-gap)) })
	for err == nil {
		var state registry.ShardState
		err = w.shard.WaitUntil(ctx, func(latest *registry.ShardState) bool {
			state = *latest
			return state.Progress.Cursor > cursor
		})
		if err != nil {
			break
		}
		for cursor = state.Progress.Cursor; nextSequence < state.NextSequence; nextSequence = ranges[len(ranges)-1].to {
			end := min(nextSequence+additionsPerRange, state.NextSequence)
			ranges = append(ranges, additionRange{from: nextSequence, to: end})
		}
		if err = w.markDueTraces(ctx, ranges, cursor); err == nil {
			ranges = slices.DeleteFunc(ranges, func(r additionRange) bool { return r.nextStart == math.MaxInt64 })
			w.lateCursors[state.Progress.Shard].Store(int64(cursor))
		}
	}
	return err
}

// markDueTraces checks the traces of ranges that are due at cursor, and advances each nextStart.
func (w *worker) markDueTraces(ctx context.Context, ranges []additionRange, cursor model.Time) error {
	dueBefore := cursor.Add(-w.settings.Window - w.settings.Lookback)
	for len(ranges) > 0 {
		var traces []model.TraceKey
		err := w.shard.Read(func(snapshot *registry.Snapshot) {
			for ; len(ranges) > 0 && len(traces) < maxLateQueries; ranges = ranges[1:] {
				traces = ranges[0].appendDueTraces(traces, snapshot, dueBefore)
			}
		})
		if err != nil {
			return err
		}
		if len(traces) == 0 || !w.config.Metadata.GetState().AllowsFormat(model.FormatVersion4) {
			continue
		}
		if traces, err = w.config.Index.SelectLateTraces(ctx, traces, cursor); err == nil && len(traces) > 0 {
			err = w.shard.MarkLateTraces(ctx, traces)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// appendDueTraces appends the unchecked traces that opened before dueBefore, and regards them as checked.
func (r *additionRange) appendDueTraces(
	traces []model.TraceKey, snapshot *registry.Snapshot, dueBefore model.Time,
) []model.TraceKey {
	if r.nextStart >= dueBefore {
		return traces
	}
	checkedBefore := r.nextStart
	r.nextStart = math.MaxInt64
	snapshot.VisitAddedTraces(r.from, r.to, func(trace model.TraceKey) {
		if trace.Start >= dueBefore {
			r.nextStart = min(r.nextStart, trace.Start)
		} else if trace.Start >= checkedBefore {
			traces = append(traces, trace)
		}
	})
	return traces
}
