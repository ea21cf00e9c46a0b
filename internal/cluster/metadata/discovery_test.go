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
	"flowdedup/internal/testkit/simhost"
)

func TestOldDiskRejoinsAfterAllItsPeersWereRemoved(t *testing.T) {
	t.Parallel()
	// The outdated node is the last seed, or a node that is not a seed.
	for _, removedCount := range []int{2, 3} {
		runClusterTest(t, 7, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			outdated, operator := c.nodes[2], c.nodes[3]
			if removedCount == 3 {
				outdated = c.nodes[6]
			}
			snapshot := outdated.server.TakeSnapshot()
			c.removeNodes(operator, c.nodes[:removedCount]...)
			c.crashNodes(outdated)
			outdated.server.RestoreSnapshot(snapshot)
			c.startNodes(outdated)
			c.requireProgress(outdated)
		})
	}
}

func (c *testCluster) removeNodes(operator *testNode, nodes ...*testNode) {
	for _, node := range nodes {
		require.NoError(c, operator.Admin.SetDraining(c.newContext(), node.getID(), true))
		c.waitUntil("the node is removed", func() bool {
			return operator.Admin.RemoveNode(c.newContext(), node.getID()) == nil
		})
		c.crashNodes(node)
	}
}

func TestEmptyDiskRejoinsAfterAllItsSeedsWereRemoved(t *testing.T) {
	t.Parallel()
	for _, removedCount := range []int{2, 3} {
		runClusterTest(t, 6, func(c *testCluster) {
			c.startNodes(c.nodes...)
			c.removeNodes(c.nodes[5], c.nodes[:removedCount]...)
			emptied := c.nodes[removedCount]
			c.crashNodes(emptied)
			emptied.wipeDisk()
			c.startNodes(emptied)
			c.requireProgress(emptied)
		})
	}
}

// backUpFounders returns a function that crashes the founders and rolls their disks back to the present.
func (c *testCluster) backUpFounders() (rollBackFounders func()) {
	time.Sleep(10 * time.Second)
	var snapshots []simhost.Snapshot
	for _, founder := range c.nodes[:state.GroupSize] {
		snapshots = append(snapshots, founder.server.TakeSnapshot())
	}
	return func() {
		c.crashNodes(c.nodes[:state.GroupSize]...)
		for index, snapshot := range snapshots {
			c.nodes[index].server.RestoreSnapshot(snapshot)
		}
	}
}

// moveMetadataGroup moves the metadata group from the founders to the next three nodes.
func (c *testCluster) moveMetadataGroup() {
	for _, founder := range c.nodes[:state.GroupSize] {
		require.NoError(c, founder.Admin.SetDraining(c.newContext(), founder.getID(), true))
	}
	for _, node := range c.nodes {
		c.waitUntil("the group has moved", func() bool {
			return slices.Equal(node.Bootstrap.GetRecord().MetadataGroup.Voters, []model.NodeID{"node3", "node4", "node5"})
		})
	}
}

func TestRolledBackFormerReplicasFormNoSecondGroup(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		founders, successors := c.nodes[:3], c.nodes[3:]
		c.startNodes(c.nodes...)
		rollBackFounders := c.backUpFounders()
		c.moveMetadataGroup()
		stream := c.openStream(successors[0], successors[1])
		c.crashNodes(successors...)
		rollBackFounders()
		for _, founder := range founders {
			founder.start()
		}
		time.Sleep(time.Minute)
		for _, founder := range founders {
			require.Zero(c, founder.GetState().Version)
			require.Contains(c, founder.group.GetStatus().WaitingFor, "[node3 node4 node5]")
		}
		require.ErrorContains(c, founders[0].Admin.DeclareLost(c.newContext(), []model.NodeID{"node3"}), "[node4 node5]")
		c.startNodes(successors...)
		for _, founder := range founders {
			require.NoError(c, founder.WaitUntilJoined(c.newContext()))
			require.Contains(c, founder.GetState().Streams, stream.ID)
		}
	})
}

func TestSecondGroupWithoutWitnessesStopsOnContact(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		founders, successors := c.nodes[:3], c.nodes[3:]
		c.startNodes(founders...)
		rollBackFounders := c.backUpFounders()
		c.startNodes(successors...)
		c.moveMetadataGroup()
		time.Sleep(time.Minute)
		stream := c.openStream(successors[0], successors[1])
		rollBackFounders()
		for _, founder := range founders {
			for _, successor := range successors {
				c.world.Partition(founder.server, successor.server)
			}
		}
		c.startNodes(founders...)
		c.world.Heal()
		for _, founder := range founders {
			require.ErrorIs(c, c.waitForExit(founder), bootstrap.ErrOutdatedGroup)
		}
		c.crashNodes(founders...)
		c.startNodes(founders...)
		require.Contains(c, founders[0].GetState().Streams, stream.ID)
	})
}

func TestRolledBackGroupContinuesFromRunningMember(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 5, func(c *testCluster) {
		c.startNodes(c.nodes...)
		rollBackFounders := c.backUpFounders()
		stream := c.openStream(c.nodes[3], c.nodes[4])
		time.Sleep(10 * time.Second)
		rollBackFounders()
		c.startNodes(c.nodes[:3]...)
		require.Contains(c, c.nodes[0].GetState().Streams, stream.ID)
	})
}

func TestRolledBackReplicaThatReachesNoWitnessLeadsFromNoOldState(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay < 2*time.Second; delay *= 2 {
		runClusterTest(t, 5, func(c *testCluster) {
			c.startNodes(c.nodes...)
			rollBackFounders := c.backUpFounders()
			stream := c.openStream(c.nodes[3], c.nodes[4])
			time.Sleep(2 * time.Second)
			rollBackFounders()
			for _, witness := range c.nodes[3:] {
				c.world.Partition(c.nodes[0].server, witness.server)
			}
			// The preferred leader finishes a discovery round before the other replicas have a newer record.
			c.nodes[0].start()
			time.Sleep(delay)
			c.startNodes(c.nodes[1:3]...)
			require.Contains(c, c.nodes[1].GetState().Streams, stream.ID, "delay %s", delay)
		})
	}
}

func TestMissingWitnessIsDeclaredLostThroughAnyNode(t *testing.T) {
	t.Parallel()
	for _, operatorIndex := range []int{0, 3} {
		runClusterTest(t, 5, func(c *testCluster) {
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			c.crashNodes(c.nodes...)
			for _, node := range c.nodes[:4] {
				node.start()
			}
			time.Sleep(10 * time.Second)
			require.NoError(c, c.nodes[operatorIndex].Admin.DeclareLost(c.newContext(), []model.NodeID{"node4"}))
			for _, node := range c.nodes[:4] {
				require.NoError(c, node.WaitUntilJoined(c.newContext()))
			}
		})
	}
}

func TestWitnessThatLosesItsNewerRecordIsNotAwaited(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		// Joining again stores a newer record on the witness alone.
		witness := c.nodes[3]
		c.crashNodes(witness)
		witness.wipeDisk()
		c.startNodes(witness)
		time.Sleep(10 * time.Second)
		c.crashNodes(c.nodes...)
		for _, node := range c.nodes {
			node.start()
			time.Sleep(bootstrap.RediscoveryInterval / 10)
		}
		c.crashNodes(witness)
		witness.wipeDisk()
		c.startNodes(witness)
	})
}

func TestDamagedRecordIsCopiedAndNeverCreatesACluster(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		clusterID := c.nodes[0].GetState().ClusterID
		restartWithDamage := func(nodes ...*testNode) {
			for _, node := range nodes {
				node.stop()
				for _, path := range []string{recordPath, locationPath} {
					require.NoError(c, host.WriteFile(node.config.Host.Disk, path, []byte("damaged")))
				}
			}
			c.crashNodes(nodes...)
			for _, node := range nodes {
				node.start()
			}
		}
		restartWithDamage(c.nodes[:2]...)
		for _, node := range c.nodes {
			require.NoError(c, node.WaitUntilJoined(c.newContext()))
			require.Equal(c, clusterID, node.GetState().ClusterID)
		}
		c.requireProgress(c.nodes...)

		restartWithDamage(c.nodes...)
		time.Sleep(time.Minute)
		for _, node := range c.nodes {
			require.Nil(c, node.Bootstrap.FindRecord())
		}
	})
}

func TestClusterStartsWithoutAFounderThatFailsDuringCreation(t *testing.T) {
	for failedIndex := range state.GroupSize {
		for delay := time.Duration(0); delay < time.Second; delay = 2*delay + time.Millisecond {
			t.Run(fmt.Sprint("node", failedIndex, " after ", delay), func(t *testing.T) {
				t.Parallel()
				runClusterTest(t, state.GroupSize, func(c *testCluster) {
					failed := c.nodes[failedIndex]
					survivors := slices.Delete(slices.Clone(c.nodes), failedIndex, failedIndex+1)
					for _, node := range c.nodes {
						node.start()
					}
					// The cluster exists once a survivor has its record.
					for survivors[0].Bootstrap.FindRecord() == nil && survivors[1].Bootstrap.FindRecord() == nil {
						time.Sleep(100 * time.Microsecond)
					}
					time.Sleep(delay)
					c.crashNodes(failed)
					c.waitUntil("every group has a leader among the survivors", func() bool {
						current := survivors[0].GetState()
						return current.Version > 0 && !slices.ContainsFunc(current.Shards, func(shard state.Group) bool {
							return shard.Leader == "" || shard.Leader == failed.getID()
						})
					})
					c.requireProgress(survivors...)
					c.startNodes(failed)
					c.requireProgress(c.nodes...)
				})
			})
		}
	}
}
