package assembly

import (
	"flowdedup/internal/assembly/checkpoint"
	"flowdedup/internal/platform/model"
)

// maxSkippedLinks bounds the time of one query for a target that shares its partition with a hub.
const maxSkippedLinks = 1_000_000

// visitWindow calls visit with the payload of the closed window of id that opened at start, if there is one.
func (e *engine) visitWindow(
	cache *checkpoint.BlockCache, id model.TraceID, start model.Time, visit func(payload []byte),
) error {
	first, isFound := Continuation{Time: start}, false
	visitRecord := func(entry record) bool {
		if isFound = *entry.ID == id; isFound {
			visit(getWindowPayload(entry))
		}
		return !isFound
	}
	if e.windowIndexes.getIndex(start) == nil {
		recordCount := 0
		next, err := e.records.scanRecords(cache, checkpoint.Windows, first, start+1, func(entry record) bool {
			recordCount++
			return visitRecord(entry) && recordCount < minIndexedRecordCount
		})
		if next == nil || isFound {
			return err
		}
		if err := e.ensureIndex(&e.windowIndexes, checkpoint.Windows, start); err != nil {
			return err
		}
	}
	query := LinkQuery{Target: id, Next: first}
	_, err := e.scanIndex(cache, checkpoint.Windows, e.windowIndexes.getIndex(start), query, visitRecord)
	return err
}

// getWindowPayload returns the result of appendWindow in a record of checkpoint.Windows.
func getWindowPayload(entry record) []byte {
	checkpoint.ConsumeUvarint(&entry.Payload)
	return entry.Payload
}

// writeWindows writes the windows of id that opened in w.timeRange, a part of [retainedFrom, getClosedTo).
func (e *engine) writeWindows(w *answerWriter, id model.TraceID) error {
	for _, active := range e.traces.listPeriods(getTableKey(&id, e.hashSeed)) {
		if !w.timeRange.Contains(active.first) {
			continue
		}
		err := e.visitWindow(w.blocks, id, active.first, func(payload []byte) { w.writeWindow(active.first, payload) })
		if err != nil {
			return err
		}
	}
	return nil
}

// scanIncomingLinks is recorder.scanRecords for the links of query that arrived in arrivals. It also stops, with
// a continuation, after maxSkippedLinks links to other targets.
func (e *engine) scanIncomingLinks(
	cache *checkpoint.BlockCache, query LinkQuery, arrivals model.TimeRange, visit func(record) bool,
) (*Continuation, error) {
	skippedCount := 0
	for _, active := range e.linkTargets.listPeriods(getTableKey(&query.Target, e.hashSeed)) {
		start, end := query.Next.AdvanceTo(max(active.first, arrivals.From)), min(active.last+1, arrivals.To)
		for start.Time < end {
			if index := e.linkIndexes.getIndex(start.Time); index != nil {
				rest := LinkQuery{Target: query.Target, Next: start}
				next, err := e.scanIndex(cache, checkpoint.IncomingLinks, index, rest, visit)
				if next != nil || err != nil {
					return next, err
				}
				start = Continuation{Time: start.Time + 1}
				continue
			}
			var skipped runCounter
			next, err := e.records.scanRecords(cache, checkpoint.IncomingLinks, start, end, func(entry record) bool {
				if *entry.ID == query.Target {
					return visit(entry)
				}
				skippedCount++
				skipped.addLink(entry)
				return skippedCount <= maxSkippedLinks && skipped.recordCount < minIndexedRecordCount
			})
			if next == nil && err == nil {
				break
			}
			if skippedCount > maxSkippedLinks || skipped.recordCount < minIndexedRecordCount {
				return next, err
			}
			if err := e.ensureIndex(&e.linkIndexes, checkpoint.IncomingLinks, next.Time); err != nil {
				return nil, err
			}
			start = *next
		}
	}
	return nil, nil
}

// writeIncomingLinks writes one page of links that arrived in w.timeRange, a part of [retainedFrom, getReadTo).
func (e *engine) writeIncomingLinks(w *answerWriter, query LinkQuery) (err error) {
	end := w.answerStart + w.pageSize*incomingLinkSize
	if w.isInterrupted {
		query.Next = *w.next
	}
	w.next, err = e.scanIncomingLinks(w.blocks, query, w.timeRange, func(entry record) bool {
		if len(w.data) == end {
			return false
		}
		w.writeBytes(entry.Payload[:idSize])
		w.writeTime(entry.Time)
		return true
	})
	w.isInterrupted = w.next != nil && len(w.data) < end
	return err
}

// writeLinkTargets writes one page of the link targets of the windows that opened in w.timeRange, a part
// of [retainedFrom, getClosedTo).
func (e *engine) writeLinkTargets(w *answerWriter, query targetQuery) (err error) {
	start, end := query.Next.AdvanceTo(w.timeRange.From), len(w.data)+max(w.pageSize, targetsPerRecord)*idSize
	visit := func(entry record) bool {
		if len(w.data)+idSize+len(entry.Payload) > end {
			return false
		}
		w.writeBytes(entry.ID[:])
		w.writeBytes(entry.Payload)
		return true
	}
	w.next, err = e.records.scanRecords(w.blocks, checkpoint.OutgoingLinks, start, w.timeRange.To, visit)
	return err
}

// writeLinkSample writes the target and the source of the first page of links that arrived in w.timeRange.
func (e *engine) writeLinkSample(w *answerWriter, _ targetQuery) error {
	end := len(w.data) + 2*w.pageSize*idSize
	start := Continuation{Time: w.timeRange.From}
	_, err := e.records.scanRecords(w.blocks, checkpoint.IncomingLinks, start, w.timeRange.To, func(entry record) bool {
		w.writeBytes(entry.ID[:])
		w.writeBytes(entry.Payload[:idSize])
		return len(w.data) < end
	})
	return err
}

func (e *engine) writeTraceState(w *answerWriter, id model.TraceID) error {
	state, err := e.explainTrace(id)
	w.writeValue(state)
	return err
}

// explainTrace returns the open and the retained closed windows of id.
func (e *engine) explainTrace(id model.TraceID) (TraceState, error) {
	state := TraceState{Known: model.TimeRange{From: e.retainedFrom, To: e.getReadTo()}}
	for _, active := range e.traces.listPeriods(getTableKey(&id, e.hashSeed)) {
		if active.first < e.retainedFrom {
			continue
		}
		described := WindowState{Start: active.first, LastArrival: active.last, IsOpen: active.first >= e.getClosedTo()}
		describeClosed := func(payload []byte) {
			window := decodeWindow(&e.settings, active.first, payload)
			described.SpanCount = window.SpanCount
			described.Fingerprint, described.IsComplete = window.Fingerprint, window.IsComplete
		}
		if described.IsOpen {
			_, described.SpanCount = e.locateOpenSpans(id, active.first)
		} else if err := e.visitWindow(nil, id, active.first, describeClosed); err != nil {
			return TraceState{}, err
		}
		// The period has no span of id if another ID has the same table key.
		if described.SpanCount > 0 {
			state.Windows = append(state.Windows, described)
		}
	}
	return state, nil
}
