package metadata

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// copyNodes returns unstarted nodes on the machines copy0, copy1 and so on, with the present disks of originals.
func (c *testCluster) copyNodes(seeds []string, originals ...*testNode) (copies []*testNode) {
	for _, original := range originals {
		copied, name := *original, "copy"+string(original.getID()[len("node"):])
		copied.server, copied.self.Address, copied.seeds, copied.stop = c.world.GetMachine(name), name+":1", seeds, func() {}
		copied.self.Process.RunID += 1000
		copied.server.RestoreSnapshot(original.server.TakeSnapshot())
		copies = append(copies, &copied)
	}
	c.nodes = slices.Concat(c.nodes, copies)
	return copies
}

// moveNodes powers the machines of nodes off, so that their addresses stay silent, and returns copies of them.
func (c *testCluster) moveNodes(seeds []string, nodes ...*testNode) []*testNode {
	c.crashNodes(nodes...)
	return c.copyNodes(seeds, nodes...)
}

// restoreNodes makes the directories of nodes, which are stopped, a new incarnation.
func (c *testCluster) restoreNodes(nodes ...*testNode) {
	c.restoreCount++
	for _, node := range nodes {
		require.NoError(c, bootstrap.RestoreDirectory(node.server.Start().Disk, "/data", node.getID(),
			fmt.Sprint(c.restoreCount)))
		node.server.Crash()
	}
}

// restoreCopies returns unstarted copies of originals in a new incarnation, with getCopySeeds.
func (c *testCluster) restoreCopies(originals ...*testNode) []*testNode {
	copies := c.copyNodes(getCopySeeds(), originals...)
	c.restoreNodes(copies...)
	return copies
}

// restoreElsewhere is restoreCopies after the machines of nodes have been powered off.
func (c *testCluster) restoreElsewhere(nodes ...*testNode) []*testNode {
	c.crashNodes(nodes...)
	return c.restoreCopies(nodes...)
}

func startWithoutWaiting(nodes ...*testNode) {
	for _, node := range nodes {
		node.start()
	}
}

// runMoveTest calls test with nodeCount nodes whose cluster has settled.
func runMoveTest(t *testing.T, nodeCount int, test func(c *testCluster, nodes []*testNode)) {
	runClusterTest(t, nodeCount, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		test(c, c.nodes)
	})
}

func getCopySeeds() []string { return []string{"copy0:1", "copy1:1", "copy2:1"} }

func TestCopiesWithALeftoverSeedLeavePausedOriginalsAlone(t *testing.T) {
	t.Parallel()
	for _, pausedCount := range []int{2, 3} {
		runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
			copies := c.copyNodes([]string{"copy0:1", "copy1:1", "node2:1"}, nodes...)
			for _, node := range nodes[:pausedCount] {
				node.server.SetPaused(true)
			}
			time.Sleep(5 * time.Second)
			startWithoutWaiting(copies...)
			time.Sleep(time.Minute)
			for _, copied := range copies {
				require.Zero(c, copied.GetState().Version)
			}
			for _, node := range nodes {
				node.server.SetPaused(false)
			}
			for _, copied := range copies {
				require.ErrorContains(c, c.waitForExit(copied), "is a copy")
			}
			c.requireProgress(nodes...)
		})
	}
}

func TestCopyDoesNotReplaceANodeThatOnlyItCannotReach(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		copied := c.copyNodes(nodes[1].seeds, nodes[1])[0]
		c.world.Partition(copied.server, nodes[1].server)
		copied.start()
		time.Sleep(time.Minute)
		require.True(c, nodes[0].GetState().IsRegistered(nodes[1].self.Process))
		c.crashNodes(nodes[1])
		require.NoError(c, copied.WaitUntilJoined(c.newContext()))
	})
}

func TestMovedMajorityJoinsOnceASurvivorHasItAmongItsSeeds(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		seeds, survivor := []string{"copy0:1", "copy1:1", "node2:1"}, nodes[2]
		moved := c.moveNodes(seeds, nodes[:2]...)
		startWithoutWaiting(moved...)
		time.Sleep(time.Minute)
		require.True(c, survivor.Bootstrap.GetLastKnownState().Members["node0"].IsMoveWaiting)
		require.ErrorContains(c, survivor.Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1"}), "is running")
		c.crashNodes(survivor)
		survivor.seeds = seeds
		c.startNodes(survivor)
		for _, node := range moved {
			require.NoError(c, node.WaitUntilJoined(c.newContext()))
		}
	})
}

func TestMovedNodeJoinsACompleteRestart(t *testing.T) {
	t.Parallel()
	for _, index := range []int{1, 4} {
		runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
			c.crashNodes(nodes...)
			restarted := slices.Clone(nodes)
			restarted[index] = c.copyNodes(nodes[0].seeds, nodes[index])[0]
			c.startNodes(restarted...)
			c.requireProgress(restarted...)
		})
	}
}

func TestDeclareLostFindsSurvivorsAtNewAddresses(t *testing.T) {
	t.Parallel()
	for _, isOperatorMoved := range []bool{false, true} {
		runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
			stream := c.openStream(nodes[1], nodes[2])
			c.crashNodes(nodes...)
			survivors := []*testNode{nodes[0], c.copyNodes(nodes[1].seeds, nodes[1])[0]}
			if isOperatorMoved {
				survivors = c.restoreCopies(nodes[:2]...)
			}
			startWithoutWaiting(survivors...)
			time.Sleep(10 * time.Second)
			require.Equal(c, "copy1:1", survivors[0].Bootstrap.GetLastKnownState().GetAddress("node1"))
			require.ErrorContains(c, survivors[0].Admin.DeclareLost(c.newContext(), []model.NodeID{"node1", "node2"}),
				"is running")
			require.NoError(c, survivors[0].Admin.DeclareLost(c.newContext(), []model.NodeID{"node2"}))
			require.NoError(c, survivors[1].WaitUntilJoined(c.newContext()))
			require.True(c, survivors[1].GetState().Streams[stream.ID].HasCopy("node1"))
		})
	}
}

func TestOtherNodesFollowSeedsThatHaveAllMoved(t *testing.T) {
	t.Parallel()
	for _, seedCount := range []int{1, 3} {
		runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
			moved := c.moveNodes(getCopySeeds(), nodes[:3]...)
			moved = append(moved, c.moveNodes(getCopySeeds()[:seedCount], nodes[3])...)
			c.crashNodes(nodes[4])
			nodes[4].seeds = getCopySeeds()[:seedCount]
			moved = append(moved, nodes[4])
			c.restoreNodes(moved...)
			c.startNodes(moved...)
		})
	}
}

func TestRestoreFindsAMetadataGroupOutsideTheSeeds(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.moveMetadataGroup()
		time.Sleep(10 * time.Second)
		c.startNodes(c.restoreElsewhere(nodes...)...)
	})
}

func TestAllNodesMoveBehindUnchangedSeeds(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
		c.addCopySeeds()
		c.startNodes(c.restoreElsewhere(nodes...)...)
	})
}

func TestCopyAtTheAddressOfOneSeedIsNotFollowed(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		copies := c.restoreCopies(nodes...)
		c.startNodes(copies...)
		// The original has a seed at whose address a copy runs.
		original := nodes[0]
		original.seeds = slices.Concat(original.seeds, []string{"copy1:1"})
		c.crashNodes(copies...)
		c.crashNodes(original)
		c.startNodes(original)
		c.startNodes(copies...)
		c.crashNodes(nodes[1:]...)
		time.Sleep(time.Minute)
		require.Equal(c, original.GetState().ClusterID, original.config.Transport.GetClusterID())
	})
}

func (c *testCluster) removeLocations(nodes ...*testNode) {
	for _, node := range nodes {
		node.stop()
		require.NoError(c, host.WriteFile(node.config.Host.Disk, locationPath, nil))
	}
	c.crashNodes(nodes...)
}

func TestCopiesWithoutLocationsFormTheirOwnCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 5, func(c *testCluster, nodes []*testNode) {
		c.removeLocations(nodes...)
		copies := c.restoreCopies(nodes...)
		c.startNodes(nodes...)
		c.crashNodes(nodes[3])
		copies[3].start()
		time.Sleep(time.Minute)
		c.startNodes(slices.Concat(copies[:3], copies[4:])...)
		require.NoError(c, copies[3].WaitUntilJoined(c.newContext()))
		require.Equal(c, "node3:1", nodes[0].GetState().GetAddress("node3"))
	})
}

func TestNodeWithoutLocationRejoinsAlthoughItsSeedsAreGone(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		c.removeLocations(nodes[3])
		nodes[3].seeds = []string{"gone:1"}
		c.startNodes(nodes[3])
	})
}

func TestEmptiedFoundersRejoinTheRunningCluster(t *testing.T) {
	t.Parallel()
	for _, downTime := range []time.Duration{0, 4 * time.Second, 10500 * time.Millisecond, time.Minute} {
		t.Run(fmt.Sprint(downTime), func(t *testing.T) {
			t.Parallel()
			runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
				c.moveMetadataGroup()
				c.crashNodes(nodes[:3]...)
				time.Sleep(downTime)
				for _, founder := range nodes[:3] {
					founder.wipeDisk()
				}
				c.startNodes(nodes[:3]...)
				require.Equal(c, nodes[3].GetState().ClusterID, nodes[0].GetState().ClusterID)
			})
		})
	}
}

func TestRestoreSucceedsWithAnyOrderOfSeeds(t *testing.T) {
	t.Parallel()
	for _, firstReordered := range []int{3, 0} {
		runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
			seeds := append(getCopySeeds(), "copy3:1")
			moved := c.moveNodes(seeds, nodes...)
			c.restoreNodes(moved...)
			for index := firstReordered; index < len(moved); index++ {
				moved[index].seeds = slices.Concat(seeds[index:], seeds[:index])
			}
			c.startNodes(moved...)
		})
	}
}

func TestNodeThatJoinedAfterTheOldDisksDoesNotJoinThem(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.nodes[:3], c.nodes[3]
		c.startNodes(founders...)
		rollBackFounders := c.backUpFounders()
		c.startNodes(added)
		c.crashNodes(added)
		rollBackFounders()
		c.startNodes(founders...)
		added.start()
		require.ErrorIs(c, c.waitForExit(added), bootstrap.ErrUnlistedDirectory)
		require.NotContains(c, founders[0].GetState().Members, added.getID())
		c.crashNodes(added)
		added.wipeDisk()
		c.startNodes(added)
	})
}

// The versions of the old disks soon pass that of the running node, whose state is no base for their deltas.
func TestRunningNodeThatJoinedAfterTheOldDisksAppliesNoneOfTheirDeltas(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.nodes[:3], c.nodes[3]
		c.startNodes(founders...)
		rollBackFounders := c.backUpFounders()
		c.startNodes(added)
		time.Sleep(5 * time.Second)
		rollBackFounders()
		c.startNodes(founders...)
		require.ErrorIs(c, c.waitForExit(added), state.ErrSuperseded)
		c.crashNodes(added)
		added.start()
		require.ErrorIs(c, c.waitForExit(added), bootstrap.ErrUnlistedDirectory)
		require.NotContains(c, founders[0].GetState().Members, added.getID())
	})
}

func TestLaterMetadataReplicasLeaveTheRestoredClusterIntact(t *testing.T) {
	t.Parallel()
	for _, drainedIndexes := range [][]int{{2}, {0, 1}, {0, 1, 2}} {
		t.Run(fmt.Sprint(drainedIndexes), func(t *testing.T) {
			t.Parallel()
			runClusterTest(t, 3+len(drainedIndexes), func(c *testCluster) {
				founders, added := c.nodes[:3], c.nodes[3:]
				c.startNodes(founders...)
				rollBackFounders := c.backUpFounders()
				c.startNodes(added...)
				time.Sleep(time.Minute) // The record of the later group gets a version that the restored one lacks.
				for _, index := range drainedIndexes {
					require.NoError(c, added[0].Admin.SetDraining(c.newContext(), founders[index].getID(), true))
				}
				time.Sleep(30 * time.Second)
				require.Contains(c, added[0].Bootstrap.GetRecord().MetadataGroup.Voters, added[0].getID())
				c.crashNodes(added...)
				rollBackFounders()
				c.restoreNodes(founders...)
				c.startNodes(founders...)
				stream := c.openStream(founders[0], founders[1])
				for _, node := range added {
					node.start()
				}
				time.Sleep(time.Minute)
				for _, founder := range founders {
					if len(founder.exited) > 0 {
						require.NoError(c, c.waitForExit(founder))
					}
					require.Contains(c, founder.GetState().Streams, stream.ID)
				}
				c.requireProgress(founders...)
				for _, node := range added {
					require.ErrorIs(c, c.waitForExit(node), bootstrap.ErrOtherIncarnation)
				}
			})
		})
	}
}
