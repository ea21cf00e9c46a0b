package metadata

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
)

// replaceFounderAndRollBack replaces node2 with the other nodes, stops all, and rolls the founders' disks back.
func (c *testCluster) replaceFounderAndRollBack() (founders, added []*testNode) {
	founders, added = c.nodes[:3], c.nodes[3:]
	c.startNodes(founders...)
	rollBackFounders := c.backUpFounders()
	c.startNodes(added...)
	time.Sleep(time.Minute)
	require.NoError(c, added[0].Admin.SetDraining(c.newContext(), "node2", true))
	time.Sleep(30 * time.Second)
	c.crashNodes(founders[2])
	require.NoError(c, added[0].Admin.DeclareLost(c.newContext(), []model.NodeID{"node2"}))
	time.Sleep(2 * bootstrap.RediscoveryInterval)
	c.crashNodes(added...)
	rollBackFounders()
	return founders, added
}

func TestLaterNodesThatStartFirstDoNotUndoARestore(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5} {
		for _, delay := range []time.Duration{0, 2 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(nodeCount, delay), func(t *testing.T) {
				t.Parallel()
				runClusterTest(t, nodeCount, func(c *testCluster) {
					founders, added := c.replaceFounderAndRollBack()
					c.restoreNodes(founders...)
					for _, node := range slices.Concat(added, founders) {
						node.seeds = append(node.seeds, added[0].self.Address)
						node.start()
						time.Sleep(delay)
					}
					for _, node := range added {
						require.ErrorIs(c, c.waitForExit(node), bootstrap.ErrOtherIncarnation)
					}
					c.requireProgress(founders...)
					require.Empty(c, founders[0].GetState().Removed)
				})
			})
		}
	}
}

func TestLaterNodeContinuesOnceTheOldDisksAreEmptiedAndDeclaredLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRollBack()
		startWithoutWaiting(added[0], founders[0], founders[1])
		time.Sleep(time.Minute)
		c.crashNodes(founders[:2]...)
		founders[0].wipeDisk()
		founders[1].wipeDisk()
		startWithoutWaiting(founders[:2]...)
		time.Sleep(time.Minute)
		require.NoError(c, added[0].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1"}))
		c.requireProgress(added[0], founders[0], founders[1])
		require.NotContains(c, founders[0].GetState().Members, founders[2].getID())
	})
}

func TestDeclareLostSucceedsOnEachSurvivorOfAPowerLoss(t *testing.T) {
	t.Parallel()
	for _, targetIndex := range []int{2, 4} {
		t.Run(fmt.Sprint(targetIndex), func(t *testing.T) {
			t.Parallel()
			runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
				// The surviving voter's stored record must be newer than those of the other survivors.
				require.NoError(c, nodes[2].config.GetDirectory().WriteRecord(nodes[2].Bootstrap.FindRecord(),
					nodes[2].Bootstrap.GetIncarnationID()))
				c.crashNodes(nodes...)
				startWithoutWaiting(nodes[2:]...)
				time.Sleep(20 * time.Second)
				require.NoError(c, nodes[targetIndex].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1"}))
				c.requireProgress(nodes[2:]...)
			})
		})
	}
}

func TestDeclareLostOnALaterNodeDoesNotUndoARestore(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRollBack()
		c.restoreNodes(founders...)
		startWithoutWaiting(added[0], founders[0])
		time.Sleep(10 * time.Second)
		require.Error(c, added[0].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0"}))
		time.Sleep(10 * time.Second)
		startWithoutWaiting(founders[1:]...)
		require.ErrorIs(c, c.waitForExit(added[0]), bootstrap.ErrOtherIncarnation)
		c.requireProgress(founders...)
		require.Empty(c, founders[0].GetState().Removed)
	})
}

func TestDeclareLostOfAnUnknownNodeRemovesNoNode(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes...)
		startWithoutWaiting(nodes[2:]...)
		time.Sleep(10 * time.Second)
		for _, lost := range [][]model.NodeID{{"node0", "nodel"}, {"node0", "node1", "node3"}} {
			require.Error(c, nodes[4].Admin.DeclareLost(c.newContext(), lost))
			time.Sleep(5 * time.Second)
			require.Empty(c, nodes[4].Bootstrap.GetLastKnownState().Removed, lost)
		}
	})
}

func TestReplicasThatPredateTheThirdRejoinWithoutAnOperator(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRollBack()
		startWithoutWaiting(added[0], founders[0], founders[1])
		c.requireProgress(added[0], founders[0], founders[1])
		require.NotContains(c, founders[0].GetState().Members, founders[2].getID())
	})
}

func TestVoterThatWasDownDuringTheBackupDoesNotUndoARestore(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes[2])
		time.Sleep(10 * time.Second)
		backups := []simhost.Snapshot{nodes[0].server.TakeSnapshot(), nodes[1].server.TakeSnapshot()}
		c.startNodes(nodes[2])
		time.Sleep(time.Minute)
		laterLoss := model.TimeRange{From: nodes[0].GetTime() - 1, To: nodes[0].GetTime()}
		require.NoError(c, nodes[0].AddLoss(c.newContext(), laterLoss))
		time.Sleep(10 * time.Second)
		c.crashNodes(nodes...)
		for index, backup := range backups {
			nodes[index].server.RestoreSnapshot(backup)
		}
		c.restoreNodes(nodes[:2]...)
		startWithoutWaiting(nodes[:2]...)
		time.Sleep(5 * time.Second)
		nodes[2].start()
		require.ErrorIs(c, c.waitForExit(nodes[2]), bootstrap.ErrOtherIncarnation)
		c.crashNodes(nodes[2])
		nodes[2].wipeDisk()
		c.startNodes(nodes[2])
		c.requireOneCluster(nodes...)
		require.False(c, slices.ContainsFunc(nodes[0].GetState().Losses, laterLoss.Overlaps))
	})
}

func TestRestartedClusterCopiesItsOnlyIntactRecord(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		for _, node := range nodes[1:] {
			require.NoError(c, host.WriteFile(node.config.Host.Disk, recordPath, []byte("damaged")))
		}
		c.crashNodes(nodes...)
		c.startNodes(nodes...)
		c.requireProgress(nodes...)
	})
}

func TestRestoreCanBeRepeatedUntilTheNodeHasJoined(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		restoreNode := func(node *testNode, name string) error {
			defer node.server.Crash()
			return bootstrap.RestoreDirectory(node.server.Start().Disk, "/data", node.getID(), name)
		}
		c.crashNodes(nodes...)
		require.NoError(c, restoreNode(nodes[0], "mistyped"))
		for _, node := range slices.Repeat(nodes, 2) {
			require.NoError(c, restoreNode(node, "first"))
		}
		c.startNodes(nodes...)
		c.requireOneCluster(nodes...)
		c.crashNodes(nodes...)
		require.ErrorContains(c, restoreNode(nodes[0], "first"), "needs another name")
		nodes[0].wipeDisk()
		require.ErrorContains(c, restoreNode(nodes[0], "second"), "belongs to no cluster")
	})
}

func TestNodeWithTheSeedsOfAnotherIncarnationExitsAndKeepsItsOwn(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		drill := c.restoreCopies(nodes...)
		c.startNodes(drill...)
		for _, pair := range [][2]*testNode{{nodes[3], drill[3]}, {drill[3], nodes[3]}} {
			node, id, seeds := pair[0], pair[0].Bootstrap.GetIncarnationID(), pair[0].seeds
			c.crashNodes(node)
			node.seeds = pair[1].seeds
			node.start()
			require.ErrorIs(c, c.waitForExit(node), bootstrap.ErrOtherIncarnation)
			c.setSeeds(seeds, node)
			require.Equal(c, id, node.Bootstrap.GetIncarnationID())
		}
	})
}

func TestLaterNodeThatRunsDuringARestoreExits(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.nodes[:3], c.nodes[3]
		c.startNodes(founders...)
		rollBackFounders := c.backUpFounders()
		c.startNodes(added)
		rollBackFounders()
		c.restoreNodes(founders...)
		c.startNodes(founders...)
		require.ErrorIs(c, c.waitForExit(added), bootstrap.ErrOtherIncarnation)
		require.Len(c, founders[0].GetState().Members, 3)
	})
}

func TestCopiesThatAreNotRestoredFormNoCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		copies := c.copyNodes(getCopySeeds(), nodes...)
		startWithoutWaiting(copies...)
		for _, copied := range copies {
			require.ErrorContains(c, c.waitForExit(copied), "flowdedup restore")
		}
		c.crashNodes(c.nodes...)
		startWithoutWaiting(copies...)
		time.Sleep(time.Minute)
		for _, copied := range copies {
			require.Equal(c, bootstrap.PhaseMoving, copied.Bootstrap.GetPhase())
		}
		c.crashNodes(copies...)
		c.restoreNodes(copies...)
		c.startNodes(copies...)
	})
}

func TestEmptyNodeJoinsNoIncarnationWhileItsSeedsDisagree(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes...)
		c.restoreNodes(nodes[1])
		nodes[2].wipeDisk()
		startWithoutWaiting(nodes...)
		c.requireNoCluster(nodes[2])
		c.crashNodes(nodes[0])
		c.waitUntil("the empty node has a record", func() bool { return nodes[2].Bootstrap.FindRecord() != nil })
		require.Equal(c, nodes[1].Bootstrap.GetIncarnationID(), nodes[2].Bootstrap.GetIncarnationID())
	})
}

func TestForkOfFormatVersion5KeepsItsIncarnation(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		const forkID = 12345
		for _, node := range nodes {
			node.stop()
			files, stored := node.config.GetDirectory(), map[string]any{"InstanceID": forkID, "Address": node.self.Address}
			require.NoError(c, files.WriteRecord(node.Bootstrap.FindRecord(), 0))
			require.NoError(c, files.WriteValue(bootstrap.LocationFileName, model.FormatVersion5, stored))
			require.NoError(c, files.WriteValue(bootstrap.ForkFileName, model.FormatVersion5, stored))
		}
		c.removeLocations(nodes[1:]...)
		c.crashNodes(nodes[0])
		c.startNodes(nodes...)
		c.requireOneCluster(nodes...)
		require.EqualValues(c, forkID, nodes[0].Bootstrap.GetIncarnationID())
	})
}
