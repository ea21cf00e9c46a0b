package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// removeFounders removes and empties the first three of c.nodes, and returns them.
func (c *testCluster) removeFounders() []*testNode {
	founders := c.nodes[:groupSize]
	c.removeNodes(c.nodes[groupSize], founders...)
	for _, founder := range founders {
		founder.wipeDisk()
		founder.creationDelay = 5 * time.Second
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

func TestRemovedFoundersWithEmptyDisksJoinAgain(t *testing.T) {
	t.Parallel()
	for name, prepareCluster := range map[string]func(*testCluster){
		"unchanged seeds": func(*testCluster) {},
		"one member with the first seed": func(c *testCluster) {
			c.setSeeds([]string{"node3:1"}, c.nodes[3:6]...)
			c.setSeeds([]string{"node3:1", "node0:1"}, c.nodes[6])
		},
		"fork": func(c *testCluster) {
			c.nodes = c.moveNodes(getCopySeeds(), c.nodes...)
			c.startNodes(c.nodes...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runMoveTest(t, 7, func(c *testCluster, _ []*testNode) {
				prepareCluster(c)
				founders := c.removeFounders()
				c.startNodes(founders...)
				for _, founder := range founders {
					require.Equal(c, c.nodes[3].GetInstance().ID, founder.GetInstance().ID)
				}
			})
		})
	}
}

func TestAddressesOfRemovedFoundersCanHoldASeparateCluster(t *testing.T) {
	t.Parallel()
	for _, hasNewIDs := range []bool{false, true} {
		runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
			founders := c.removeFounders()
			if hasNewIDs {
				for _, founder := range founders {
					founder.self.Process.Node += "-new"
				}
			} else {
				c.setSeeds([]string{"node3:1", "node4:1", "node5:1"}, nodes[3:]...)
			}
			c.startNodes(founders...)
			require.NotEqual(c, nodes[3].GetState().ClusterID, founders[0].GetState().ClusterID)
		})
	}
}

func TestRemovedFoundersThatAreCutOffAtTheirStartJoinAgain(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, _ []*testNode) {
		c.removeFounders()
		c.startSecondCluster()
		c.world.Heal()
		time.Sleep(time.Minute)
		knownissues.ExpectFailure(c, c.checkNoSecondCluster())
	})
}

func TestRemovedFoundersThatAreNoSeedsOfAMemberJoinAgain(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 6, func(c *testCluster, nodes []*testNode) {
		founders := c.removeFounders()
		c.setSeeds([]string{"node3:1", "node4:1", "node5:1"}, nodes[3:]...)
		c.startNodes(founders...)
		time.Sleep(time.Minute)
		knownissues.ExpectFailure(c, c.checkNoSecondCluster())
	})
}
