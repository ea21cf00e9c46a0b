package stream_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// appendOnFollowerOnly leaves a request that only the follower has synced, and cuts the power of crashed.
func (c *testCluster) appendOnFollowerOnly(crashed ...*testNode) {
	c.writer.SetDiskHung(true)
	result := make(chan error, 1)
	go func() { result <- c.appendRequest() }()
	time.Sleep(50 * time.Millisecond)
	require.Empty(c.t, result, "the request has ended before the writer's disk has synced it")
	crashNodes(crashed...)
	c.writer.SetDiskHung(false)
	// The crashed process can finish the append on its discarded copy of the disk, but reaches no client.
	c.t.Log("the crashed append has ended:", <-result)
	delete(c.acknowledged, model.TraceID{c.requestCount})
}

func TestUnacknowledgedRequestSurvivesDiskLossOnceRead(t *testing.T) {
	faults := map[string]func(*testCluster){
		"follower seals": func(c *testCluster) { c.appendOnFollowerOnly(c.writer) },
		"both holders restart": func(c *testCluster) {
			c.appendOnFollowerOnly(c.writer, c.follower)
			c.startNode(c.writer)
			c.startNode(c.follower)
		},
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *testCluster) {
				time.Sleep(900 * time.Millisecond) // The request's epoch then ends before the first repair pass.
				injectFault(c)
				locations, _ := c.readLocations(c.standby)
				require.Len(t, locations, 1)
				crashNodes(c.writer, c.follower)
				c.follower.replaceDisk()
				c.startNode(c.writer)
				c.startNode(c.follower)
				traces, err := c.standby.service.FetchTraces(t.Context(), locations, maxFetchSize)
				require.NoError(t, err)
				require.False(t, traces[0].IsLost)
				require.Empty(t, c.metadata.GetState().Losses)
			})
		})
	}
}

func TestTailIsUnreadableWithoutSecondCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.world.Isolate(c.standby.Machine)
		epoch := c.metadata.GetState().Settings.GetEpoch(c.metadata.GetTime())
		c.appendOnFollowerOnly(c.writer)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := c.follower.service.ReadIndexes(ctx, epoch, epoch, []model.Partition{0})
		require.ErrorIs(t, err, context.DeadlineExceeded)

		c.world.Heal()
		locations, _ := c.readLocations(c.follower)
		require.Len(t, locations, 1)
	})
}

func TestTailIndexIsRestoredFromLogBelowBodyWatermark(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		// The release pass, which would derive the index, does not run again.
		c.metadata.updateState(func(state *state.State) { state.Settings.ReportInterval = time.Hour })
		time.Sleep(2 * time.Second)
		settings, arrival := c.metadata.GetState().Settings, c.metadata.GetTime()
		epoch := settings.GetEpoch(arrival)
		c.appendOnFollowerOnly(c.writer)
		time.Sleep(settleTime)
		c.metadata.updateState(func(state *state.State) {
			state.Cursor = arrival.Add(settings.Window + settings.Lookback + settings.EpochLength)
		})
		require.Less(t, epoch, c.metadata.GetState().GetBodyWatermark())

		crashNodes(c.follower)
		c.follower.replaceDisk()
		c.startNode(c.writer)
		c.startNode(c.follower)
		time.Sleep(settleTime)
		require.Empty(t, c.metadata.GetState().Losses)

		crashNodes(c.standby)
		partition := model.TraceID{c.requestCount}.GetPartition(settings.PartitionCount)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		indexes, err := c.writer.service.ReadIndexes(ctx, epoch, epoch, []model.Partition{partition})
		require.NoError(t, err)
		require.Len(t, indexes.GetSlices(epoch, 0), 1)
	})
}
