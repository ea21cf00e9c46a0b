package metadata

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/test/knownissues"

	"github.com/stretchr/testify/require"
)

func TestNodeThatWasDownDuringTheBackupDoesNotJoinTheRestoredCluster(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		founders, omitted := nodes[:3], nodes[3]
		c.crashNodes(omitted)
		restoreFounders := c.backUpFounders()
		for range 2 {
			c.startNodes(omitted)
			c.crashNodes(omitted)
		}
		restoreFounders()
		c.startNodes(founders...)
		omitted.start()
		require.ErrorIs(c, c.waitForExit(omitted), errUnlistedDirectory)
		c.crashNodes(omitted)
		omitted.wipeDisk()
		c.startNodes(omitted)
	})
}

func TestLaterNodeOfAnEarlierReleaseDoesNotJoinTheRestoredCluster(t *testing.T) {
	t.Parallel()
	runClusterTest(t, 4, func(c *testCluster) {
		founders, added := c.nodes[:3], c.nodes[3]
		c.startNodes(founders...)
		restoreFounders := c.backUpFounders()
		c.startNodes(added)
		current := added.startLocation
		version4Location := location{InstanceID: current.InstanceID, Address: current.Address, Peers: current.Peers}
		require.NoError(c, added.writeLocation(version4Location))
		c.crashNodes(added)
		restoreFounders()
		c.startNodes(founders...)
		added.start()
		require.ErrorIs(c, c.waitForExit(added), errUnlistedDirectory)
	})
}

func TestMetadataReplicaThatWasDownDuringTheBackupStopsNoRestoredNode(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		founders, omitted := nodes[:3], nodes[3]
		c.crashNodes(omitted)
		restoreFounders := c.backUpFounders()
		c.startNodes(omitted)
		time.Sleep(time.Minute)
		require.NoError(c, omitted.SetDraining(c.newContext(), founders[2].getID(), true))
		time.Sleep(30 * time.Second)
		c.crashNodes(omitted)
		restoreFounders()
		c.startNodes(founders...)
		omitted.start()
		require.ErrorIs(c, c.waitForExit(omitted), errUnlistedDirectory)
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
				copied.self.Process.Incarnation = 1000 * copyCount
				copied.server.RestoreSnapshot(original.server.TakeSnapshot())
				copies = append(copies, &copied)
			}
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

func TestForkRestartsWithTwoDamagedLocations(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		moved := c.moveNodes(getCopySeeds(), nodes...)
		c.startNodes(moved...)
		time.Sleep(10 * time.Second)
		for _, node := range moved[1:] {
			require.NoError(c, host.WriteFile(node.config.Host.Disk, node.getLocationPath(), nil))
			require.NoError(c, host.WriteFile(node.config.Host.Disk, node.getForkPath(), nil))
		}
		c.crashNodes(moved...)
		c.startNodes(moved...)
		c.requireProgress(moved...)
	})
}

func TestRestartCompletesAMoveThatOnlyOneNodeHasStored(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 3, func(c *testCluster, nodes []*testNode) {
		var locations []location
		for _, node := range nodes {
			// Host names as seeds stay the same in a move.
			stored := node.joinedLocation
			stored.Peers = append(getCopySeeds(), stored.Peers...)
			locations = append(locations, stored)
			require.NoError(c, node.writeLocation(stored))
		}
		moved := c.moveNodes(getCopySeeds(), nodes...)
		c.startNodes(moved...)
		for index := 1; index < len(moved); index++ {
			require.NoError(c, moved[index].writeLocation(locations[index]))
			require.NoError(c, moved[index].saveRecord(nodes[index].record.Load()))
		}
		c.crashNodes(moved...)
		c.startNodes(moved...)
		c.requireProgress(moved...)
	})
}

func TestDrillWithDamagedLocationsKeepsItsInstanceID(t *testing.T) {
	t.Parallel()
	runMoveTest(t, 4, func(c *testCluster, nodes []*testNode) {
		c.crashNodes(nodes[3])
		time.Sleep(time.Minute)
		drill := c.copyNodes(getCopySeeds(), nodes[:3]...)
		c.startNodes(drill...)
		c.startNodes(nodes[3])
		time.Sleep(10 * time.Second)
		instanceID := drill[0].GetInstance().ID
		c.crashNodes(drill[0])
		c.removeLocations(drill[1:]...)
		startWithoutWaiting(drill[1:]...)
		time.Sleep(time.Minute)
		for _, node := range drill[1:] {
			require.Empty(c, node.exited)
			require.Equal(c, instanceID, node.GetInstance().ID)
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
		first := c.moveNodes(getCopySeeds(), founders...)
		for _, node := range added {
			node.seeds = getCopySeeds()
		}
		c.startNodes(first...)
		c.startNodes(added...)
		c.removeNodes(added[0], first...)
		second := c.copyNodes(getCopySeeds(), founders...)
		startWithoutWaiting(second...)
		time.Sleep(20 * time.Second)
		c.requireProgress(added...)
		var failure error
		if added[0].GetInstance().ID == second[0].GetInstance().ID {
			failure = errors.New("both clusters have the same instance ID, and accept each other's calls")
		}
		knownissues.ExpectFailure(c, failure)
	})
}
