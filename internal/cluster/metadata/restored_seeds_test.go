package metadata

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/knownissues"
)

// replaceFounderAndRestore replaces node2 with the other nodes, stops all, and restores the founders' earlier disks.
func (c *testCluster) replaceFounderAndRestore() (founders, added []*testNode) {
	founders, added = c.nodes[:3], c.nodes[3:]
	c.startNodes(founders...)
	restoreFounders := c.backUpFounders()
	c.startNodes(added...)
	time.Sleep(time.Minute)
	require.NoError(c, added[0].SetDraining(c.newContext(), "node2", true))
	time.Sleep(30 * time.Second)
	c.crashNodes(founders[2])
	require.NoError(c, added[0].DeclareLost(c.newContext(), []model.NodeID{"node2"}))
	time.Sleep(2 * rediscoveryInterval)
	c.crashNodes(added...)
	restoreFounders()
	return founders, added
}

func TestLaterNodesThatStartFirstDoNotUndoARestore(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{4, 5} {
		for _, delay := range []time.Duration{0, 2 * time.Second, time.Minute} {
			t.Run(fmt.Sprint(nodeCount, delay), func(t *testing.T) {
				t.Parallel()
				runClusterTest(t, nodeCount, func(c *testCluster) {
					founders, added := c.replaceFounderAndRestore()
					for _, node := range slices.Concat(added, founders) {
						node.seeds = append(node.seeds, added[0].self.Address)
						node.start()
						time.Sleep(delay)
					}
					for _, node := range added {
						require.ErrorIs(c, c.waitForExit(node), errUnlistedDirectory)
					}
					c.requireProgress(founders...)
					require.Empty(c, founders[0].GetState().Removed)
				})
			})
		}
	}
}

func TestLaterNodeContinuesOnceTheOldDisksAreEmptied(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRestore()
		startWithoutWaiting(added[0], founders[0], founders[1])
		time.Sleep(time.Minute)
		err := founders[0].DeclareLost(c.newContext(), []model.NodeID{"node2"})
		require.ErrorContains(c, err, `node "node3" has newer metadata`)
		c.crashNodes(founders[:2]...)
		founders[0].wipeDisk()
		founders[1].wipeDisk()
		c.startNodes(founders[:2]...)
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
				require.NoError(c, nodes[2].saveRecord(nodes[2].record.Load()))
				c.crashNodes(nodes...)
				startWithoutWaiting(nodes[2:]...)
				time.Sleep(20 * time.Second)
				require.NoError(c, nodes[targetIndex].DeclareLost(c.newContext(), []model.NodeID{"node0", "node1"}))
				c.requireProgress(nodes[2:]...)
			})
		})
	}
}

func TestRejectedDeclareLostDoesNotUndoARestore(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRestore()
		startWithoutWaiting(added[0], founders[0])
		time.Sleep(10 * time.Second)
		require.ErrorIs(c, added[0].DeclareLost(c.newContext(), []model.NodeID{"node0"}), ErrRejected)
		time.Sleep(10 * time.Second)
		startWithoutWaiting(founders[1:]...)
		require.ErrorIs(c, c.waitForExit(added[0]), errUnlistedDirectory)
	})
}

func TestDeclareLostOfAnUnknownNodeDoesNotCancelTheRestoreCheck(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes...)
		startWithoutWaiting(nodes[2:]...)
		time.Sleep(10 * time.Second)
		for _, lost := range [][]model.NodeID{{"node0", "nodel"}, {"node0", "node1", "node3"}} {
			require.Error(c, nodes[4].DeclareLost(c.newContext(), lost))
			time.Sleep(5 * time.Second)
			require.True(c, nodes[4].isRecordWithheld.Load(), lost)
		}
	})
}

func TestReplicasThatPredateTheThirdRejoinWithoutAnOperator(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.replaceFounderAndRestore()
		startWithoutWaiting(added[0], founders[0], founders[1])
		knownissues.ExpectFailure(c, founders[0].WaitUntilJoined(c.newContext()))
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
			nodes[index].start()
		}
		time.Sleep(5 * time.Second)
		nodes[2].start()
		c.requireProgress(nodes[:2]...)
		var failure error
		if slices.ContainsFunc(nodes[0].GetState().Losses, laterLoss.Overlaps) {
			failure = errors.New("the restored nodes have a change from after the backup")
		}
		knownissues.ExpectFailure(c, failure)
	})
}

func TestRestartedClusterCopiesItsOnlyIntactRecord(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		for _, node := range nodes[1:] {
			require.NoError(c, host.WriteFile(node.config.Host.Disk, node.getRecordPath(), []byte("damaged")))
		}
		c.crashNodes(nodes...)
		c.startNodes(nodes...)
		c.requireProgress(nodes...)
	})
}
