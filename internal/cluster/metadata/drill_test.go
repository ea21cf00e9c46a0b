package metadata

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestEmptiedNodeWhoseSeedsAreSilentJoinsNoDrill(t *testing.T) {
	t.Parallel()
	// A drill that lists the node as live has no leader, and calls it as a witness.
	for _, downtime := range []time.Duration{time.Minute, 0} {
		runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
			founders, emptied := nodes[:3], nodes[3]
			c.crashNodes(emptied)
			time.Sleep(downtime)
			startWithoutWaiting(c.restoreCopies(founders...)...)
			time.Sleep(10 * time.Second)
			for _, founder := range founders {
				c.world.Partition(emptied.server, founder.server)
			}
			emptied.wipeDisk()
			emptied.start()
			time.Sleep(30 * time.Second)
			c.world.Heal()
			require.NoError(c, emptied.WaitUntilJoined(c.newContext()))
			require.Equal(c, founders[0].Bootstrap.GetIncarnation().ID, emptied.Bootstrap.GetIncarnation().ID)
			c.requireProgress(nodes...)
		})
	}
}

func TestEmptiedMemberOfARestoredClusterRejoinsAfterAllItsSeedsWereRemoved(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 7, func(c *testCluster, nodes []*testNode) {
		moved := c.restoreElsewhere(nodes...)
		c.startNodes(moved...)
		c.removeNodes(moved[6], moved[:3]...)
		for _, emptied := range moved[3:] {
			c.crashNodes(emptied)
			emptied.wipeDisk()
			c.startNodes(emptied)
			c.requireProgress(emptied)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestCopyWithADamagedRecordJoinsItsDrill(t *testing.T) {
	t.Parallel()
	for _, fileCount := range []int{1, 2} {
		runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
			drill := c.restoreCopies(nodes...)
			disk := drill[2].server.Start().Disk
			for _, path := range []string{recordPath, locationPath}[:fileCount] {
				require.NoError(c, host.WriteFile(disk, path, []byte("damaged")))
			}
			drill[2].server.Crash()
			c.startNodes(drill...)
			require.Equal(c, drill[0].Bootstrap.GetIncarnation().ID, drill[2].Bootstrap.GetIncarnation().ID)
			c.requireProgress(slices.Concat(nodes, drill)...)
		})
	}
}

func TestCopyWithADamagedRecordThatStartsFirstWaitsForItsDrill(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		drill := c.restoreCopies(nodes...)
		require.NoError(c, host.WriteFile(drill[2].server.Start().Disk, recordPath, []byte("damaged")))
		drill[2].server.Crash()
		c.crashNodes(nodes[2])
		drill[2].start()
		time.Sleep(20 * time.Second)
		require.Equal(c, nodes[2].self.Address, nodes[0].GetState().GetAddress(nodes[2].getID()))
		require.Nil(c, drill[2].Bootstrap.FindRecord())
		c.startNodes(nodes[2], drill[0], drill[1])
		c.requireProgress(slices.Concat(nodes, drill)...)
		require.Equal(c, drill[0].Bootstrap.GetIncarnation().ID, drill[2].Bootstrap.GetIncarnation().ID)
		require.NotEqual(c, nodes[0].Bootstrap.GetIncarnation().ID, drill[2].Bootstrap.GetIncarnation().ID)
	})
}

func TestRestoredClusterRestartsWithAMissingLocation(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		moved := c.restoreElsewhere(nodes...)
		c.startNodes(moved...)
		time.Sleep(10 * time.Second)
		disk := moved[2].config.Host.Disk
		require.NoError(c, disk.Remove(locationPath))
		require.NoError(c, host.SyncDirectory(disk, moved[2].config.Directory))
		c.crashNodes(moved...)
		c.startNodes(moved...)
		c.requireProgress(moved...)
	})
}

func TestNodeWithADamagedRecordRejoinsAlthoughItsSeedsAreGone(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		damaged := nodes[3]
		damaged.stop()
		require.NoError(c, host.WriteFile(damaged.config.Host.Disk, recordPath, []byte("damaged")))
		c.crashNodes(damaged)
		damaged.seeds = []string{"gone:1"}
		c.startNodes(damaged)
		c.requireProgress(nodes...)
	})
}
