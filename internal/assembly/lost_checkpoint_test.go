package assembly

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// lookUpRetainedWindows returns the windows of each trace ID that opened before closedTo.
func (c *testCluster) lookUpRetainedWindows(closedTo model.Time) map[model.TraceID][]Window {
	ids := slices.Collect(maps.Keys(c.expected.windows))
	retained := model.TimeRange{From: getRetainedFrom(c.GetState()), To: closedTo}
	answers, err := c.client.LookupWindows(c.t.Context(), ids, retained)
	require.NoError(c.t, err)
	windows := map[model.TraceID][]Window{}
	for index, id := range ids {
		windows[id] = answers[index]
	}
	return windows
}

func TestLateSpanOpensNoWindowAfterBothCopiesOfACheckpointAreLost(t *testing.T) {
	runSeeds(t, 30, func(t *testing.T, seed uint64) {
		runCluster(t, generateHistory(seed), func(t *testing.T, c *testCluster) {
			closedTo := c.startCheckpointedNodes()
			c.nodes["b"].stop()
			c.restartNode("a", true)
			c.restartNode("b", true)
			time.Sleep(time.Minute)
			require.Positive(t, c.getDiscardCount())
			for id, windows := range c.lookUpRetainedWindows(closedTo) {
				for _, window := range windows {
					require.Contains(t, c.expected.windows[id], window)
				}
			}

			// The first new checkpoint must have the arrivals of the windows that were left out.
			for lostTime := c.GetState().CheckpointTime; c.GetState().CheckpointTime == lostTime; c.registerCheckpoint() {
				closedTo = closedTo.Add(400 * time.Millisecond)
				require.Less(t, closedTo, c.history.getEnd(), "no new checkpoint is registered")
				c.closeWindows(closedTo)
				c.advanceCursor(0)
			}
			c.assignAll(state.Assignment{Owner: "b"})
			c.closeWindows(c.history.getEnd())
			time.Sleep(5 * time.Minute)
			actual := c.sumAppliedReports()
			require.Len(t, actual, len(c.expected.totals))
			for start, expected := range c.expected.totals {
				require.Equal(t, expected.Claims, actual[start].Claims)
				require.Equal(t, expected.SpanCount, actual[start].SpanCount)
				for service, late := range expected.Late {
					require.GreaterOrEqual(t, actual[start].Late[service].SpanCount, late.SpanCount)
				}
			}
		})
	})
}

func TestTimelySpanOfAnOlderTraceCountsAsLateAfterBothCopiesOfACheckpointAreLost(t *testing.T) {
	h := newHistory(newTestSettings())
	for second := range 40 {
		h.addRoot(newTraceID(100+second), h.settings.Origin.Add(time.Duration(second)*time.Second))
	}
	timelyID, cursor := newTraceID(2), h.settings.Origin.Add(32*time.Second)
	h.addRoot(timelyID, cursor.Add(-500*time.Millisecond))
	h.addRoot(timelyID, cursor.Add(500*time.Millisecond))
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.startCheckpointedNodes()
		require.Equal(t, cursor, c.GetState().Cursor)
		c.nodes["b"].stop()
		c.restartNode("a", true)
		c.restartNode("b", true)
		time.Sleep(time.Minute)
		require.Positive(t, c.getDiscardCount(), "the discard marks the buckets")
		require.Empty(t, c.lookUpRetainedWindows(cursor)[timelyID], "a link could still add the trace to a group")
		c.closeWindows(h.getEnd())
		time.Sleep(time.Minute)
		var expectedCount, actualCount uint64
		for start, actual := range c.sumAppliedReports() {
			for service, late := range actual.Late {
				expectedCount += c.expected.totals[start].Late[service].SpanCount
				actualCount += late.SpanCount
			}
		}
		require.Equal(t, expectedCount+1, actualCount)
	})
}

func TestLostCheckpointCostsNoWindowOfAnotherPartition(t *testing.T) {
	runCluster(t, generateHistory(6), func(t *testing.T, c *testCluster) {
		c.assignAll(state.Assignment{Owner: "c"})
		c.update(func(state *state.State) { state.Partitions[0].Owner = "a" })
		closedTo := c.startCheckpointedNodes()
		for _, node := range listTestNodes() {
			c.nodes[node].stop()
		}
		c.assignAll(state.Assignment{Owner: "a"})
		c.restartNode("a", true)
		c.restartNode("b", true)
		time.Sleep(time.Minute)
		require.Len(t, c.nodes["a"].GetStatus().Partitions, 1, "the other partitions wait for node c")

		c.restartNode("c", false)
		actual := c.lookUpRetainedWindows(closedTo)
		retained := model.TimeRange{From: getRetainedFrom(c.GetState()), To: closedTo}
		for id, windows := range c.expected.windows {
			for _, window := range windows {
				if id.GetPartition(c.history.settings.PartitionCount) != 0 && retained.Contains(window.Start) {
					require.Contains(t, actual[id], window)
				}
			}
		}
	})
}

func TestFirstSurvivingSpanOpensTheWindowAfterBothCopiesOfAnEarlierOneAreLost(t *testing.T) {
	h, id := newHistory(newTestSettings()), newTraceID(1)
	h.addRoot(id, h.settings.Origin)
	h.addRoot(id, h.settings.Origin.Add(h.settings.Window))
	h.buildIndexes()
	delete(h.indexes, h.settings.GetEpoch(h.settings.Origin))
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.startNode("a", defaultMaxOutputSize)
		c.closeWindows(h.getEnd())
		windows := c.lookUpRetainedWindows(h.getEnd())[id]
		require.Len(t, windows, 1)
		require.Equal(t, h.settings.Origin.Add(h.settings.Window), windows[0].Start)
	})
}

func TestReplayOfALostCheckpointEndsWithALongLookback(t *testing.T) {
	settings := newTestSettings()
	settings.Lookback = 4 * state.MaxSuccessorLag
	h := newHistory(settings)
	for second := range 400 {
		h.addRoot(newTraceID(second), settings.Origin.Add(time.Duration(second)*time.Second))
	}
	h.buildIndexes()
	runCluster(t, h, func(t *testing.T, c *testCluster) {
		c.startCheckpointedNodes()
		c.closeWindows(settings.Origin.Add(5 * time.Minute))
		c.advanceCursor(0)
		c.registerCheckpoint()
		c.nodes["b"].stop()
		c.restartNode("a", true)
		c.restartNode("b", true)
		c.finish()
		require.Positive(t, c.getDiscardCount())
	})
}
