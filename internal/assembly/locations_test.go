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
				positions, spanCount := locateDeliveries(c.history.deliveries, id, arrivals)
				expected = append(expected, Window{Start: window.Start, Positions: positions, SpanCount: spanCount})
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
	listed := map[model.TraceID]LateSpans{}
	var partitions []model.Partition
	for partition := range model.Partition(c.history.settings.PartitionCount) {
		partitions = append(partitions, partition)
	}
	require.NoError(c.t, c.client.VisitLateSpans(c.t.Context(), partitions, arrivals, func(page LateSpans) error {
		for _, late := range page {
			listed[late.Window.ID] = append(listed[late.Window.ID], late)
		}
		return nil
	}))
	for id, windows := range c.expected.windows {
		located, err := c.client.LocateLateSpans(c.t.Context(), id, arrivals, func(int) error { return nil })
		require.NoError(c.t, err)
		var ofVersion6 LateSpans
		require.NoError(c.t, c.client.visitVersion6LateRecords(c.t.Context(), id, arrivals, func(page LateSpans) error {
			ofVersion6 = append(ofVersion6, page...)
			return nil
		}))
		expectedPositions, expectedCount := locateDeliveries(c.expected.lateDeliveries[id], id, arrivals)
		for _, actual := range []LateSpans{located, listed[id], ofVersion6} {
			positions, spanCount := actual.ListPositions()
			require.Equal(c.t, expectedPositions, positions)
			require.Equal(c.t, expectedCount, spanCount)
		}
		for _, late := range listed[id] {
			var start model.Time
			for _, window := range windows {
				if window.Start <= late.Arrival {
					start = window.Start
				}
			}
			// A replay without a checkpoint may begin after the start.
			isOld := late.Arrival.Sub(start) >= getTraceGap(c.history.settings)
			require.True(c.t, late.Window.Start == start || isOld && late.Window.Start > start)
		}
	}
}

func locateDeliveries(
	deliveries []delivery, id model.TraceID, arrivals model.TimeRange,
) (positions []model.Position, spanCount int) {
	for _, d := range deliveries {
		if d.id == id && arrivals.Contains(d.arrival) {
			spanCount += len(d.spans)
			if !slices.Contains(positions, d.position) {
				positions = append(positions, d.position)
			}
		}
	}
	return positions, spanCount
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
		expected = append(expected, LateRecord{
			Window: model.TraceKey{ID: id, Start: start}, Arrival: arrival, SpanCount: 1,
			Position: model.Position{Epoch: settings.GetEpoch(arrival), Stream: source},
		})
	}

	readPages := func(id model.TraceID) (all LateSpans, pageCount int) {
		for next := new(Continuation); next != nil; pageCount++ {
			w := &answerWriter{timeRange: model.TimeRange{From: start, To: arrival + 1}}
			require.NoError(t, e.writeLateRecords(w, lateRecordQuery{ID: id, Next: *next}))
			_, page := Records(w.data).Decode(&settings, w.timeRange)
			all, next = append(all, page...), w.next
		}
		return all, pageCount
	}
	actual, pageCount := readPages(id)
	require.Equal(t, expected, actual)
	require.Equal(t, 4, pageCount)
	actual, _ = readPages(model.TraceID{})
	require.Len(t, actual, 3*maxScannedLateRecords+len(expected))
}

func newSpanRun(id model.TraceID) summary.Run {
	var batch summary.Batch
	batch.Reset(model.EpochRules{Current: &model.IdentityRules{}})
	batch.SetService([]byte("service"))
	batch.AddSpan(&id, 0)
	batch.EndRun()
	return batch.Runs
}
