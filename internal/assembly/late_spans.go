package assembly

import (
	"context"
	"encoding/binary"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// maxScannedLateRecords bounds the size of a page of late records, and the time for which it holds the engine's lock.
const maxScannedLateRecords = 1 << 17

// LateSpans lists the requests that hold late spans of a trace ID.
type LateSpans struct {
	// Positions is in arrival order.
	Positions []model.Position
	// SpanCount includes copies.
	SpanCount int
}

// lateRecordQuery selects the late records of ID, starting at Next.
type lateRecordQuery struct {
	_    struct{} `cbor:",toarray"`
	ID   model.TraceID
	Next Continuation
}

var lateRecordsMethod = lookupMethod[lateRecordQuery]{Name: "assembly.LateRecords", Lane: transport.BulkLane}

// LocateLateSpans returns the late spans of id that arrived in arrivals, which must not start before
// GetLatePositionsFrom. It calls observePage with the number of positions that each page adds, and ends with its error.
// It blocks until every span that arrived before arrivals.To has been read.
func (c *Client) LocateLateSpans(
	ctx context.Context, id model.TraceID, arrivals model.TimeRange, observePage func(positionCount int) error,
) (late LateSpans, _ error) {
	decode := func(data []byte, next *Continuation) (*Continuation, error) {
		late.addPage(data)
		return next, nil
	}
	for next := new(Continuation); next != nil; {
		previousCount := len(late.Positions)
		request := lookupRequest[lateRecordQuery]{Range: arrivals, Queries: []lateRecordQuery{{ID: id, Next: *next}}}
		answers, err := runLookup(ctx, c, lateRecordsMethod, request, lateRecordQuery.getPartition, decode)
		if err == nil {
			err = observePage(len(late.Positions) - previousCount)
		}
		if err != nil {
			return LateSpans{}, err
		}
		next = answers[0]
	}
	return late, nil
}

func (q lateRecordQuery) getPartition(partitionCount int) model.Partition {
	return q.ID.GetPartition(partitionCount)
}

// lateRequest identifies the late spans of one window in one request.
type lateRequest struct {
	window  model.TraceKey
	arrival model.Time
	stream  model.StreamID
	ordinal uint32
}

// lateRecorder combines the consecutive late runs of a lateRequest into one record of checkpoint.LateArrivals, so that
// a flood with one trace ID needs memory only for each request.
type lateRecorder struct {
	records *recorder
	// pending has spanCount spans that are in no record yet.
	pending   lateRequest
	spanCount int
}

// addRun adds run, which is in source and follows the window that opened at start.
func (r *lateRecorder) addRun(run summary.Run, source model.StreamID, start, arrival model.Time) {
	if run.GetKind() != summary.Spans {
		return // The run of a link accompanies one of spans.
	}
	request := lateRequest{model.TraceKey{ID: *run.GetTraceID(), Start: start}, arrival, source, run.GetOrdinal()}
	if request != r.pending {
		r.flushRecord()
		r.pending = request
	}
	r.spanCount += run.GetSpanCount()
}

func (r *lateRecorder) flushRecord() {
	if r.spanCount == 0 {
		return
	}
	late, payload := &r.pending, make([]byte, 0, 4*binary.MaxVarintLen64)
	payload = binary.AppendUvarint(payload, uint64(late.arrival-late.window.Start))
	payload = binary.AppendUvarint(payload, uint64(late.stream))
	payload = binary.AppendUvarint(payload, uint64(late.ordinal))
	payload = binary.AppendUvarint(payload, uint64(r.spanCount))
	r.records.getSegment(late.arrival).AddRecord(checkpoint.LateArrivals, late.arrival, &late.window.ID, payload)
	r.spanCount = 0
}

// writeLateRecords writes one page of the late records in w.timeRange, a part of [retainedFrom, getReadTo). Each is its
// epoch and then its payload without the age.
func (e *engine) writeLateRecords(w *answerWriter, query lateRecordQuery) (err error) {
	scannedCount := 0
	visit := func(entry record) bool {
		scannedCount++
		if scannedCount > maxScannedLateRecords {
			return false
		}
		if *entry.ID == query.ID {
			checkpoint.ConsumeUvarint(&entry.Payload)
			w.writeBytes(binary.AppendUvarint(nil, uint64(e.settings.GetEpoch(entry.Time))))
			w.writeBytes(entry.Payload)
		}
		return true
	}
	w.next = nil
	for _, active := range e.traces.listPeriods(getTableKey(&query.ID, e.hashSeed)) {
		start := query.Next.AdvanceTo(max(active.first.Add(e.settings.Window), w.timeRange.From))
		if end := min(active.last+1, w.timeRange.To); start.Time < end && w.next == nil && err == nil {
			w.next, err = e.records.scanRecords(w.blocks, checkpoint.LateArrivals, start, end, visit)
		}
	}
	return err
}

// addPage adds a result of writeLateRecords.
func (l *LateSpans) addPage(data []byte) {
	for len(data) > 0 {
		l.Positions = appendPosition(l.Positions, consumePosition(&data, 0))
		l.SpanCount += int(checkpoint.ConsumeUvarint(&data))
	}
}
