package metadata

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/test/knownissues"
)

func TestDrillOfAnEarlierClusterStopsNoNodeOfALaterOne(t *testing.T) {
	t.Parallel()
	seedLists := [][]string{getCopySeeds(), append(getCopySeeds(), "node3:1"), {"copy0:1", "copy1:1", "node2:1"}}
	for _, seeds := range seedLists {
		runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
			c.crashNodes(nodes[3])
			time.Sleep(time.Minute)
			copies := c.moveNodes(seeds, nodes[:3]...)
			for _, node := range nodes {
				node.wipeDisk()
			}
			c.startNodes(nodes...)
			startWithoutWaiting(copies...)
			time.Sleep(time.Minute)
			require.Empty(c, nodes[3].exited)
			require.Empty(c, copies[0].GetState().Losses)
			c.requireProgress(nodes...)
		})
	}
}

func TestRestartedFoundersOfASecondClusterExitWithoutExtendingTheLoss(t *testing.T) {
	t.Parallel()
	for _, restartedCount := range []int{1, 3} {
		runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
			c.startCutOffEmptyFounders()
			c.world.Heal()
			time.Sleep(time.Minute)
			c.crashNodes(nodes[:3]...)
			idleTime := nodes[3].GetTime()
			time.Sleep(10 * time.Second)
			startWithoutWaiting(nodes[:restartedCount]...)
			for _, founder := range nodes[:restartedCount] {
				require.ErrorContains(c, c.waitForExit(founder), "second cluster")
			}
			time.Sleep(10 * time.Second)
			require.NotEmpty(c, nodes[3].GetState().Losses)
			for _, loss := range nodes[3].GetState().Losses {
				require.False(c, loss.Contains(idleTime))
			}
		})
	}
}

// checkSecondClusterIsMarked ends the partition, and returns an error unless member marks the spans of founder as lost.
func (c *testCluster) checkSecondClusterIsMarked(founder, member *testNode) error {
	require.True(c, founder.HasLease())
	require.NotEqual(c, member.GetState().ClusterID, founder.GetState().ClusterID)
	arrival := founder.GetTime()
	c.world.Heal()
	time.Sleep(2 * time.Minute)
	require.True(c, member.HasLease())
	if !slices.ContainsFunc(member.GetState().Losses, func(loss model.TimeRange) bool { return loss.Contains(arrival) }) {
		return errors.New("the spans of the second cluster are not marked as lost")
	}
	return nil
}

func TestForkWhoseLeaderHasOtherSeedsMarksASecondCluster(t *testing.T) {
	t.Parallel()
	checkFork := func(memberSeeds []string) (failure error) {
		runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
			moved := c.moveNodes(getCopySeeds(), nodes...)
			c.nodes = moved
			c.startNodes(moved...)
			for _, member := range moved[3:] {
				c.crashNodes(member)
				member.seeds = memberSeeds
				c.startNodes(member)
			}
			c.startCutOffEmptyFounders()
			failure = c.checkSecondClusterIsMarked(moved[0], moved[3])
		})
		return failure
	}
	require.NoError(t, checkFork(getCopySeeds()))
	require.NoError(t, checkFork([]string{"copy3:1", "copy4:1", "copy5:1"}))
}

func TestSecondClusterWithTheIDOfAReplacedFounderIsMarked(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.startCutOffEmptyFounders()
		replacement := c.copyNodes([]string{"node3:1", "node4:1", "node5:1"}, nodes[2])[0]
		replacement.wipeDisk()
		c.startNodes(replacement)
		require.Equal(c, nodes[3].GetState().ClusterID, replacement.GetState().ClusterID)
		require.NoError(c, c.checkSecondClusterIsMarked(nodes[0], nodes[3]))
		for _, founder := range nodes[:3] {
			require.ErrorContains(c, c.waitForExit(founder), "second cluster")
		}
	})
}

func TestSecondClusterWithTheIDsOfTwoMovedFoundersIsMarked(t *testing.T) {
	t.Parallel()
	checkMove := func(movedCount int) (failure error) {
		runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
			moved := c.copyNodes([]string{"node3:1", "node4:1", "node5:1"}, nodes[1:1+movedCount]...)
			c.startCutOffEmptyFounders()
			for _, node := range moved {
				c.startNodes(node)
				require.Equal(c, nodes[3].GetInstance().ID, node.GetInstance().ID)
			}
			failure = c.checkSecondClusterIsMarked(nodes[0], nodes[3])
		})
		return failure
	}
	require.NoError(t, checkMove(1))
	knownissues.ExpectFailure(t, checkMove(2))
}

func TestSecondClusterWithTheIDOfAMovedFounderIsMarkedAfterAFullRestart(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		moved := c.copyNodes([]string{"node3:1", "node4:1", "node5:1"}, nodes[1])
		c.startCutOffEmptyFounders()
		c.startNodes(moved...)
		members := slices.Concat(nodes[3:], moved)
		c.crashNodes(members...)
		c.startNodes(members...)
		require.NoError(c, c.checkSecondClusterIsMarked(nodes[0], nodes[3]))
	})
}

func TestSecondClusterWithTheIDOfAMovedFounderIsMarkedAtFormatVersion4(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		moved := c.copyNodes([]string{"node3:1", "node4:1", "node5:1"}, nodes[1])
		c.startCutOffEmptyFounders()
		c.startNodes(moved...)
		first := &testCluster{T: c.T, world: c.world, nodes: slices.Concat(nodes[3:], moved)}
		first.setFormatVersion4()
		require.NoError(c, c.checkSecondClusterIsMarked(nodes[0], nodes[3]))
		require.Equal(c, model.FormatVersion4, nodes[3].GetState().FormatVersion)
	})
}

func TestUnforkedDrillWithOneFounderStopsNoLaterClusterAfterARestart(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.moveMetadataGroup()
		c.crashNodes(nodes[:2]...)
		time.Sleep(time.Minute)
		copies := c.moveNodes([]string{"copy3:1", "copy4:1", "copy5:1", "node0:1"}, nodes[2:]...)
		for _, node := range nodes {
			node.wipeDisk()
		}
		c.startNodes(nodes...)
		// The founder's copy takes part only after the restart.
		for _, copies := range [][]*testNode{copies[1:], copies} {
			c.startNodes(copies...)
			time.Sleep(time.Minute)
			require.Equal(c, copies[0].GetState().ClusterID, copies[0].GetInstance().ID)
			require.Empty(c, copies[0].GetState().Losses)
			require.Empty(c, nodes[0].exited)
			c.crashNodes(copies...)
		}
	})
}

func TestDrillWithOneFounderAndALeftoverSeedStopsNoLaterCluster(t *testing.T) {
	t.Parallel()
	state := newTestState(t, 5)
	state.editMember("node0").IsDown, state.editMember("node1").IsDown = true, true
	state.editMember("node2").Address = "copy2:1"
	later := newTestState(t, 3)
	later.setOrigin(testStartTime.Add(time.Hour))
	later.MetadataGroup.Voters = []model.NodeID{"node0", "node1", "node2"}
	response := &discoverResponse{Self: *later.Members["node0"], Record: newClusterRecord(later)}
	require.True(t, state.isSecondCluster(response, false))
	state.ColdStartTime = testStartTime.Add(2 * time.Hour)
	require.False(t, state.isSecondCluster(response, false))
	state.ColdStartTime, state.FormatVersion = 0, model.FormatVersion4
	require.False(t, state.isSecondCluster(response, false))
}

func TestDrillOfAForkStopsNoNodeOfALaterCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		moved := c.moveNodes(getCopySeeds(), nodes...)
		c.startNodes(moved...)
		time.Sleep(10 * time.Second)
		c.crashNodes(moved[3])
		time.Sleep(time.Minute)
		c.crashNodes(moved[:3]...)
		for index, node := range moved {
			nodes[index].server.RestoreSnapshot(node.server.TakeSnapshot())
			node.wipeDisk()
		}
		c.startNodes(moved...)
		c.startNodes(nodes[:3]...)
		time.Sleep(time.Minute)
		require.Empty(c, moved[3].exited)
		require.Empty(c, nodes[0].GetState().Losses)
	})
}

func TestDeclareLostStopsASecondClusterWhoseFoundersHadTheMetadata(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.startSecondCluster()
		c.world.Heal()
		time.Sleep(time.Minute)
		arrival := nodes[0].GetTime()
		result := make(chan error, 1)
		go func() { result <- nodes[4].DeclareLost(c.newContext(), []model.NodeID{"node0", "node1", "node2"}) }()
		for _, founder := range nodes[:3] {
			require.ErrorContains(c, c.waitForExit(founder), "second cluster")
		}
		require.NoError(c, <-result)
		state := nodes[4].GetState()
		require.Len(c, state.Members, 3)
		require.True(c, slices.ContainsFunc(state.Losses, func(loss model.TimeRange) bool { return loss.Contains(arrival) }))
		for _, founder := range nodes[:3] {
			recipients := founder.GetExcludingInstance().State.listMembers()
			require.True(c, slices.ContainsFunc(recipients, func(m *Member) bool { return state.IsLive(m.Process.Node) }))
		}
	})
}

func TestClusterWithoutAMetadataReplicaStopsASecondCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, _ []*testNode) {
		c.startSecondCluster()
		c.world.Heal()
		time.Sleep(time.Minute)
		knownissues.ExpectFailure(c, c.checkNoSecondCluster())
	})
}

func TestStoppedSecondClusterStaysStoppedAfterItsFoundersAreDeclaredLost(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		founders := nodes[:3]
		c.startCutOffEmptyFounders()
		c.world.Heal()
		requireExits := func() {
			for _, founder := range founders {
				require.ErrorIs(c, c.waitForExit(founder), ErrRemoved)
				require.Equal(c, nodes[3].GetInstance().ID, founder.GetExcludingInstance().ID)
			}
			c.crashNodes(founders...)
		}
		requireExits()
		require.NoError(c, nodes[3].DeclareLost(c.newContext(), []model.NodeID{"node0", "node1", "node2"}))
		startWithoutWaiting(founders...)
		requireExits()

		// The operator keeps the second cluster instead.
		c.crashNodes(nodes[3:]...)
		for _, founder := range founders {
			disk := founder.server.Start().Disk
			require.NoError(c, errors.Join(disk.Remove("/data/stopped"), host.SyncDirectory(disk, "/data")))
			founder.server.Crash()
		}
		c.startNodes(founders...)
	})
}
