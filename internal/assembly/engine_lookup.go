package assembly

import (
	"encoding/binary"
	"slices"

	"flowdedup/internal/fingerprint"
	"flowdedup/internal/model"
)

// appendWindow appends the payload of a record in engine.windows. The epochs of positions are
// relative to the epoch in which the window opened.
func appendWindow(
	payload []byte, shape *fingerprint.Shape, positions []model.Position, linkTargets []model.TraceID,
) []byte {
	payload = append(payload, shape.Fingerprint[:]...)
	payload = binary.AppendUvarint(payload, uint64(shape.SpanCount<<1|convertToInt(shape.IsComplete)))
	payload = binary.AppendUvarint(payload, uint64(len(positions)))
	for _, position := range positions {
		payload = binary.AppendUvarint(payload, uint64(position.Epoch))
		payload = binary.AppendUvarint(payload, uint64(position.Stream))
		payload = binary.AppendUvarint(payload, uint64(position.Ordinal))
	}
	for index := range linkTargets {
		payload = append(payload, linkTargets[index][:]...)
	}
	return payload
}

// decodeWindow is the inverse of appendWindow.
func (e *engine) decodeWindow(start model.Time, payload []byte) Window {
	window := Window{Start: start, Fingerprint: model.Fingerprint(payload)}
	payload = payload[len(window.Fingerprint):]
	countAndFlag := consumeUvarint(&payload)
	window.SpanCount, window.IsComplete = int(countAndFlag>>1), countAndFlag&1 != 0
	window.Positions = make([]model.Position, consumeUvarint(&payload))
	for index := range window.Positions {
		window.Positions[index] = model.Position{
			Epoch:   e.settings.GetEpoch(start) + model.Epoch(consumeUvarint(&payload)),
			Stream:  model.StreamID(consumeUvarint(&payload)),
			Ordinal: uint32(consumeUvarint(&payload)),
		}
	}
	window.LinkTargets = appendTraceIDs(nil, payload)
	return window
}

// findWindow returns the closed window of id that opened at start, or nil.
func (e *engine) findWindow(id model.TraceID, start model.Time) (window *Window, err error) {
	_, err = e.windows.scanRecords(Continuation{Time: start}, start+1, func(entry record) bool {
		if *entry.id == id {
			window = new(e.decodeWindow(start, entry.payload))
		}
		return window == nil
	})
	return window, err
}

// listWindows returns the windows of id that opened in starts, a part of [retainedFrom, getClosedTo).
func (e *engine) listWindows(id model.TraceID, starts model.TimeRange) ([]Window, error) {
	var windows []Window
	for _, active := range e.traces.listPeriods(getTableKey(&id, e.hashSeed)) {
		if !starts.Contains(active.first) {
			continue
		}
		window, err := e.findWindow(id, active.first)
		if err != nil {
			return nil, err
		}
		if window != nil {
			windows = append(windows, *window)
		}
	}
	return windows, nil
}

// scanIncomingLinks is scratchLog.scanRecords for the links of query that arrived in arrivals.
func (e *engine) scanIncomingLinks(
	query LinkQuery, arrivals model.TimeRange, visit func(record) bool,
) (*Continuation, error) {
	for _, active := range e.linkTargets.listPeriods(getTableKey(&query.Target, e.hashSeed)) {
		start, end := query.Next.advanceTo(max(active.first, arrivals.From)), min(active.last+1, arrivals.To)
		if start.Time >= end {
			continue
		}
		next, err := e.incomingLinks.scanRecords(start, end, func(entry record) bool {
			return *entry.id != query.Target || visit(entry)
		})
		if next != nil || err != nil {
			return next, err
		}
	}
	return nil, nil
}

// listIncomingLinks returns one page of links that arrived in arrivals, a part of [retainedFrom, getReadTo).
func (e *engine) listIncomingLinks(query LinkQuery, arrivals model.TimeRange, pageSize int) (page LinkPage, err error) {
	page.Next, err = e.scanIncomingLinks(query, arrivals, func(entry record) bool {
		if len(page.Links) == pageSize {
			return false
		}
		page.Links = append(page.Links, IncomingLink{Source: model.TraceID(entry.payload), Arrival: entry.time})
		return true
	})
	return page, err
}

// findNearestStart answers one query of Client.FindNearestStarts. arrivals is a part of [retainedFrom, getReadTo).
func (e *engine) findNearestStart(link Link, arrivals model.TimeRange) (nearest model.Time, err error) {
	arrivals.From = max(arrivals.From, link.SourceStart)
	var starts []model.Time
	// The first link from the source's start on has the age of the window that may have been released. If
	// window exceeds lookback, it may instead have that of a later one, which is not always nearer.
	_, err = e.scanIncomingLinks(LinkQuery{Target: link.Target}, arrivals, func(entry record) bool {
		if age := entry.payload[len(link.Target):]; len(age) > 0 {
			if start := entry.time - model.Time(consumeUvarint(&age)); link.SourceStart.Sub(start) <= e.settings.Lookback {
				starts = append(starts, start)
			}
		}
		return false
	})
	for _, active := range e.traces.listPeriods(getTableKey(&link.Target, e.hashSeed)) {
		if active.first >= e.retainedFrom && active.first < arrivals.To {
			starts = append(starts, active.first)
		}
	}
	slices.Sort(starts)
	for _, start := range starts {
		nearest = link.SelectNearer(nearest, start)
	}
	return nearest, err
}

// listLinkTargets returns one page of the link targets of the windows that opened in starts, a part
// of [retainedFrom, getClosedTo).
func (e *engine) listLinkTargets(next Continuation, starts model.TimeRange, pageSize int) (page targetPage, err error) {
	page.Next, err = e.outgoingLinks.scanRecords(next.advanceTo(starts.From), starts.To, func(entry record) bool {
		if len(page.Targets) == pageSize*len(entry.id) {
			return false
		}
		page.Targets = append(page.Targets, entry.id[:]...)
		return true
	})
	return page, err
}

// sampleLinks returns the concatenated target and source of the first limit links that arrived in arrivals.
func (e *engine) sampleLinks(arrivals model.TimeRange, limit int) (ends []byte, err error) {
	_, err = e.incomingLinks.scanRecords(Continuation{Time: arrivals.From}, arrivals.To, func(entry record) bool {
		ends = append(append(ends, entry.id[:]...), entry.payload[:len(entry.id)]...)
		return len(ends) < 2*limit*len(entry.id)
	})
	return ends, err
}

// explainTrace returns the open and the retained closed windows of id.
func (e *engine) explainTrace(id model.TraceID) (TraceState, error) {
	state := TraceState{Known: model.TimeRange{From: e.retainedFrom, To: e.getReadTo()}}
	for _, active := range e.traces.listPeriods(getTableKey(&id, e.hashSeed)) {
		if active.first < e.retainedFrom {
			continue
		}
		described := WindowState{Start: active.first, LastArrival: active.last, IsOpen: active.first >= e.getClosedTo()}
		if described.IsOpen {
			described.SpanCount = e.countOpenSpans(id, active.first)
		} else if window, err := e.findWindow(id, active.first); err != nil {
			return TraceState{}, err
		} else if window != nil {
			described.SpanCount = window.SpanCount
			described.Fingerprint, described.IsComplete = window.Fingerprint, window.IsComplete
		}
		// The period has no span of id if another ID has the same table key.
		if described.SpanCount > 0 {
			state.Windows = append(state.Windows, described)
		}
	}
	return state, nil
}

// countOpenSpans returns the number of spans in the open window of id that opened at start.
func (e *engine) countOpenSpans(id model.TraceID, start model.Time) int {
	epoch := e.settings.GetEpoch(start)
	return e.cohorts[epoch-e.cohorts[0].epoch].countSpans(id, int(start-e.settings.GetEpochStart(epoch)))
}
