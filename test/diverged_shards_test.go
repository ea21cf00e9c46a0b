//go:build long

package test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/knownissues"
	"flowdedup/test/simcluster"
)

// The running node has newer memberships of its shards, which name it, and the founders' metadata does not list it.
func TestRolledBackFoundersRecoverFromMeetingARunningLaterNode(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 2 * time.Second, Bucket: 5 * time.Second, Lookback: 10 * time.Second, PartitionCount: 8, ShardCount: 16,
		})
		c.Exits = make(chan error, 1)
		c.StartNodes()
		c.WaitUntilReady()
		time.Sleep(10 * time.Second)
		founders := c.Machines
		var backups []simhost.Snapshot
		for _, founder := range founders {
			backups = append(backups, founder.TakeSnapshot())
		}
		c.AddNode("d")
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
		c.World.Heal()
		time.Sleep(90 * time.Second)
		require.Len(t, c.Exits, 1, "node d must have exited")
		if status := getSimulatedStatus(t, c, 0); status.Health != api.HealthOK {
			failure = fmt.Errorf("the health is %s: %v", status.Health, status.Problems)
		}
	})
	knownissues.ExpectFailure(t, failure)
}
