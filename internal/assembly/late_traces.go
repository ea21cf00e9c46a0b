package assembly

import (
	"context"
	"slices"

	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// lateQuery selects the window of ID that opened at Start.
type lateQuery struct {
	_     struct{} `cbor:",toarray"`
	ID    model.TraceID
	Start model.Time
}

var lateMethod = lookupMethod[lateQuery]{Name: "assembly.HasLateSpans", Lane: transport.BulkLane}

// SelectLateTraces returns those of traces that are retained and have late spans. It blocks until every window that
// opened before cursor has closed.
func (c *Client) SelectLateTraces(
	ctx context.Context, traces []model.TraceKey, cursor model.Time,
) (lateTraces []model.TraceKey, err error) {
	request := lookupRequest[lateQuery]{Range: model.TimeRange{From: cursor, To: cursor}}
	for _, trace := range traces {
		request.Queries = append(request.Queries, lateQuery{ID: trace.ID, Start: trace.Start})
	}
	decode := func(data []byte, _ *Continuation) (bool, error) { return len(data) > 0, nil }
	answers, err := runLookup(ctx, c, lateMethod, request, lateQuery.getPartition, decode)
	for index, isLate := range answers {
		if isLate {
			lateTraces = append(lateTraces, traces[index])
		}
	}
	return lateTraces, err
}

func (q lateQuery) getPartition(partitionCount int) model.Partition {
	return q.ID.GetPartition(partitionCount)
}

// writeLateFlag writes one byte if the window of query has late spans, and otherwise nothing.
func (e *engine) writeLateFlag(w *answerWriter, query lateQuery) error {
	isLate := func(active period) bool {
		return active.first == query.Start && active.last.Sub(active.first) >= e.settings.Window
	}
	periods := e.traces.listPeriods(getTableKey(&query.ID, e.hashSeed))
	if query.Start >= e.retainedFrom && slices.ContainsFunc(periods, isLate) {
		w.writeBytes([]byte{1})
	}
	return nil
}
