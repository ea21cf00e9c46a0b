package assembly

import (
	"errors"
	"slices"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

// restoreBatchSize is the number of records that are restored between two yields of the processor.
const restoreBatchSize = 4096

// restoredPeriod is a part of a period, as one record of a checkpoint has it.
type restoredPeriod struct {
	key tableKey
	period
}

// findCheckpoint returns the segments from which a node that has ranges can start to report at reportedTo. It returns
// a zero range if there are none.
func findCheckpoint(state *state.State, ranges []model.TimeRange, reportedTo model.Time) model.TimeRange {
	oldest := max(state.CheckpointTime, state.Settings.GetEpochStart(state.GetIndexWatermark()), state.Settings.Origin+1)
	for _, covered := range slices.Backward(ranges) {
		end := state.Settings.GetCheckpointInterval(min(covered.To, reportedTo)).From
		if start := state.GetCheckpointStart(end); end >= oldest && covered.From <= start {
			return model.TimeRange{From: start, To: end}
		}
	}
	return model.TimeRange{}
}

// restoreTables gives the tables the content that they had after the arrivals before the end of e.unrestored.
func (e *engine) restoreTables(yieldProcessor func()) error {
	source := e.unrestored
	if source == (model.TimeRange{}) {
		return nil
	}
	e.traces.advanceTime(source.To)
	e.traces.reserveEntries(e.store.CountRecords(e.partition, checkpoint.Windows, source))
	restoreLog := func(table *activityTable, log checkpoint.Log, getPeriod func(checkpoint.Record) period) error {
		batch := make([]restoredPeriod, 0, min(restoreBatchSize, e.store.CountRecords(e.partition, log, source)))
		restoreBatch := func() {
			table.advanceTime(source.To)
			for index := range batch {
				table.prefetchBuckets(batch[min(index+prefetch.Distance, len(batch)-1)].key)
				table.restorePeriod(batch[index].key, batch[index].period)
			}
			batch = batch[:0]
			yieldProcessor()
		}
		_, err := e.store.ScanRecords(nil, e.partition, log, Continuation{Time: source.From}, source.To,
			func(record checkpoint.Record) bool {
				batch = append(batch, restoredPeriod{getTableKey(record.ID, e.hashSeed), getPeriod(record)})
				if len(batch) == restoreBatchSize {
					restoreBatch()
				}
				return true
			})
		if len(batch) > 0 {
			restoreBatch()
		}
		return err
	}
	err := errors.Join(
		restoreLog(&e.traces, checkpoint.Windows, func(record checkpoint.Record) period {
			// The replay repeats the arrivals from source.To on, and the table takes none out of order.
			return period{record.Time, min(record.Time+model.Time(checkpoint.ConsumeUvarint(&record.Payload)), source.To-1)}
		}),
		restoreLog(&e.traces, checkpoint.LateArrivals, func(record checkpoint.Record) period {
			start := record.Time - model.Time(checkpoint.ConsumeUvarint(&record.Payload))
			// An endless period may exceed the range of a slot.
			return period{max(start, source.From.Add(-maxExactAge)), record.Time}
		}),
		restoreLog(&e.linkTargets, checkpoint.IncomingLinks, func(record checkpoint.Record) period {
			return period{record.Time, record.Time}
		}))
	if err == nil {
		e.unrestored = model.TimeRange{}
	}
	return err
}
