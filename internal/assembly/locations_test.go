package assembly

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/model"
)

// checkLocations compares the open and closed windows from starts.From on with the expectation.
func (c *testCluster) checkLocations(starts model.TimeRange) {
	starts.To = c.history.getEnd()
	for id, windows := range c.expected.windows {
		actual, err := c.client.LocateTrace(c.t.Context(), id, starts)
		require.NoError(c.t, err)
		var expected []Window
		for _, window := range windows {
			switch {
			case window.Start < starts.From || window.Start >= actual.Known.To:
			case window.Start < actual.ClosedTo:
				expected = append(expected, window)
			default:
				end := min(actual.Known.To, window.Start.Add(c.history.settings.Window))
				arrivals := model.TimeRange{From: window.Start, To: end}
				open := locateDeliveries(c.history.deliveries, id, arrivals)
				expected = append(expected, Window{Start: window.Start, Positions: open.Positions, SpanCount: open.SpanCount})
			}
		}
		require.Equal(c.t, expected, actual.Windows)
	}
}

// checkLateSpans compares the late spans in the part of arrivals that has positions with the expectation.
func (c *testCluster) checkLateSpans(arrivals model.TimeRange) {
	// A window earlier, the start of a period can be released.
	arrivals.From = max(arrivals.From, getRetainedFrom(c.GetState()).Add(c.history.settings.Window),
		GetLatePositionsFrom(c.GetState()))
	if arrivals.From >= arrivals.To {
		return
	}
	for id := range c.expected.windows {
		actual, err := c.client.LocateLateSpans(c.t.Context(), id, arrivals, func(int) error { return nil })
		require.NoError(c.t, err)
		require.Equal(c.t, locateDeliveries(c.expected.lateDeliveries[id], id, arrivals), actual)
	}
}

func locateDeliveries(deliveries []delivery, id model.TraceID, arrivals model.TimeRange) (located LateSpans) {
	for _, d := range deliveries {
		if d.id == id && arrivals.Contains(d.arrival) {
			located.SpanCount += len(d.spans)
			if !slices.Contains(located.Positions, d.position) {
				located.Positions = append(located.Positions, d.position)
			}
		}
	}
	return located
}

func TestLateRecordsBehindAFloodAreFoundOnLaterPages(t *testing.T) {
	settings := newTestSettings()
	e := newEngine(engineConfig{settings: settings, store: startStore(t, settings, vfs.NewMem(), "/")})
	id, start := newTraceID(1), settings.Origin
	arrival := start.Add(settings.Window)
	e.traces.advanceTime(arrival)
	e.traces.recordArrival(getTableKey(&id, e.hashSeed), start)
	e.traces.recordArrival(getTableKey(&id, e.hashSeed), arrival)
	flood, sought := newSpanRun(newTraceID(2)), newSpanRun(id)
	lateRuns := lateRecorder{records: &e.records}
	var expected LateSpans
	for source := range model.StreamID(3) {
		for range maxScannedLateRecords - 1 + int(source) {
			lateRuns.addRun(flood, source, start, arrival)
			lateRuns.flushRecord()
		}
		lateRuns.addRun(sought, source, start, arrival)
		lateRuns.flushRecord()
		expected.Positions = append(expected.Positions, model.Position{Epoch: settings.GetEpoch(arrival), Stream: source})
		expected.SpanCount++
	}

	var actual LateSpans
	pageCount := 0
	for next := new(Continuation); next != nil; pageCount++ {
		w := &answerWriter{timeRange: model.TimeRange{From: start, To: arrival + 1}}
		require.NoError(t, e.writeLateRecords(w, lateRecordQuery{ID: id, Next: *next}))
		actual.addPage(w.data)
		next = w.next
	}
	require.Equal(t, expected, actual)
	require.Equal(t, 4, pageCount)
}

func newSpanRun(id model.TraceID) summary.Run {
	var batch summary.Batch
	batch.Reset(model.EpochRules{Current: &model.IdentityRules{}})
	batch.SetService([]byte("service"))
	batch.AddSpan(&id, 0)
	batch.EndRun()
	return batch.Runs
}
