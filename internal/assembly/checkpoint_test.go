package assembly

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

func listTestNodes() []model.NodeID { return []model.NodeID{"a", "b", "c"} }

// corruptSegments flips bits in the second half of each of node's files.
func (c *testCluster) corruptSegments(node string) {
	c.update(func(*state.State) {})
	synctest.Wait()
	machine := c.world.GetMachine(node)
	for _, file := range machine.ListFiles() {
		for offset := file.Size - 1; offset > file.Size/2; offset -= 100 {
			require.NoError(c.t, machine.FlipBit(file.Path, offset))
		}
	}
}

func (c *testCluster) restartNode(node model.NodeID, wipesDisk bool) {
	c.nodes[node].stop()
	machine := c.world.GetMachine(string(node))
	if machine.Crash(); wipesDisk {
		machine.WipeDisk()
	}
	c.startNode(string(node), defaultMaxOutputSize)
}

// startCheckpointedNodes returns after a checkpoint on nodes a and b has replaced the indexes of 20 seconds.
func (c *testCluster) startCheckpointedNodes() (closedTo model.Time) {
	for _, node := range listTestNodes() {
		c.startNode(string(node), defaultMaxOutputSize)
	}
	closedTo = c.history.settings.Origin.Add(30 * time.Second)
	c.closeWindows(closedTo)
	c.advanceCursor(0)
	c.registerCheckpoint()
	require.Equal(c.t, c.GetState().GetBodyWatermark(), c.GetState().GetIndexWatermark())
	return closedTo
}

func TestTakeoversFromCheckpointsMatchTheModel(t *testing.T) {
	runSeeds(t, 60, func(t *testing.T, seed uint64) {
		runCluster(t, generateHistory(seed), func(t *testing.T, c *testCluster) {
			random := rand.New(rand.NewPCG(seed, 1))
			for _, node := range listTestNodes() {
				c.startNode(string(node), defaultMaxOutputSize)
			}
			for now := c.history.settings.Origin; now < c.history.getEnd(); now += model.Time(random.IntN(4000)) {
				c.closeWindows(now)
				time.Sleep(5 * time.Second)
				c.advanceCursor(pickElement(random, 0, 0, 10*time.Second))
				c.registerCheckpoint()
				c.closeWindows(now.Add(pickElement(random, 0, time.Second)))
				c.update(func(state *state.State) {
					state.Partitions[random.IntN(len(state.Partitions))].Owner = pickElement(random, listTestNodes()...)
					c.oldestRead = 0
				})
				if random.IntN(3) == 0 {
					c.restartNode(pickElement(random, listTestNodes()...), random.IntN(2) == 0)
				}
				c.checkLookups(model.TimeRange{From: getRetainedFrom(c.GetState()), To: now}, 1+random.IntN(40))
				c.update(func(state *state.State) {
					require.True(t, c.oldestRead == 0 || c.oldestRead >= state.Settings.GetEpoch(state.CheckpointTime))
				})
			}
			require.NotZero(t, c.GetState().CheckpointTime)
			c.finish()
			require.Zero(t, c.getDiscardCount())
		})
	})
}

func TestCorruptSegmentsAreFetchedFromTheOtherHolder(t *testing.T) {
	runCluster(t, generateHistory(5), func(t *testing.T, c *testCluster) {
		closedTo := c.startCheckpointedNodes()
		c.corruptSegments("a")
		retained := model.TimeRange{From: getRetainedFrom(c.GetState()), To: closedTo}
		c.checkLookups(retained, 100)
		require.Positive(t, getRestartCount(t, c.nodes["a"].Service))
		// The restart finds the damaged headers.
		c.restartNode("a", false)
		c.checkLookups(retained, 100)
		c.registerCheckpoint()

		c.nodes["b"].stop()
		c.restartNode("a", false)
		c.checkLookups(retained, 100)
		c.finish()
		require.Zero(t, c.getDiscardCount())
	})
}

func TestOwnerWaitsForADownHolderAndGivesUpOnlyALostCheckpoint(t *testing.T) {
	runCluster(t, generateHistory(6), func(t *testing.T, c *testCluster) {
		c.startCheckpointedNodes()
		c.nodes["b"].stop()
		c.restartNode("a", true)
		time.Sleep(time.Minute)
		require.Empty(t, c.nodes["a"].GetStatus().Partitions)
		require.Zero(t, c.getDiscardCount())

		c.restartNode("b", true)
		time.Sleep(time.Minute)
		require.Positive(t, c.getDiscardCount())
		require.Len(t, c.nodes["a"].GetStatus().Partitions, c.history.settings.PartitionCount)
	})
}

func TestOwnerWithAFullDiskTakesOverInMemory(t *testing.T) {
	runCluster(t, generateHistory(7), func(t *testing.T, c *testCluster) {
		closedTo := c.startCheckpointedNodes()
		c.world.GetMachine("c").SetDiskError(syscall.ENOSPC)
		c.assignAll(state.Assignment{Owner: "c"})
		c.checkLookups(model.TimeRange{From: getRetainedFrom(c.GetState()), To: closedTo}, 100)
		c.finish()
		require.Empty(t, c.nodes["c"].GetStatus().Checkpoints)
	})
}
