package compatibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/test/simcluster"
)

var backlogPaths = []string{
	"testdata/format-3-backlog.zip", "testdata/format-4-backlog.zip", "testdata/format-5-backlog.zip",
}

func runWithBacklogs(t *testing.T, test func(*testing.T, *simcluster.Cluster)) {
	for _, path := range backlogPaths {
		t.Run(path, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) { test(t, loadBacklogFixture(t, path)) })
		})
	}
}

// Each run is slightly longer than the previous one, so the failures hit every phase of the upgrade.
func TestUpgradeSurvivesPowerFailures(t *testing.T) {
	runWithBacklogs(t, func(t *testing.T, c *simcluster.Cluster) {
		c.Exits = make(chan error, len(c.Machines))
		for uptime := 5 * time.Millisecond; uptime < 10*time.Second; uptime += uptime / 4 {
			c.StartNodes()
			time.Sleep(uptime)
			failPower(t, c)
		}
		c.StartNodes()
		requireBacklogRecords(t, c)
	})
}

// failPower crashes and reboots every machine.
func failPower(t *testing.T, c *simcluster.Cluster) {
	require.Empty(t, c.Exits)
	for _, machine := range c.Machines {
		machine.Crash()
	}
	c.StopNodes()
	c.Exits = make(chan error, len(c.Machines)) // The crashed processes have failed with their network.
	for index, machine := range c.Machines {
		c.Hosts[index] = machine.Start()
	}
}

func TestUpgradeRefillsAnEmptiedNode(t *testing.T) {
	runWithBacklogs(t, func(t *testing.T, c *simcluster.Cluster) {
		c.Machines[2].Crash()
		c.Machines[2].WipeDisk()
		c.Hosts[2] = c.Machines[2].Start()
		c.StartNodes()
		requireBacklogRecords(t, c)
	})
}

func TestUpgradeReplacesADamagedClusterRecord(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		c := loadBacklogFixture(t, backlogPaths[1])
		require.NoError(t, host.WriteFile(c.Hosts[1].Disk, "/data/cluster", []byte("damaged")))
		c.StartNodes()
		requireBacklogRecords(t, c)
	})
}
