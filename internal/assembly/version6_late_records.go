package assembly

import (
	"context"
	"encoding/binary"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

// A build of format version 6 exchanges late records without their windows and their exact arrival times.

type version6LateQuery struct {
	_    struct{} `cbor:",toarray"`
	ID   model.TraceID
	Next Continuation
}

var version6LateMethod = lookupMethod[version6LateQuery]{Name: "assembly.LateRecords", Lane: transport.BulkLane}

func (q version6LateQuery) getPartition(partitionCount int) model.Partition {
	return q.ID.GetPartition(partitionCount)
}

func (c *Client) visitVersion6LateRecords(
	ctx context.Context, id model.TraceID, arrivals model.TimeRange, visit func(LateSpans) error,
) error {
	settings := &c.view.GetState().Settings
	var page LateSpans
	decode := func(data []byte, next *Continuation) (*Continuation, error) {
		for page = nil; len(data) > 0; {
			late := LateRecord{Window: model.TraceKey{ID: id}, Position: consumePosition(&data, 0)}
			late.Arrival, late.SpanCount = settings.GetEpochStart(late.Position.Epoch), int(checkpoint.ConsumeUvarint(&data))
			page = append(page, late)
		}
		return next, nil
	}
	for next := new(Continuation); next != nil; {
		request := lookupRequest[version6LateQuery]{Range: arrivals, Queries: []version6LateQuery{{ID: id, Next: *next}}}
		answers, err := runLookup(ctx, c, version6LateMethod, request, version6LateQuery.getPartition, decode)
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
		next = answers[0]
	}
	return nil
}

// writeVersion6LateRecords writes the epoch of each record, and then its payload without the age.
func (e *engine) writeVersion6LateRecords(w *answerWriter, query version6LateQuery) error {
	return e.scanLateRecords(w, query.ID, query.Next, func(entry record) {
		checkpoint.ConsumeUvarint(&entry.Payload)
		w.writeBytes(binary.AppendUvarint(nil, uint64(e.settings.GetEpoch(entry.Time))))
		w.writeBytes(entry.Payload)
	})
}
