package metadata

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/admin"
	"flowdedup/internal/cluster/consensus"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/transport"
	"flowdedup/internal/platform/model"
)

func TestCreationNeedsAllFounders(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		for _, index := range []int{0, 1, 3} {
			c.nodes[index].start()
		}
		time.Sleep(time.Minute)
		require.Nil(c, c.nodes[0].Bootstrap.FindRecord())
		c.startNodes(c.nodes[2])
		c.waitUntil("all nodes have joined", func() bool { return len(c.nodes[3].GetState().Members) == 4 })
	})
}

func TestEmptiedFoundersDoNotCreateSecondCluster(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		stream := c.openStream(c.nodes[1], c.nodes[2])
		c.requireProgress(c.nodes...)
		c.crashNodes(c.nodes...)
		c.nodes[0].wipeDisk()
		c.nodes[0].start()
		time.Sleep(time.Minute)
		require.Nil(c, c.nodes[0].Bootstrap.FindRecord())
		c.startNodes(c.nodes[1:]...)
		require.NoError(c, c.nodes[0].WaitUntilJoined(c.newContext()))
		require.Equal(c, stream, c.nodes[0].GetState().Streams[stream.ID])
	})
}

func TestNodesRejoinWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for round := range 6 {
			node := c.nodes[round%3]
			snapshot := node.server.TakeSnapshot()
			c.openStream(node, c.nodes[(round+1)%3])
			c.crashNodes(node)
			if round%2 == 0 {
				node.server.RestoreSnapshot(snapshot)
			} else {
				node.wipeDisk()
			}
			c.startNodes(node)
			require.Len(c, node.GetState().Streams, round+1)
			time.Sleep(15 * time.Second)
		}
	})
}

func TestSettingsAreAdoptedOrConflict(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 5, func(c *testCluster) {
		c.nodes[3].settings = model.Settings{}
		c.startNodes(c.nodes[:4]...)
		require.Equal(c, 2*time.Second, c.nodes[3].GetState().Settings.Window)
		c.nodes[4].settings.Window = 3 * time.Second
		c.nodes[4].start()
		require.ErrorContains(c, c.waitForExit(c.nodes[4]), "window 3s conflicts with the cluster's window 2s")
	})
}

func TestSupersededProcessStops(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 5, func(c *testCluster) {
		c.startNodes(c.nodes[:4]...)
		c.nodes[4].self.Process.Node, c.nodes[4].self.Process.RunID = c.nodes[3].getID(), 100
		c.startNodes(c.nodes[4])
		require.ErrorIs(c, c.waitForExit(c.nodes[3]), state.ErrSuperseded)
		c.requireProgress(c.nodes[4])
	})
}

// requireCorrectTime checks for ten seconds that nodes have the true time and that it never decreases.
func (c *testCluster) requireCorrectTime(offset time.Duration, nodes ...*testNode) {
	c.Helper()
	previous := make([]model.Time, len(nodes))
	for range 500 {
		for index, node := range nodes {
			require.GreaterOrEqual(c, node.GetTime(), previous[index])
			previous[index] = node.GetTime()
			require.InDelta(c, time.Now().Add(offset).UnixMilli(), int64(previous[index]), 50)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestClusterTimeIgnoresOneWrongClock(t *testing.T) {
	t.Parallel()
	for wrongIndex := range 3 {
		for _, offset := range []time.Duration{time.Hour, -time.Hour} {
			runClusterTest(t, 3, func(c *testCluster) {
				c.nodes[wrongIndex].server.SetClockOffset(offset)
				c.startNodes(c.nodes...)
				c.requireCorrectTime(0, c.nodes...)
				leader, _ := c.findLeader()
				c.world.Isolate(leader.server)
				c.requireCorrectTime(0, c.nodes...)
				c.world.Heal()
				c.requireCorrectTime(0, c.nodes...)
				c.crashNodes(c.nodes...)
				time.Sleep(10 * time.Minute)
				c.startNodes(c.nodes...)
				c.requireCorrectTime(0, c.nodes...)
			})
		}
	}
}

func TestClusterTimeFollowsMajorityOfClocks(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		for _, offset := range []time.Duration{300 * time.Millisecond, 0, time.Hour} {
			c.nodes[0].server.SetClockOffset(offset)
			c.nodes[1].server.SetClockOffset(offset)
			time.Sleep(40 * time.Second)
			c.requireCorrectTime(offset, c.nodes...)
		}
		committed := c.nodes[0].GetState().Time
		c.crashNodes(c.nodes...)
		c.nodes[0].server.SetClockOffset(0)
		c.nodes[1].server.SetClockOffset(0)
		c.startNodes(c.nodes...)
		require.GreaterOrEqual(c, c.nodes[0].GetTime(), committed)
	})
}

func TestLeaderFailureMarksOnlyLeaderDown(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		leader, others := c.findLeader()
		c.world.Isolate(leader.server)
		c.waitUntil("the leader's work has moved", func() bool {
			state := others[0].GetState()
			for _, node := range others {
				require.False(c, state.Members[node.getID()].IsDown)
			}
			require.Empty(c, state.Refusal)
			return control.CountLoads(state)[leader.getID()].IsEmpty()
		})
		c.world.Heal()
		c.waitUntil("the node has partitions again", func() bool {
			return control.CountLoads(others[0].GetState())[leader.getID()].PartitionCount > 0
		})
	})
}

func TestCountersSurviveRestarts(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		requireSpanCount := func(expected uint64) {
			counters, err := c.nodes[1].GetCounters(c.newContext())
			require.NoError(c, err)
			require.Equal(c, expected, counters.SpansAccepted)
		}
		c.startNodes(c.nodes...)
		for index, node := range c.nodes {
			node.spanCount.Add(10)
			requireSpanCount(uint64(10 * (index + 1)))
			node.stop()
			c.crashNodes(node)
			c.startNodes(node)
			time.Sleep(20 * time.Second)
		}
		c.nodes[0].spanCount.Add(5)
		// The restart then loads the counters from a checkpoint.
		time.Sleep(snapshotEntryCount * c.nodes[0].GetState().Settings.EpochLength)
		c.crashNodes(c.nodes...)
		c.startNodes(c.nodes...)
		requireSpanCount(45)
	})
}

func TestConfigurationChangesReachEveryNode(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		require.ErrorIs(c, c.nodes[3].Admin.SetLimits(c.newContext(), model.Limits{Retention: -time.Hour}),
			control.ErrRejected)
		require.NoError(c, c.nodes[3].Admin.SetLimits(c.newContext(), model.Limits{Retention: time.Hour}))
		rules, err := c.nodes[3].Admin.ChangeIdentity(c.newContext(), control.IdentityChange{TagKeys: new([]string)})
		require.NoError(c, err)
		c.requireProgress(c.nodes...)
		for _, node := range c.nodes {
			current := node.GetState()
			require.Equal(c, time.Hour, current.Limits.Retention)
			require.Equal(c, state.GetDefaultLimits().MaxGroupTraces, current.Limits.MaxGroupTraces)
			require.Equal(c, model.GetDefaultTagKeys(), current.Identity.GetRules(rules.From-1).TagKeys)
			require.Empty(c, current.Identity.GetRules(rules.From).TagKeys)
		}
	})
}

func TestClusterOutlivesItsSeeds(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 7, func(c *testCluster) {
		c.startNodes(c.nodes...)
		survivors := c.nodes[3:]
		for _, seed := range c.nodes[:3] {
			require.NoError(c, survivors[0].Admin.SetDraining(c.newContext(), seed.getID(), true))
			c.waitUntil("the seed is drained", func() bool {
				status, err := survivors[0].GetClusterStatus(c.newContext())
				require.NoError(c, err)
				return slices.ContainsFunc(status.Nodes, func(node state.MemberStatus) bool { return node.IsDrained })
			})
			require.NoError(c, survivors[0].Admin.RemoveNode(c.newContext(), seed.getID()))
			require.ErrorIs(c, c.waitForExit(seed), state.ErrRemoved)
		}
		c.requireProgress(survivors...)
		c.crashNodes(survivors...)
		c.startNodes(survivors...)
		require.Len(c, survivors[0].GetState().Members, len(survivors))
	})
}

func TestDeclareLostWithoutQuorum(t *testing.T) {
	t.Parallel()
	for _, isSurvivorRestarted := range []bool{false, true} {
		runClusterTest(t, 3, func(c *testCluster) {
			c.startNodes(c.nodes...)
			lost, survivor := c.nodes[:2], c.nodes[2]
			lostIDs := []model.NodeID{lost[0].getID(), lost[1].getID()}
			stream := c.openStream(survivor, lost[0])
			c.requireProgress(c.nodes...)
			require.ErrorContains(c, survivor.Admin.DeclareLost(c.newContext(), lostIDs), "is running")
			c.crashNodes(lost...)
			if isSurvivorRestarted {
				c.crashNodes(survivor)
				survivor.start()
			}
			time.Sleep(10 * time.Second)
			require.NoError(c, survivor.Admin.DeclareLost(c.newContext(), lostIDs))
			require.NoError(c, survivor.Admin.DeclareLost(c.newContext(), lostIDs))
			require.NoError(c, survivor.WaitUntilJoined(c.newContext()))
			require.Equal(c, []state.Copy{{Node: survivor.getID()}}, survivor.GetState().Streams[stream.ID].Copies)

			lost[0].start()
			lost[1].start()
			for _, node := range lost {
				require.ErrorIs(c, c.waitForExit(node), state.ErrRemoved)
				c.crashNodes(node)
				node.wipeDisk()
			}
			c.startNodes(lost...)
			c.waitUntil("every group has three voters", func() bool {
				state := survivor.GetState()
				return len(slices.Concat(state.MetadataGroup.Voters, state.Shards[0].Voters, state.Shards[1].Voters)) == 9
			})
		})
	}
}

func TestDeclareLostKeepsVersionsThatSurvivingReplicaMissed(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 5, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.requireProgress(c.nodes...)
		c.world.Isolate(c.nodes[2].server)
		stream := c.openStream(c.nodes[3], c.nodes[4])
		c.crashNodes(c.nodes[:2]...)
		c.nodes[2].server.ResetConnections()
		c.world.Heal()
		time.Sleep(5 * time.Second)
		require.Empty(c, c.nodes[2].machine.getState().Streams)
		require.NoError(c, c.nodes[3].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1"}))
		c.requireProgress(c.nodes[2:]...)
		require.Equal(c, stream, c.nodes[2].GetState().Streams[stream.ID])
	})
}

func TestDeclareLostOfWholeMetadataGroup(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		c.startNodes(c.nodes...)
		stream := c.openStream(c.nodes[3], c.nodes[4])
		c.requireProgress(c.nodes...)
		c.crashNodes(c.nodes[:3]...)
		require.NoError(c, c.nodes[3].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1", "node2"}))
		c.requireProgress(c.nodes[3:]...)
		require.Equal(c, stream, c.nodes[5].GetState().Streams[stream.ID])
	})
}

func TestInterruptedDeclareLostIsCompleted(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		c.crashNodes(c.nodes[:2]...)
		survivor, lost := c.nodes[2], []model.NodeID{"node0", "node1"}
		state := survivor.GetState()
		require.NoError(c, survivor.Admin.ForceGroup(c.newContext(), state, consensus.MetadataGroup, &state.MetadataGroup,
			lost))
		_, err := survivor.executeOperation(c.newContext(), control.Operation{DeclareLost: lost})
		require.NoError(c, err)
		c.waitForGroupLeaders(survivor)
	})
}

func TestSurvivorsRestartRightAfterDeclareLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		c.crashNodes(c.nodes[2])
		require.NoError(c, c.nodes[1].Admin.DeclareLost(c.newContext(), []model.NodeID{"node2"}))
		c.crashNodes(c.nodes[:2]...)
		c.startNodes(c.nodes[:2]...)
		c.waitForGroupLeaders(c.nodes[0])
	})
}

func (c *testCluster) waitForGroupLeaders(node *testNode) {
	c.waitUntil("every group has a leader", func() bool {
		statuses := node.config.Consensus.ListStatuses()
		return len(statuses) == 1+testShardCount && !slices.ContainsFunc(statuses, func(s consensus.GroupStatus) bool {
			return node.GetState().Members[s.Leader] == nil
		})
	})
}

func TestReaddedNodeIsNotTreatedAsLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		time.Sleep(10 * time.Second)
		state := c.nodes[0].GetState().Clone()
		require.NoError(c, control.DeclareLost(state, []model.NodeID{"node2"}))
		// A replica that replaces the lost one on the same node inherits its store ID.
		status := c.nodes[0].group.GetStatus()
		status.Leader = ""
		require.Equal(c, []model.NodeID{"node2"}, admin.ListBlockingNodes(state, &state.MetadataGroup, status))
		readded := c.nodes[2].self
		readded.Process.StoreID += 1000
		require.NoError(c, control.RegisterMember(state,
			&control.Registration{Member: readded, LatestFormat: model.LatestFormatVersion}))
		require.Empty(c, admin.ListBlockingNodes(state, &state.MetadataGroup, status))
	})
}

func TestCallsOfARemovedProcessAreRefused(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.requireProgress(c.nodes...)
		survivor, lost := c.nodes[0], c.nodes[2]
		method := transport.Method[transport.Empty, transport.Empty]{Name: "test.Read"}
		method.Handle(survivor.config.Transport, func(_ context.Context, request *transport.Empty) (*transport.Empty, error) {
			return request, nil
		})
		// This transport outlives the node, like that of a process that has not noticed its removal.
		client := transport.New(c.world.GetMachine("client").Start().Network, lost.config.Logger)
		defer client.Close()
		client.EnableCallerCheck(transport.Caller(lost.config.Self.GetReplica()), nil)
		_, err := method.Call(c.newContext(), client, survivor.self.GetPeer(), &transport.Empty{})
		require.NoError(c, err)

		c.world.Isolate(lost.server)
		time.Sleep(10 * time.Second)
		require.NoError(c, survivor.Admin.DeclareLost(c.newContext(), []model.NodeID{"node2"}))
		_, err = method.Call(c.newContext(), client, survivor.self.GetPeer(), &transport.Empty{})
		require.ErrorContains(c, err, `"node2" was removed`)
		c.world.Heal()
		require.ErrorIs(c, c.waitForExit(lost), state.ErrRemoved)
	})
}

func TestPartitionedMajorityStopsAfterItWasDeclaredLost(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 3, func(c *testCluster) {
		c.startNodes(c.nodes...)
		c.requireProgress(c.nodes...)
		c.world.Isolate(c.nodes[2].server)
		time.Sleep(10 * time.Second)
		require.NoError(c, c.nodes[2].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1"}))
		c.openStream(c.nodes[0], c.nodes[1])
		c.world.Heal()
		require.ErrorIs(c, c.waitForExit(c.nodes[0]), state.ErrRemoved)
		require.ErrorIs(c, c.waitForExit(c.nodes[1]), state.ErrRemoved)
		c.requireProgress(c.nodes[2])
		require.Empty(c, c.nodes[2].GetState().Streams)
	})
}

func TestRemovalOfTheOwnNodeWaitsUntilItIsNoMember(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		c.startNodes(c.nodes...)
		removed := c.nodes[3]
		require.NoError(c, removed.Admin.SetDraining(c.newContext(), removed.getID(), true))
		time.Sleep(time.Minute)
		require.NoError(c, removed.Admin.RemoveNode(c.newContext(), removed.getID()))
		leader, _ := c.findLeader()
		require.Nil(c, leader.machine.getState().Members[removed.getID()])
		require.ErrorIs(c, c.waitForExit(removed), state.ErrRemoved)
	})
}
