package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/priority"
	"flowdedup/internal/stream"
)

// appendToEachEpoch makes each of writers append one request to each of epochCount epochs, and returns their locations.
func (c *testCluster) appendToEachEpoch(epochCount int, writers ...*testNode) []stream.TraceLocation {
	defer func(original *testNode) { c.writer = original }(c.writer)
	for range epochCount {
		time.Sleep(c.metadata.GetState().Settings.EpochLength)
		for _, c.writer = range writers {
			require.NoError(c.t, c.appendRequest())
		}
	}
	return c.requireAcknowledgedSummaries(c.standby)
}

// measureFetch returns the virtual time in which the standby fetches locations.
func (c *testCluster) measureFetch(locations []stream.TraceLocation) time.Duration {
	startTime := time.Now()
	traces, err := c.standby.service.FetchTraces(c.t.Context(), locations, maxFetchSize)
	require.NoError(c.t, err)
	require.Len(c.t, traces, len(locations))
	for _, trace := range traces {
		require.False(c.t, trace.IsLost)
	}
	return time.Since(startTime)
}

// In virtual time, the duration of a fetch counts the disk reads that its holder makes in sequence.
func TestSparseFetchOverlapsItsReadsAndReadsEachDirectoryOnce(t *testing.T) {
	const epochCount, coreCount, readLatency = 160, 4, 10 * time.Millisecond
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.writer.gate = priority.NewGateWithSchedulers(coreCount, idleScheduler{}, idleScheduler{})
		crashNodes(c.writer)
		c.startNode(c.writer)
		time.Sleep(settleTime)
		locations := c.appendToEachEpoch(epochCount, c.writer)
		time.Sleep(time.Minute)
		c.writer.SetReadLatency(readLatency)
		c.measureFetch(locations)
		require.Less(t, c.measureFetch(locations), epochCount*readLatency/5)
	})
}

func TestFetchLeavesASlowHolderWithoutWaitingForTheOthers(t *testing.T) {
	const epochCount, readLatency = 80, 40 * time.Millisecond
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		locations := c.appendToEachEpoch(epochCount, c.writer, c.follower, c.standby)
		time.Sleep(time.Minute)
		c.writer.SetReadLatency(10 * readLatency)
		c.follower.SetReadLatency(readLatency)
		c.standby.SetReadLatency(readLatency)
		// A holder reads each index twice, and each log once.
		require.Less(t, c.measureFetch(locations), 3*epochCount*readLatency+2*time.Second)
	})
}

// The follower would have to derive the summaries from its log.
func TestLongFetchDoesNotDivertTheReadsOfSummaries(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		locations := c.appendToEachEpoch(160, c.writer)
		time.Sleep(time.Minute)
		c.writer.SetReadLatency(80 * time.Millisecond)
		require.Greater(t, c.measureFetch(locations), 15*time.Second, "the timeout of the first round")

		c.writer.SetReadLatency(0)
		c.follower.SetReadLatency(time.Second)
		require.NoError(t, c.appendRequest())
		epoch := c.metadata.GetState().Settings.GetEpoch(c.acknowledged[model.TraceID{c.requestCount}])
		time.Sleep(5 * time.Second)
		startTime := time.Now()
		_, err := c.standby.service.ReadIndexes(t.Context(), epoch, epoch, []model.Partition{0, 1, 2, 3})
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), time.Second, "virtual time")
	})
}
