package assembly

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

func TestLinksBehindThoseOfAHubAreFoundOnALaterPage(t *testing.T) {
	settings, work := newTestSettings(), newTestWorkspace(newTestSettings())
	e := newEngine(engineConfig{settings: settings, store: startStore(t, settings, vfs.NewMem(), "/")})
	hub, target, windowStart := newTraceID(1), newTraceID(2), settings.Origin
	addLinks := func(source, target model.TraceID, arrival model.Time, count int) {
		var batch summary.Batch
		batch.AddLink(source, target)
		key, incoming := getTableKey(&target, e.hashSeed), summary.Run(batch.Runs[len(batch.Runs)/2:])
		for range count {
			e.addIncomingLink(incoming, key, arrival, work)
		}
	}
	e.traces.advanceTime(windowStart + 10)
	e.traces.recordArrival(getTableKey(&target, e.hashSeed), windowStart)
	// No millisecond has enough links for an index, and the target's period covers them all.
	arrival := windowStart + 1
	for count := 0; count <= maxSkippedLinks; count, arrival = count+minIndexedRecordCount-1, arrival+1 {
		addLinks(newTraceID(5), hub, arrival, minIndexedRecordCount-1)
		e.linkTargets.recordArrival(getTableKey(&target, e.hashSeed), arrival)
	}
	expected := []IncomingLink{{Source: newTraceID(3), Arrival: arrival}, {Source: newTraceID(4), Arrival: arrival}}
	for _, link := range expected {
		addLinks(link.Source, target, link.Arrival, 1)
	}

	arrivals, query := model.TimeRange{From: windowStart + 1, To: arrival + 1}, LinkQuery{Target: target}
	for _, expectedLinks := range [][]IncomingLink{nil, expected} {
		w := &answerWriter{timeRange: arrivals, pageSize: 10}
		require.NoError(t, e.writeIncomingLinks(w, query))
		page, err := decodeLinkPage(w.data, w.next)
		require.NoError(t, err)
		require.Equal(t, expectedLinks, page.Links)
		if require.Equal(t, expectedLinks == nil, page.Next != nil); page.Next != nil {
			query.Next = *page.Next
		}
	}

	// Within one call, a handler reads both pages.
	handler := lookupHandler[LinkQuery]{
		Service: new(Service), checkRange: func(*engine, model.TimeRange) error { return nil },
		writeAnswer: (*engine).writeIncomingLinks,
	}
	answer := &answerWriter{timeRange: arrivals, pageSize: 10}
	require.NoError(t, handler.answerQuery(t.Context(), &partition{engine: e}, answer, LinkQuery{Target: target}))
	page, err := decodeLinkPage(answer.data[lengthSize:], answer.next)
	require.NoError(t, err)
	require.Equal(t, LinkPage{Links: expected}, page)

	// Once the window is released, only the first link has its start.
	e.retainedFrom = arrivals.From
	w := &answerWriter{timeRange: arrivals}
	require.NoError(t, e.writeNearestStart(w, Link{Target: target, SourceStart: arrivals.From}))
	nearest, err := decodeValue[model.Time](w.data, nil)
	require.NoError(t, err)
	require.Equal(t, windowStart, nearest)
}
