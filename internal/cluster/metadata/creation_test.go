package metadata

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/cluster/control"
	"flowdedup/internal/cluster/state"
	"flowdedup/internal/cluster/state/statetest"
	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

// runCreationTest calls test with nodes that have not been started, and on which nobody calls CreateCluster.
func runCreationTest(t *testing.T, nodeCount int, test func(c *testCluster)) {
	runClusterTest(t, nodeCount, func(c *testCluster) {
		c.isInitialized = true
		test(c)
	})
}

func (c *testCluster) requireNoCluster(nodes ...*testNode) {
	c.Helper()
	time.Sleep(time.Minute)
	for _, node := range nodes {
		require.Nil(c, node.Bootstrap.FindRecord(), node.getID())
		require.False(c, node.HasLease())
		require.Empty(c, node.exited)
	}
}

func (c *testCluster) requireOneCluster(nodes ...*testNode) {
	c.Helper()
	c.requireProgress(nodes...)
	for _, node := range nodes {
		require.Equal(c, nodes[0].config.Transport.GetClusterID(), node.config.Transport.GetClusterID())
	}
}

func TestConcurrentCallsCreateOneCluster(t *testing.T) {
	t.Parallel()
	runCreationTest(t, 5, func(c *testCluster) {
		startWithoutWaiting(c.nodes...)
		c.requireNoCluster(c.nodes...)
		var calls sync.WaitGroup
		var successCount, conflictCount atomic.Int32
		for _, node := range slices.Repeat(c.nodes, 2) {
			ctx := c.newContext()
			calls.Go(func() {
				if err := createCluster(ctx, node.Service); err == nil {
					successCount.Add(1)
				} else if errors.Is(err, bootstrap.ErrClusterExists) {
					conflictCount.Add(1)
				}
			})
		}
		calls.Wait()
		require.Equal(c, []int32{1, 9}, []int32{successCount.Load(), conflictCount.Load()})
		c.requireOneCluster(c.nodes...)
	})
}

func TestInterruptedCreationCanBeRepeated(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for delay := time.Duration(0); delay < 2*time.Second; delay = 3*delay + 500*time.Microsecond {
			t.Run(fmt.Sprint(isWiped, delay), func(t *testing.T) {
				t.Parallel()
				runCreationTest(t, 3, func(c *testCluster) {
					creator, ctx := c.nodes[0], c.newContext()
					startWithoutWaiting(c.nodes...)
					go func() { _ = c.nodes[1].Bootstrap.CreateCluster(ctx) }()
					time.Sleep(delay)
					c.crashNodes(creator)
					if isWiped {
						creator.wipeDisk()
					}
					creator.start()
					if err := createCluster(ctx, c.nodes[2].Service); err != nil {
						require.ErrorIs(c, err, bootstrap.ErrClusterExists)
					}
					c.requireOneCluster(c.nodes...)
				})
			})
		}
	}
}

func TestCreationFailsIfASeedHasOrReachesACluster(t *testing.T) {
	t.Parallel()
	runCreationTest(t, 6, func(c *testCluster) {
		existing, added := c.nodes[:3], c.nodes[3:]
		startWithoutWaiting(existing...)
		require.NoError(c, createCluster(c.newContext(), existing[0].Service))
		c.requireOneCluster(existing...)
		require.ErrorIs(c, existing[1].Bootstrap.CreateCluster(c.newContext()), bootstrap.ErrClusterExists)

		for _, node := range added {
			node.seeds = []string{"node3:1", "node4:1", "node5:1"}
		}
		added[2].seeds = append(added[2].seeds, "node0:1")
		c.world.Partition(added[2].server, existing[0].server)
		startWithoutWaiting(added...)
		require.ErrorContains(c, added[0].Bootstrap.CreateCluster(c.newContext()), `every seed of node "node5" must answer`)
		c.world.Heal()
		require.ErrorIs(c, createCluster(c.newContext(), added[0].Service), bootstrap.ErrClusterExists)
		c.requireOneCluster(c.nodes...)
	})
}

func TestCreationNeedsThreeSeedsWithOneCreator(t *testing.T) {
	t.Parallel()
	for expected, seeds := range map[string][]string{
		"in the same order":     {"node1:1", "node0:1", "node2:1"},
		"a new cluster needs 3": {"node1:1", "node0:1"},
	} {
		runCreationTest(t, 3, func(c *testCluster) {
			c.nodes[1].seeds = seeds
			startWithoutWaiting(c.nodes...)
			require.ErrorIs(c, createCluster(c.newContext(), c.nodes[0].Service), control.ErrRejected)
			require.ErrorContains(c, createCluster(c.newContext(), c.nodes[1].Service), expected)
			c.requireNoCluster(c.nodes...)
		})
	}
}

// startCutOffEmptyFounders runs the founders with empty disks, and without a route to the other nodes.
func (c *testCluster) startCutOffEmptyFounders() {
	c.crashNodes(c.nodes[:3]...)
	for _, founder := range c.nodes[:3] {
		for _, other := range c.nodes[3:] {
			c.world.Partition(founder.server, other.server)
		}
		founder.wipeDisk()
		founder.start()
	}
}

func TestEmptiedFoundersThatAreCutOffCreateNoCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.moveMetadataGroup()
		c.startCutOffEmptyFounders()
		c.requireNoCluster(nodes[:3]...)
		c.world.Heal()
		c.requireOneCluster(nodes...)
		require.Empty(c, nodes[3].GetState().Losses)
	})
}

func TestEmptiedFoundersThatHadTheMetadataCreateNoCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		c.startCutOffEmptyFounders()
		c.requireNoCluster(nodes[:3]...)
		c.world.Heal()
		time.Sleep(time.Minute)
		require.ErrorIs(c, nodes[0].Bootstrap.CreateCluster(c.newContext()), bootstrap.ErrClusterExists)
		require.NoError(c, nodes[4].Admin.DeclareLost(c.newContext(), []model.NodeID{"node0", "node1", "node2"}))
		c.requireOneCluster(nodes...)
	})
}

func TestEmptiedFoundersWithTheIDsOfTwoMovedOnesCreateNoCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		moved := c.copyNodes([]string{"node3:1", "node4:1", "node5:1"}, nodes[1:3]...)
		c.moveMetadataGroup()
		c.startCutOffEmptyFounders()
		c.startNodes(moved...)
		c.requireNoCluster(nodes[:3]...)
		c.requireOneCluster(slices.Concat(nodes[3:], moved)...)
	})
}

// removeFounders removes and empties the first three of c.nodes, and returns them.
func (c *testCluster) removeFounders() []*testNode {
	founders := c.nodes[:state.GroupSize]
	c.removeNodes(c.nodes[state.GroupSize], founders...)
	for _, founder := range founders {
		founder.wipeDisk()
	}
	time.Sleep(time.Minute)
	return founders
}

func (c *testCluster) setSeeds(seeds []string, nodes ...*testNode) {
	for _, node := range nodes {
		c.crashNodes(node)
		node.seeds = seeds
		c.startNodes(node)
	}
}

func TestRemovedFoundersWaitUntilASeedIsAMember(t *testing.T) {
	for name, startFounders := range map[string]func(*testCluster){
		"unchanged seeds": func(c *testCluster) { startWithoutWaiting(c.nodes[:3]...) },
		"cut off at their start": func(c *testCluster) {
			c.startCutOffEmptyFounders()
			time.Sleep(30 * time.Second)
			c.world.Heal()
		},
		"no seeds of a member": func(c *testCluster) {
			c.setSeeds([]string{"node3:1", "node4:1", "node5:1"}, c.nodes[3:]...)
			startWithoutWaiting(c.nodes[:3]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
				founders := c.removeFounders()
				startFounders(c)
				c.requireNoCluster(founders...)
				c.setSeeds([]string{"node3:1"}, founders[0])
				c.requireOneCluster(nodes...)
			})
		})
	}
}

func TestAddressesOfRemovedFoundersCanHoldASeparateCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		founders := c.removeFounders()
		startWithoutWaiting(founders...)
		require.NoError(c, createCluster(c.newContext(), founders[0].Service))
		time.Sleep(time.Minute)
		c.requireProgress(nodes...)
		require.NotEqual(c, nodes[3].GetState().ClusterID, founders[0].GetState().ClusterID)
	})
}

func TestSecondClusterThatFormatVersion5HasStoppedStaysStopped(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		node, first := nodes[0], bootstrap.NewRecord(statetest.NewState(t, 3))
		require.NoError(c, node.config.GetDirectory().CheckSecondClusterStop(node.Bootstrap.GetRecord()))
		data := state.EncodeFile(model.FormatVersion5, map[string]any{
			"InstanceID": 7, "Record": first, "SecondClusterID": node.GetState().ClusterID,
		})
		require.NoError(c, host.WriteFile(node.config.Host.Disk, "/data/stopped", data))
		_, err := New(node.config)
		require.ErrorIs(c, err, state.ErrRemoved)
		require.ErrorContains(c, err, "second cluster")
		removal, _ := errors.AsType[*bootstrap.RemovalError](err)
		require.EqualValues(c, 7, removal.Cluster.ID)
	})
}
