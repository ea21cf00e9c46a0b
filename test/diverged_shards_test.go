//go:build long

package test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/simcluster"
)

// The running node has newer memberships of its shards, which name it, and the founders' metadata does not list it.
func TestRolledBackFoundersRecoverFromMeetingARunningLaterNode(t *testing.T) {
	t.Parallel()
	runMeetingAfterRollback(t, unlistedInBackup)
}

// The founders' metadata lists the running node, but with an earlier process.
func TestRolledBackFoundersRecoverFromMeetingANodeThatWasDownInTheirBackup(t *testing.T) {
	t.Parallel()
	runMeetingAfterRollback(t, stoppedInBackup)
}

// The founders' metadata lists the running process itself, which has received other replicas since.
func TestRolledBackFoundersRecoverFromMeetingANodeThatWasPausedInTheirBackup(t *testing.T) {
	t.Parallel()
	runMeetingAfterRollback(t, pausedInBackup)
}

// backupState is that of node d when the founders' backup is made.
type backupState int

const (
	unlistedInBackup backupState = iota
	stoppedInBackup
	pausedInBackup
)

func runMeetingAfterRollback(t *testing.T, inBackup backupState) {
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 2 * time.Second, Bucket: 5 * time.Second, Lookback: 10 * time.Second, PartitionCount: 8, ShardCount: 16,
		})
		c.Exits = make(chan error, 1)
		c.StartNodes()
		c.WaitUntilReady()
		time.Sleep(10 * time.Second)
		founders := c.Machines
		if inBackup != unlistedInBackup {
			c.AddNode("d")
			time.Sleep(10 * time.Second)
			if inBackup == stoppedInBackup {
				c.StopNode(3)
			}
			c.Machines[3].SetPaused(inBackup == pausedInBackup)
			time.Sleep(40 * time.Second) // Its replicas are replaced.
		}
		var backups []simhost.Snapshot
		for _, founder := range founders {
			backups = append(backups, founder.TakeSnapshot())
		}
		switch inBackup {
		case unlistedInBackup:
			c.AddNode("d")
		case stoppedInBackup:
			c.RestartNode(3)
		case pausedInBackup:
			c.Machines[3].SetPaused(false)
		}
		time.Sleep(20 * time.Second)
		partitionMachines(c, founders, c.Machines[3:])
		for index, founder := range founders {
			c.StopNode(index)
			founder.Crash()
			founder.RestoreSnapshot(backups[index])
			c.Hosts[index] = founder.Start()
		}
		for index := range founders {
			c.RestartNode(index)
		}
		time.Sleep(25 * time.Second)
		flowCount, arrival := sendDistinctFlows(c, 0, 3*time.Second)
		buckets := c.WaitUntilSealed(arrival)
		listFlows := func() (traceIDs []string) {
			for _, bucket := range buckets {
				for _, record := range c.ReadRecords(bucket) {
					traceIDs = append(traceIDs, fmt.Sprint(record.TraceID))
				}
			}
			return traceIDs
		}
		stored := listFlows()
		require.Len(t, stored, flowCount)
		c.World.Heal()
		time.Sleep(90 * time.Second)
		require.Len(t, c.Exits, 1, "node d must have exited")
		if inBackup != unlistedInBackup {
			require.Error(t, <-c.Exits)
			c.RestartNode(3)
			time.Sleep(30 * time.Second)
			require.Len(t, c.Exits, 1, "node d must not rejoin with its replicas")
			require.ErrorIs(t, <-c.Exits, bootstrap.ErrUnlistedDirectory)
			c.StopNode(3)
			c.Machines[3].Crash()
			c.Machines[3].WipeDisk()
			c.Hosts[3] = c.Machines[3].Start()
			c.RestartNode(3)
			time.Sleep(30 * time.Second)
		}
		require.ElementsMatch(t, stored, listFlows())
		status := getSimulatedStatus(t, c, 0)
		require.Equal(t, api.HealthOK, status.Health, status.Problems)
	})
}
