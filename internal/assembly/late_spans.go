package assembly

import (
	"context"
	"encoding/binary"

	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

// maxScannedLateRecords bounds the size of a page of late records, and the time for which it holds the engine's lock.
const maxScannedLateRecords = 1 << 17

// latePageSize bounds one round of VisitLateSpans to 20 MiB at 256 partitions.
const latePageSize = 1024

// LateRecord locates the late spans of one window in one request.
type LateRecord struct {
	// Window.Start is zero, and Arrival the start of the epoch, in the records that format version 6 has in its logs.
	Window   model.TraceKey
	Arrival  model.Time
	Position model.Position
	// SpanCount includes copies.
	SpanCount int
}

// LateSpans has the records of each trace ID in arrival order.
type LateSpans []LateRecord

// ListPositions returns the requests of l, which must be of one trace ID, and the number of its spans.
func (l LateSpans) ListPositions() (positions []model.Position, spanCount int) {
	for _, late := range l {
		positions, spanCount = appendPosition(positions, late.Position), spanCount+late.SpanCount
	}
	return positions, spanCount
}

// lateRecordQuery selects the late records of ID, or all of Partition if ID is zero, starting at Next.
type lateRecordQuery struct {
	_         struct{} `cbor:",toarray"`
	Partition model.Partition
	ID        model.TraceID
	Next      Continuation
}

var lateRecordsMethod = lookupMethod[lateRecordQuery]{Name: "assembly.LateRecords.v2", Lane: transport.BulkLane}

func (q lateRecordQuery) getPartition(int) model.Partition { return q.Partition }

// LocateLateSpans returns the late spans of id that arrived in arrivals, which must not start before
// GetLatePositionsFrom. It calls observePage with the number of records that each page adds, and ends with its error.
// It blocks until every span that arrived before arrivals.To has been read.
func (c *Client) LocateLateSpans(
	ctx context.Context, id model.TraceID, arrivals model.TimeRange, observePage func(recordCount int) error,
) (late LateSpans, err error) {
	addPage := func(page LateSpans) error {
		late = append(late, page...)
		return observePage(len(page))
	}
	if current := c.view.GetState(); id == (model.TraceID{}) {
		return nil, nil // No span has this ID.
	} else if current.AllowsFormat(model.FormatVersion7) {
		query := lateRecordQuery{Partition: id.GetPartition(current.Settings.PartitionCount), ID: id}
		err = c.visitLateRecords(ctx, []lateRecordQuery{query}, arrivals, addPage)
	} else {
		err = c.visitVersion6LateRecords(ctx, id, arrivals, addPage)
	}
	return late, err
}

// VisitLateSpans is LocateLateSpans for all trace IDs of partitions, in pages. It needs format version 7.
func (c *Client) VisitLateSpans(
	ctx context.Context, partitions []model.Partition, arrivals model.TimeRange, visit func(LateSpans) error,
) error {
	var queries []lateRecordQuery
	for _, partition := range partitions {
		queries = append(queries, lateRecordQuery{Partition: partition})
	}
	return c.visitLateRecords(ctx, queries, arrivals, visit)
}

func (c *Client) visitLateRecords(
	ctx context.Context, queries []lateRecordQuery, arrivals model.TimeRange, visit func(LateSpans) error,
) error {
	type latePage struct {
		records LateSpans
		next    *Continuation
	}
	settings := &c.view.GetState().Settings
	decode := func(data []byte, next *Continuation) (latePage, error) {
		_, records := Records(data).Decode(settings, arrivals)
		return latePage{records, next}, nil
	}
	for len(queries) > 0 {
		request := lookupRequest[lateRecordQuery]{Range: arrivals, Queries: queries}
		pages, err := runLookup(ctx, c, lateRecordsMethod, request, lateRecordQuery.getPartition, decode)
		var records LateSpans
		queries = nil
		for index, page := range pages {
			records = append(records, page.records...)
			if query := request.Queries[index]; page.next != nil {
				query.Next = *page.next
				queries = append(queries, query)
			}
		}
		if err == nil {
			err = visit(records)
		}
		if err != nil {
			return err
		}
	}
	return nil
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

// writeLateRecords writes one page of the late records in w.timeRange, a part of [retainedFrom, getReadTo), as Records.
func (e *engine) writeLateRecords(w *answerWriter, query lateRecordQuery) (err error) {
	var encoded []byte
	defer func() { bufferpool.Put(encoded) }()
	writeRecord := func(entry record) {
		encoded = appendRecordCopy(encoded[:0], checkpoint.LateArrivals, entry)
		w.writeBytes(encoded)
	}
	if query.ID != (model.TraceID{}) {
		return e.scanLateRecords(w, query.ID, query.Next, writeRecord)
	}
	count, start := 0, query.Next.AdvanceTo(w.timeRange.From)
	w.next, err = e.records.scanRecords(w.blocks, checkpoint.LateArrivals, start, w.timeRange.To, func(entry record) bool {
		if count++; count <= latePageSize {
			writeRecord(entry)
		}
		return count <= latePageSize
	})
	return err
}

// scanLateRecords passes one page of the late records of id in w.timeRange to writeRecord, and sets w.next.
func (e *engine) scanLateRecords(
	w *answerWriter, id model.TraceID, next Continuation, writeRecord func(record),
) (err error) {
	scannedCount := 0
	visit := func(entry record) bool {
		scannedCount++
		if scannedCount > maxScannedLateRecords {
			return false
		}
		if *entry.ID == id {
			writeRecord(entry)
		}
		return true
	}
	w.next = nil
	for _, active := range e.traces.listPeriods(getTableKey(&id, e.hashSeed)) {
		start := next.AdvanceTo(max(active.first.Add(e.settings.Window), w.timeRange.From))
		if end := min(active.last+1, w.timeRange.To); start.Time < end && w.next == nil && err == nil {
			w.next, err = e.records.scanRecords(w.blocks, checkpoint.LateArrivals, start, end, visit)
		}
	}
	return err
}

// decodeLateRecord is the inverse of flushRecord.
func decodeLateRecord(settings *model.Settings, entry record) LateRecord {
	late := LateRecord{Arrival: entry.Time, Position: model.Position{Epoch: settings.GetEpoch(entry.Time)}}
	late.Window = model.TraceKey{ID: *entry.ID, Start: entry.Time - model.Time(checkpoint.ConsumeUvarint(&entry.Payload))}
	late.Position.Stream = model.StreamID(checkpoint.ConsumeUvarint(&entry.Payload))
	late.Position.Ordinal = uint32(checkpoint.ConsumeUvarint(&entry.Payload))
	late.SpanCount = int(checkpoint.ConsumeUvarint(&entry.Payload))
	return late
}
