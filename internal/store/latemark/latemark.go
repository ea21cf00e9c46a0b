// Package latemark records which stored traces have late spans.
//
// A trace is checked once, when its shard's cursor has passed its start by a window and a lookback. Its first late span
// has arrived by then, and assembly is about to forget it. The work needs no durable progress, because the caller holds
// back the cursor in the metadata.
package latemark

import (
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"flowdedup/internal/cluster/state"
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

// Index finds late spans. assembly.Client implements it.
type Index interface {
	SelectLateTraces(ctx context.Context, traces []model.TraceKey, cursor model.Time) ([]model.TraceKey, error)
}

// Run marks the traces of shard, which this node leads, until an error occurs. It sets finishedCursor to each cursor of
// the shard for which it has finished.
func Run(ctx context.Context, shard *registry.Shard, index Index, view state.View, finishedCursor *atomic.Int64) error {
	current := view.GetState()
	m := &lateMarker{
		shard: shard, index: index, gap: current.Settings.Window + current.Settings.Lookback, cursor: current.Cursor,
	}
	err := shard.Read(func(snapshot *registry.Snapshot) { m.nextSequence = snapshot.FindAddition(m.cursor.Add(-m.gap)) })
	for err == nil {
		err = shard.WaitUntil(ctx, func(state *registry.ShardState) bool { return state.Progress.Cursor > m.cursor })
		if err == nil {
			err = m.advanceCursor(ctx)
		}
		if err == nil {
			finishedCursor.Store(int64(m.cursor))
		}
	}
	return err
}

// lateMarker is the progress of Run. A trace is due once cursor has passed its start by gap.
type lateMarker struct {
	shard  *registry.Shard
	index  Index
	gap    time.Duration
	cursor model.Time
	// ranges has the unchecked additions before nextSequence.
	ranges       []additionRange
	nextSequence uint64
}

// advanceCursor takes the shard's cursor, and checks the traces that are due at it.
func (m *lateMarker) advanceCursor(ctx context.Context) error {
	var traces []model.TraceKey
	dueStarts := model.TimeRange{From: m.cursor.Add(-m.gap)}
	// A provisional member becomes an addition when its link is followed, which can be after it is due. One snapshot
	// has it as either.
	err := m.shard.Read(func(snapshot *registry.Snapshot) {
		m.cursor = max(m.cursor, snapshot.State.Progress.Cursor)
		dueStarts.To = m.cursor.Add(-m.gap)
		for trace := range snapshot.IterateProvisionalTraces {
			if dueStarts.Contains(trace.Start) {
				traces = append(traces, trace)
			}
		}
		for m.nextSequence < snapshot.State.NextSequence {
			end := min(m.nextSequence+additionsPerRange, snapshot.State.NextSequence)
			m.ranges, m.nextSequence = append(m.ranges, additionRange{from: m.nextSequence, to: end}), end
		}
	})
	for ranges := m.ranges; err == nil && len(ranges)+len(traces) > 0; traces = nil {
		err = m.shard.Read(func(snapshot *registry.Snapshot) {
			for ; len(ranges) > 0 && len(traces) < maxLateQueries; ranges = ranges[1:] {
				traces = ranges[0].appendDueTraces(traces, snapshot, dueStarts.To)
			}
		})
		if err == nil {
			err = m.markLateTraces(ctx, traces)
		}
	}
	m.ranges = slices.DeleteFunc(m.ranges, func(r additionRange) bool { return r.nextStart == math.MaxInt64 })
	return err
}

func (m *lateMarker) markLateTraces(ctx context.Context, traces []model.TraceKey) error {
	if len(traces) == 0 {
		return nil
	}
	traces, err := m.index.SelectLateTraces(ctx, traces, m.cursor)
	if err != nil || len(traces) == 0 {
		return err
	}
	return m.shard.MarkLateTraces(ctx, traces)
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
