//go:build long

package test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

func TestLaterMetadataReplicaThatStartsWithTheRestoredNodesLosesNoRecord(t *testing.T) {
	t.Run("restored", func(t *testing.T) { runLaterReplicaTest(t, true) })
	t.Run("old disks", func(t *testing.T) { runLaterReplicaTest(t, false) })
}

func runLaterReplicaTest(t *testing.T, isRestored bool) {
	runOrphanTest(t, func(t *testing.T, c *simcluster.Cluster) {
		var arrival time.Time
		for number := range 16 {
			arrival = c.SendSpans(harness.Span{Trace: harness.NewTraceID(2 + number), Name: fmt.Sprint("flow-", number)})
		}
		expectedCount := len(readFlowsByName(c, arrival))
		var backups []simhost.Snapshot
		for _, founder := range c.Machines {
			backups = append(backups, founder.TakeSnapshot())
		}
		c.AddNode("d")
		c.WaitUntilReady()
		require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DrainNodes, "c"))
		time.Sleep(time.Minute)
		c.StopNodes()
		for index, backup := range backups {
			c.Machines[index].Crash()
			c.Machines[index].RestoreSnapshot(backup)
			c.Hosts[index] = c.Machines[index].Start()
			if isRestored {
				c.RestoreDirectory(index, "restored")
			}
		}
		c.StartNodes()
		time.Sleep(time.Minute)
		recordCount := 0
		for _, bucket := range c.WaitUntilSealed(time.Now()) {
			for _, err := range c.Client.ListRepresentatives(t.Context(), bucket.Start, nil) {
				require.NoError(t, err)
				recordCount++
			}
		}
		require.Equal(t, expectedCount, recordCount)
	})
}
