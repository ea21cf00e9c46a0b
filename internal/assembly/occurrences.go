package assembly

import (
	"context"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// Occurrences holds one trace for each of some flows.
type Occurrences map[model.Fingerprint]model.TraceKey

type occurrenceQuery struct {
	Partition model.Partition
	After     Occurrences
}

var occurrencesMethod = lookupMethod[occurrenceQuery]{Name: "assembly.Occurrences.v2", Lane: transport.BulkLane}

// FindNextOccurrences returns, for each flow in after, its first trace that opened in starts and
// follows the given one. It reads every window in starts, and blocks like LookupWindows.
func (c *Client) FindNextOccurrences(
	ctx context.Context, after Occurrences, starts model.TimeRange,
) (Occurrences, error) {
	request := lookupRequest[occurrenceQuery]{Range: starts}
	for partition := range c.view.GetState().Settings.PartitionCount {
		request.Queries = append(request.Queries, occurrenceQuery{Partition: model.Partition(partition), After: after})
	}
	answers, err := runLookup(ctx, c, occurrencesMethod, request, occurrenceQuery.getPartition, decodeValue[Occurrences])
	next := Occurrences{}
	for _, answer := range answers {
		for flow, trace := range answer {
			next.keepEarliest(flow, trace)
		}
	}
	return next, err
}

func (o Occurrences) keepEarliest(flow model.Fingerprint, trace model.TraceKey) {
	if known, isKnown := o[flow]; !isKnown || trace.Compare(known) < 0 {
		o[flow] = trace
	}
}

func (q occurrenceQuery) getPartition(int) model.Partition { return q.Partition }

func (e *engine) writeOccurrences(w *answerWriter, query occurrenceQuery) error {
	next, start := Occurrences{}, Continuation{Time: w.timeRange.From}
	_, err := e.records.scanRecords(w.blocks, checkpoint.Windows, start, w.timeRange.To, func(entry record) bool {
		flow, trace := model.Fingerprint(getWindowPayload(entry)), model.TraceKey{ID: *entry.ID, Start: entry.Time}
		if after, isRequested := query.After[flow]; isRequested && trace.Compare(after) > 0 {
			next.keepEarliest(flow, trace)
		}
		return true
	})
	w.writeValue(next)
	return err
}
