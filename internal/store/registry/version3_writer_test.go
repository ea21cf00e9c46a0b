package registry

import (
	"context"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/model"
)

// maxReplicatedRuns is the number of runs above which a command of version 3 omits a flow's row.
const maxReplicatedRuns = 16

// CommitVersion3 is Commit as a release of format version 3 performs it. The rows must fit in one command.
func (w *Writer) CommitVersion3(ctx context.Context, outcome Outcome) error {
	w.traces.finishBlock()
	w.shapes.finishBlock()
	w.rows.current[0], w.rows.isAtomic = baseVersion, true
	body := &update{Time: w.shard.view.GetTime(), Outcome: outcome}
	if outcome.Links != nil {
		body.Links = convertLinksToVersion3(*outcome.Links)
	}
	for _, records := range groupByBucket(w.records, func(record *Record) model.Time { return record.Key.Bucket }) {
		sortByFingerprint(records)
	}
	for _, record := range w.records {
		record.StoredAt = body.Time
		body.addRecord(record)
	}
	if err := w.shard.Read(func(snapshot *Snapshot) { w.addVersion3Records(snapshot, body) }); err != nil {
		return err
	}
	return w.proposeRows(ctx, w.rows.current, body)
}

// addVersion3Records is Writer.addRecordSegments with rows.
func (w *Writer) addVersion3Records(snapshot *Snapshot, body *update) {
	flows := snapshot.loadVersion3Flows(w.records)
	for _, record := range w.records {
		flow := flows[record.Key.Fingerprint]
		if flow.addRecord(record, snapshot.machine.settings); len(flow.Runs) <= maxReplicatedRuns {
			w.rows.addRow(newKey(flowTable).addID(flow.Fingerprint), codec.Encode(flow))
		} else {
			body.ExtendedFlows = append(body.ExtendedFlows, record.Key)
		}
		w.rows.addRow(newKey(headerTable).addRecord(record.Key), appendHeader(nil, &record.Header))
		w.rows.addRow(getVersion3IndexKey(record.Key, record.Representative.ID), appendVersion3Placement(
			nil, StoredTrace{TraceKey: record.Representative, Location: record.location}, true, body.Time))
	}
}

func convertLinksToVersion3(links LinkUpdate) *LinkUpdate {
	// A replica of the release of version 4 sorts the growths, and one of version 3 does not.
	sortGrowths(links.Growths)
	for _, growth := range links.Growths {
		converted := version3Growth{
			Record: growth.Record, BudgetedCount: growth.BudgetedCount, IsTruncated: growth.IsTruncated,
		}
		for index := range growth.Traces.iterateIndexes {
			converted.Traces = append(converted.Traces, links.Traces[index])
		}
		links.Version3Growths = append(links.Version3Growths, converted)
	}
	links.Traces, links.Growths, links.PackNumber = nil, nil, 0
	return &links
}
