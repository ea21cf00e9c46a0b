package assembly

import (
	"context"

	"flowdedup/internal/assembly/fingerprint"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// TraceLocations lists the requests that hold the in-window spans of a trace ID.
type TraceLocations struct {
	// Known is that of TraceState.
	Known model.TimeRange
	// A window that opened at or after ClosedTo is open. It has only a Start, the Positions that arrived before Known.To,
	// and a SpanCount that includes copies.
	ClosedTo model.Time
	// Windows is in ascending order of start.
	Windows []Window
}

var locateMethod = lookupMethod[model.TraceID]{Name: "assembly.Locate", Lane: transport.BulkLane}

// LocateTrace returns the open and the retained closed windows of id that opened in starts. Like ExplainTrace, it waits
// only for an owner that is replaying the partition. It requires format version 6.
func (c *Client) LocateTrace(ctx context.Context, id model.TraceID, starts model.TimeRange) (TraceLocations, error) {
	settings := &c.view.GetState().Settings
	decode := func(data []byte, _ *Continuation) (TraceLocations, error) { return decodeLocations(settings, data) }
	request := lookupRequest[model.TraceID]{Range: starts, Queries: []model.TraceID{id}}
	answers, err := runLookup(ctx, c, locateMethod, request, model.TraceID.GetPartition, decode)
	if err != nil {
		return TraceLocations{}, err
	}
	return answers[0], nil
}

// writeLocations writes the three times of TraceLocations, and then the windows as writeWindows does.
func (e *engine) writeLocations(w *answerWriter, id model.TraceID) error {
	w.writeTime(e.retainedFrom)
	w.writeTime(e.getReadTo())
	w.writeTime(e.getClosedTo())
	for _, active := range e.traces.listPeriods(getTableKey(&id, e.hashSeed)) {
		if active.first < e.retainedFrom || !w.timeRange.Contains(active.first) {
			continue
		}
		writeWindow := func(payload []byte) { w.writeWindow(active.first, payload) }
		if active.first < e.getClosedTo() {
			if err := e.visitWindow(w.blocks, id, active.first, writeWindow); err != nil {
				return err
			}
		} else if positions, spanCount := e.locateOpenSpans(id, active.first); spanCount > 0 {
			writeWindow(appendWindow(nil, &fingerprint.Shape{SpanCount: spanCount}, positions, nil))
		}
	}
	return nil
}

// decodeLocations is the inverse of writeLocations.
func decodeLocations(settings *model.Settings, data []byte) (TraceLocations, error) {
	if len(data) < 3*timeSize {
		return TraceLocations{}, errMalformedAnswer
	}
	windows, err := decodeWindows(settings, data[3*timeSize:])
	return TraceLocations{
		Known:    model.TimeRange{From: decodeTime(data), To: decodeTime(data[timeSize:])},
		ClosedTo: decodeTime(data[2*timeSize:]),
		Windows:  windows,
	}, err
}

// locateOpenSpans returns the requests and the number of the spans in the open window of id that opened at start. The
// epochs of the positions are relative to that of start.
func (e *engine) locateOpenSpans(id model.TraceID, start model.Time) (positions []model.Position, spanCount int) {
	epoch := e.settings.GetEpoch(start)
	startOffset := int(start - e.settings.GetEpochStart(epoch))
	for _, part := range e.cohorts[epoch-e.cohorts[0].epoch].parts {
		for _, address := range part.addresses {
			run := part.source.getRun(address)
			if *run.GetTraceID() != id || run.GetArrivalOffset() != startOffset || run.GetKind() != summary.Spans {
				continue
			}
			spanCount += run.GetSpanCount()
			positions = appendPosition(positions, model.Position{
				Epoch: part.source.epoch - epoch, Stream: part.source.streams[address.slice], Ordinal: run.GetOrdinal(),
			})
		}
	}
	return positions, spanCount
}

// appendPosition appends position unless it is the last of positions. A trace's runs of one request are consecutive.
func appendPosition(positions []model.Position, position model.Position) []model.Position {
	if len(positions) > 0 && positions[len(positions)-1] == position {
		return positions
	}
	return append(positions, position)
}
