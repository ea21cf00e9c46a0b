package stream_test

import (
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/stream"
)

// countIndexVersions counts the node's index files by their version, which is 5 for one without runs.
func (n *testNode) countIndexVersions(t *testing.T) map[byte]int {
	counts := map[byte]int{}
	for _, file := range n.ListFiles() {
		if path.Ext(file.Path) == ".index" {
			content, err := host.ReadFile(n.CloneSyncedFiles(), file.Path)
			require.NoError(t, err)
			counts[content[4]]++
		}
	}
	return counts
}

func TestRunsAreWrittenOnlyIfAssemblyHasNotReadThem(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.appendRequest())
		c.requireAcknowledgedRequests(c.standby)
		time.Sleep(settleTime)
		require.Equal(t, map[byte]int{5: 1}, c.writer.countIndexVersions(t))

		require.NoError(t, c.appendRequest())
		time.Sleep(settleTime)
		require.Equal(t, map[byte]int{4: 1, 5: 1}, c.writer.countIndexVersions(t))
		require.Equal(t, map[byte]int{5: 2}, c.follower.countIndexVersions(t))
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestRunsOutliveTheirLogOnEveryCopy(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first := c.metadata.GetTime()
		c.appendRequests()
		c.requireAcknowledgedRequests(c.standby)
		settings, end := c.metadata.GetState().Settings, c.metadata.GetTime()
		time.Sleep(settleTime)
		// The writer's copy is restored when the follower has not released its logs yet.
		c.metadata.updateState(func(state *state.State) { state.Settings.ReportInterval = time.Hour })
		time.Sleep(settleTime)
		c.metadata.updateState(func(state *state.State) {
			state.Cursor = end.Add(settings.Window + settings.Lookback + settings.EpochLength)
			state.IndexWatermark = settings.GetEpoch(first)
		})
		crashNodes(c.writer)
		c.writer.replaceDisk()
		c.startNode(c.writer)
		time.Sleep(settleTime)
		require.Equal(t, map[byte]int{4: 3}, c.writer.countIndexVersions(t))

		crashNodes(c.follower)
		indexes, err := c.standby.service.ReadIndexes(
			t.Context(), settings.GetEpoch(first), settings.GetEpoch(end), []model.Partition{0, 1, 2, 3})
		require.NoError(t, err)
		require.Positive(t, indexes.GetSize())
		require.Empty(t, c.metadata.GetState().Losses)
	})
}

func TestHedgedBlockDefinesWhatOnlyTheOtherStreamHad(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		for range 8 {
			require.NoError(t, c.appendRequest())
		}
		for _, slowNode := range []*testNode{c.follower, c.standby} {
			slowNode.delaySyncs(100 * time.Millisecond)
			require.NoError(t, c.appendRequest())
			slowNode.delaySyncs(0)
			time.Sleep(200 * time.Millisecond)
		}
		for range 4 {
			require.NoError(t, c.appendRequest())
		}
		c.requireAcknowledgedRequests(c.standby)
		crashNodes(c.writer)
		c.requireAcknowledgedRequests(c.standby)
	})
}

func TestRunsAfterTheCheckpointStayInMemoryWithinTheBudget(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		checkpointTime := c.metadata.GetTime()
		for _, testCase := range []struct {
			budget               int64
			advancesCheckpoint   bool
			expectedWrittenCount int
		}{{1 << 20, false, 0}, {1, false, 1}, {1 << 20, true, 2}} {
			c.writer.service.SetCacheBudget(testCase.budget)
			c.metadata.updateState(func(state *state.State) { state.CheckpointTime = checkpointTime })
			if testCase.budget > 1 {
				require.NoError(t, c.appendRequest())
			}
			time.Sleep(settleTime)
			if testCase.advancesCheckpoint {
				now := c.metadata.GetTime()
				c.metadata.updateState(func(state *state.State) { state.CheckpointTime = now })
				time.Sleep(settleTime)
			}
			// No assembler reads the runs, so each eviction writes them.
			require.Equal(t, testCase.expectedWrittenCount, c.writer.countIndexVersions(t)[4])
		}
	})
}

func TestTakeoverDerivesOnlyTheRunsOfMovingPartitions(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		settings, first := c.metadata.GetState().Settings, c.metadata.GetTime()
		movePartitions := func(count int) {
			c.metadata.updateState(func(current *state.State) {
				current.Partitions = slices.Repeat([]state.Assignment{{Owner: c.writer.process.Node}}, settings.PartitionCount)
				current.Partitions[0].Owner, current.CheckpointTime = "other", first
				for index := range count {
					current.Partitions[index].Successor = "successor"
				}
			})
		}
		movePartitions(0)
		c.writer.service.SetCacheBudget(1 << 20)
		for range 36 {
			time.Sleep(40 * time.Millisecond)
			require.NoError(t, c.appendRequest())
		}
		c.requireAcknowledgedRequests(c.standby)
		last := settings.GetEpoch(c.metadata.GetTime()) - 1
		readRuns := func(partition model.Partition) (runs []stream.Slice) {
			indexes, err := c.standby.service.ReadIndexes(
				t.Context(), settings.GetEpoch(first), last, []model.Partition{partition})
			require.NoError(t, err)
			for epoch := settings.GetEpoch(first); epoch <= last; epoch++ {
				runs = append(runs, indexes.GetSlices(epoch, 0)...)
			}
			require.NotEmpty(t, runs)
			return runs
		}
		expected := [][]stream.Slice{readRuns(0), readRuns(1), readRuns(2)}
		time.Sleep(settleTime)

		// The writer has kept only the runs of the partition that it does not own.
		movePartitions(2)
		require.Equal(t, expected[0], readRuns(0))
		require.Equal(t, expected[1], readRuns(1))
		require.Zero(t, c.writer.countIndexVersions(t)[4])
		require.Equal(t, expected[2], readRuns(2))
		require.Zero(t, c.writer.countIndexVersions(t)[5])

		crashNodes(c.writer)
		time.Sleep(settleTime)
		c.follower.service.SetCacheBudget(1 << 20)
		movePartitions(2)
		require.Equal(t, expected[0], readRuns(0))
		require.Equal(t, expected[1], readRuns(1))
		require.Zero(t, c.follower.countIndexVersions(t)[4])

		// A new owner that is a minute behind the others needs no log.
		time.Sleep(time.Minute)
		c.follower.damageFiles(t, ".log", 40)
		require.Equal(t, expected[1], readRuns(1))
		c.follower.damageFiles(t, ".log", 40)

		movePartitions(3)
		require.Equal(t, expected[2], readRuns(2))
		require.Zero(t, c.follower.countIndexVersions(t)[5])
	})
}

// Only assembly frees disk space, so it must not need any.
func TestRunsAreDerivedOnAFullDiskWhichKeepsTheirLog(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		first := c.metadata.GetTime()
		c.appendRequests()
		c.requireAcknowledgedRequests(c.standby)
		settings, end := c.metadata.GetState().Settings, c.metadata.GetTime()
		time.Sleep(settleTime)
		for _, node := range []*testNode{c.writer, c.follower, c.standby} {
			node.SetDiskCapacity(1)
		}
		c.requireAcknowledgedRequests(c.standby)

		c.metadata.updateState(func(state *state.State) {
			state.Cursor = end.Add(settings.Window + settings.Lookback + settings.EpochLength)
			state.IndexWatermark = settings.GetEpoch(first)
		})
		time.Sleep(settleTime)
		c.follower.SetDiskCapacity(0)
		time.Sleep(settleTime)
		require.Equal(t, map[byte]int{4: 3}, c.follower.countIndexVersions(t))
	})
}
