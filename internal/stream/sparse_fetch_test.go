package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/priority"
)

// In virtual time, the duration of a fetch counts the disk reads that its holder makes in sequence.
func TestSparseFetchOverlapsItsReadsAndReadsEachDirectoryOnce(t *testing.T) {
	const epochCount, coreCount, readLatency = 160, 4, 10 * time.Millisecond
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.writer.gate = priority.NewGateWithSchedulers(coreCount, idleScheduler{}, idleScheduler{})
		crashNodes(c.writer)
		c.startNode(c.writer)
		time.Sleep(settleTime)
		settings := c.metadata.GetState().Settings
		for range epochCount {
			time.Sleep(settings.EpochLength)
			require.NoError(t, c.appendRequest())
		}
		locations := c.requireAcknowledgedSummaries(c.standby)
		time.Sleep(time.Minute)
		c.writer.SetReadLatency(readLatency)
		_, err := c.standby.service.FetchTraces(t.Context(), locations, maxFetchSize)
		require.NoError(t, err)

		startTime := time.Now()
		traces, err := c.standby.service.FetchTraces(t.Context(), locations, maxFetchSize)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), epochCount*readLatency/5, "virtual time")
		require.Len(t, traces, epochCount)
		for _, trace := range traces {
			require.False(t, trace.IsLost)
		}
	})
}
