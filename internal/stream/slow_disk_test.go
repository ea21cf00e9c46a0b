package stream_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/stream"
	"flowdedup/internal/testkit/simhost"
)

func TestWriterThatIsDownForItsSlowDiskRefusesUntilTheDiskRecovers(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.writer.SetSyncLatency(simhost.Latency{Min: 700 * time.Millisecond, Max: 700 * time.Millisecond})
		c.appendRequests()
		require.Greater(t, c.writer.service.GetStatus().WriteLatency, state.SlowDiskLatency)

		c.metadata.updateState(func(state *state.State) {
			member := *state.Members[c.writer.process.Node]
			member.IsDown = true
			state.Members[c.writer.process.Node] = &member
		})
		time.Sleep(settleTime)
		require.ErrorIs(t, c.appendRequest(), stream.ErrRefused)

		c.writer.SetSyncLatency(simhost.Latency{})
		time.Sleep(settleTime)
		c.appendRequests()
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestHungCommitTimesOutAndIsNotReportedAsRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.writer.SetDiskHung(true)
		defer c.writer.SetDiskHung(false)
		startTime := time.Now()
		err := c.appendRequest()
		require.ErrorContains(t, err, "not synced on two nodes within 8s")
		require.NotErrorIs(t, err, stream.ErrRefused)
		require.Equal(t, 8*time.Second, time.Since(startTime), "virtual time")
	})
}

func TestReadLatencyFallsAfterRecoveryWithoutReaders(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.appendRequests()
		c.writer.SetReadLatency(400 * time.Millisecond)
		c.requireAcknowledgedRequests(c.writer)
		time.Sleep(time.Minute)
		require.Greater(t, c.writer.service.GetStatus().ReadLatency, state.SuspectDiskLatency)
		c.writer.SetReadLatency(0)
		time.Sleep(30 * time.Second)
		require.Less(t, c.writer.service.GetStatus().ReadLatency, state.SuspectDiskLatency)
	})
}

func TestFetchTurnsFromASlowHolderToTheOtherCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		slowHolder := c.writer
		for range 40 {
			time.Sleep(c.metadata.GetState().Settings.EpochLength)
			for _, c.writer = range []*testNode{slowHolder, c.follower, c.standby} {
				require.NoError(t, c.appendRequest())
			}
		}
		locations := c.requireAcknowledgedSummaries(c.standby)
		slowHolder.SetReadLatency(300 * time.Millisecond)
		// The holder alone would need over 15 s. The second read does not ask it.
		for _, maxDuration := range []time.Duration{3 * time.Second, time.Second} {
			startTime := time.Now()
			traces, err := c.standby.service.FetchTraces(t.Context(), locations, maxFetchSize)
			require.NoError(t, err)
			require.Less(t, time.Since(startTime), maxDuration, "virtual time")
			require.Len(t, traces, 120)
			for _, trace := range traces {
				require.False(t, trace.IsLost)
			}
		}
	})
}
