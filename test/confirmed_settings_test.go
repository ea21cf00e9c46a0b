package test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/bootstrap"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// A recovery from the loss of all metadata replicas takes the settings from the members' cluster records.
func TestConfirmedChangeIsInTheClusterRecordOfEveryMember(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{Window: 2 * time.Second, Bucket: time.Hour, PartitionCount: 8, ShardCount: 2})
		c.StartNodes()
		c.AddNode("d")
		c.WaitUntilReady()
		requireInRecords := func(hasChange func(*bootstrap.StoredRecord) bool) {
			t.Helper()
			for _, machine := range c.Machines {
				record, err := bootstrap.Directory{Disk: machine.CloneSyncedFiles(), Path: "/data"}.ReadRecord()
				require.NoError(t, err)
				require.True(t, hasChange(record), "the record of node %s lacks the change", machine)
			}
		}

		_, err := c.Client.AddErasure(t.Context(), api.ErasureRequest{TraceIDs: []model.TraceID{harness.NewTraceID(1)}})
		require.NoError(t, err)
		requireInRecords(func(r *bootstrap.StoredRecord) bool { return r.Overrides.Erasures.GetLastNumber() == 1 })

		_, err = c.Client.ChangeConfig(t.Context(), api.ConfigChange{Mask: new(api.MaskCardNumbers)})
		require.NoError(t, err)
		requireInRecords(func(r *bootstrap.StoredRecord) bool { return r.Overrides.Masking != nil })

		_, err = c.Client.AddKeepRule(t.Context(), api.KeepRuleRequest{Name: "errors", Where: "{ status = error }"})
		require.NoError(t, err)
		requireInRecords(func(r *bootstrap.StoredRecord) bool { return len(r.Overrides.KeepRules.ListRules()) == 1 })

		require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: "batch", Mode: "unlimited"}))
		requireInRecords(func(r *bootstrap.StoredRecord) bool { return len(r.Overrides.ServiceLimits) == 1 })
	})
}

func TestNodeWithoutTheMetadataMasksOrRefusesOnceTheChangeHasReturned(t *testing.T) {
	t.Parallel()
	// After the longer time the node is down, and still has its lease.
	for _, partitionDuration := range []time.Duration{0, 6 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := simcluster.New(t, model.Settings{Window: 2 * time.Second, Bucket: time.Hour, PartitionCount: 8, ShardCount: 2})
			c.StartNodes()
			for _, name := range []string{"d", "e", "f", "g", "h", "i"} {
				c.AddNode(name)
			}
			c.WaitUntilReady()
			time.Sleep(20 * time.Second)
			for _, machine := range c.Machines[3:] {
				for _, founder := range c.Machines[:3] {
					c.World.Partition(machine, founder)
				}
			}
			time.Sleep(partitionDuration)
			_, err := c.Client.ChangeConfig(t.Context(), api.ConfigChange{Mask: new(api.MaskCardNumbers)})
			require.NoError(t, err)
			for index := 3; index < len(c.Machines); index++ {
				_, err := c.TrySendSpansTo(index, harness.Span{Trace: harness.NewTraceID(index), Name: "4111111111111111"})
				require.ErrorContains(t, err, "connection refused", c.Machines[index])
			}
			c.World.Heal()
		})
	}
}
