package metadata

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/platform/host"
)

func TestNodeThatWasDownOnTheOldDisksDoesNotJoinThem(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		founders, omitted := nodes[:3], nodes[3]
		c.crashNodes(omitted)
		rollBackFounders := c.backUpFounders()
		for range 2 {
			c.startNodes(omitted)
			c.crashNodes(omitted)
		}
		rollBackFounders()
		c.startNodes(founders...)
		omitted.start()
		require.ErrorIs(c, c.waitForExit(omitted), bootstrap.ErrUnlistedDirectory)
		c.crashNodes(omitted)
		omitted.wipeDisk()
		c.startNodes(omitted)
	})
}

func TestLaterNodeOfAnEarlierReleaseDoesNotJoinOldDisks(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.nodes[:3], c.nodes[3]
		c.startNodes(founders...)
		rollBackFounders := c.backUpFounders()
		c.startNodes(added)
		current, _, err := added.config.GetDirectory().ReadLocation(nil, added.getID())
		require.NoError(c, err)
		version4Location := bootstrap.Location{
			IncarnationID: current.IncarnationID, Address: current.Address, Peers: current.Peers,
		}
		require.NoError(c, added.config.GetDirectory().WriteLocation(version4Location))
		c.crashNodes(added)
		rollBackFounders()
		c.startNodes(founders...)
		added.start()
		require.ErrorIs(c, c.waitForExit(added), bootstrap.ErrUnlistedDirectory)
	})
}

func TestMetadataReplicaThatWasDownDuringTheBackupStopsNoRestoredNode(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		founders, omitted := nodes[:3], nodes[3]
		c.crashNodes(omitted)
		rollBackFounders := c.backUpFounders()
		c.startNodes(omitted)
		time.Sleep(time.Minute)
		require.NoError(c, omitted.Admin.SetDraining(c.newContext(), founders[2].getID(), true))
		time.Sleep(30 * time.Second)
		c.crashNodes(omitted)
		rollBackFounders()
		c.restoreNodes(founders...)
		c.startNodes(founders...)
		omitted.start()
		require.ErrorIs(c, c.waitForExit(omitted), bootstrap.ErrOtherIncarnation)
		time.Sleep(10 * time.Second)
		c.requireProgress(founders...)
	})
}

func TestDrillAtFormerAddressesIsASeparateCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, running []*testNode) {
		copyCount := uint64(0)
		copyTo := func(site string) (copies []*testNode) {
			seeds := []string{site + "0:1", site + "1:1", site + "2:1"}
			for index, original := range running {
				copied := *original
				copied.server, copied.self.Address = c.world.GetMachine(fmt.Sprint(site, index)), seeds[index]
				copied.seeds, copied.stop = seeds, func() {}
				copyCount++
				copied.self.Process.RunID = 1000 * copyCount
				copied.server.RestoreSnapshot(original.server.TakeSnapshot())
				copies = append(copies, &copied)
			}
			c.restoreNodes(copies...)
			c.nodes = slices.Concat(running, copies)
			return copies
		}
		for _, site := range []string{"copy", "node", "copy"} {
			drill := copyTo(site)
			c.startNodes(drill...)
			require.NotEqual(c, running[0].config.Transport.GetClusterID(), drill[0].config.Transport.GetClusterID())
			c.crashNodes(drill...)
			c.requireProgress(running...)

			c.crashNodes(running...)
			running = copyTo(site)
			c.startNodes(running...)
			time.Sleep(10 * time.Second)
		}
	})
}

func TestRestoredClusterRestartsWithTwoDamagedLocations(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		moved := c.restoreElsewhere(nodes...)
		c.startNodes(moved...)
		time.Sleep(10 * time.Second)
		for _, node := range moved[1:] {
			require.NoError(c, host.WriteFile(node.config.Host.Disk, locationPath, nil))
		}
		c.crashNodes(moved...)
		c.startNodes(moved...)
		c.requireProgress(moved...)
	})
}

func TestRestartCompletesAMoveThatOnlyOneNodeHasStored(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		moved := c.restoreElsewhere(nodes...)
		var locations []*bootstrap.Location
		for _, node := range moved {
			stored, err := bootstrap.ReadStoredValue[bootstrap.Location](bootstrap.Directory{
				Disk: node.server.Start().Disk, Path: "/data",
			}, bootstrap.LocationFileName)
			require.NoError(c, err)
			locations = append(locations, stored)
			node.server.Crash()
		}
		c.startNodes(moved...)
		for index := 1; index < len(moved); index++ {
			files := moved[index].config.GetDirectory()
			require.NoError(c, files.WriteLocation(*locations[index]))
			require.NoError(c, files.WriteRecord(nodes[index].Bootstrap.FindRecord(), locations[index].IncarnationID))
		}
		c.crashNodes(moved...)
		c.startNodes(moved...)
		c.requireProgress(moved...)
	})
}

func TestDrillWithDamagedLocationsKeepsItsIncarnationID(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes[3])
		time.Sleep(time.Minute)
		drill := c.restoreCopies(nodes[:3]...)
		c.startNodes(drill...)
		c.startNodes(nodes[3])
		time.Sleep(10 * time.Second)
		incarnationID := drill[0].Bootstrap.GetIncarnation().ID
		c.crashNodes(drill[0])
		c.removeLocations(drill[1:]...)
		startWithoutWaiting(drill[1:]...)
		time.Sleep(time.Minute)
		for _, node := range drill[1:] {
			require.Empty(c, node.exited)
			require.Equal(c, incarnationID, node.Bootstrap.GetIncarnation().ID)
		}
		c.startNodes(drill[0])
		c.requireProgress(slices.Concat(drill, nodes)...)
	})
}

func TestBackupThatIsRestoredTwiceWithTheSameSeedsFormsTwoClusters(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 6, func(c *testCluster) {
		founders, added := c.nodes[:3], c.nodes[3:]
		c.startNodes(founders...)
		time.Sleep(10 * time.Second)
		first := c.restoreElsewhere(founders...)
		for _, node := range added {
			node.seeds = getCopySeeds()
		}
		c.startNodes(first...)
		c.startNodes(added...)
		c.removeNodes(added[0], first...)
		second := c.restoreCopies(founders...)
		startWithoutWaiting(second...)
		time.Sleep(20 * time.Second)
		c.requireProgress(added...)
		c.requireProgress(second...)
		require.NotEqual(c, added[0].Bootstrap.GetIncarnationID(), second[0].Bootstrap.GetIncarnationID())
	})
}
