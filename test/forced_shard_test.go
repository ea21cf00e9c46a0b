//go:build long

package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// A shard that repeats work from the logs can choose other representatives than those that a client has read.
func TestForcedShardThatLacksCommittedRecordsMarksTheirBucket(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.StopNode(2)
		time.Sleep(30 * time.Second)
		c.Client = c.NewClient(0)
		// The traces are at the start and the end of a 5 s bucket. The snapshots have only the first one's record.
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5100 * time.Millisecond)))
		c.SendSpansTo(0, harness.Span{Trace: harness.NewTraceID(1), Name: "first"})
		bucketStart := time.Now().Truncate(5 * time.Second)
		time.Sleep(4500 * time.Millisecond)
		arrival := c.SendSpansTo(0, harness.Span{Trace: harness.NewTraceID(2), Name: "second"})
		for len(c.ReadRecords(api.Bucket{Start: bucketStart})) != 1 {
			require.Less(t, time.Since(arrival), time.Minute)
			time.Sleep(100 * time.Millisecond)
		}
		snapshots := []simhost.Snapshot{c.Machines[0].TakeSnapshot(), c.Machines[1].TakeSnapshot()}
		requireMarkAfterRollback(t, c, snapshots, arrival)
	})
}

func TestForcedShardMarksABucketThatBeganAfterItsRollback(t *testing.T) {
	runSimulatedCluster(t, func(t *testing.T, c *simcluster.Cluster) {
		c.StopNode(2)
		time.Sleep(time.Minute)
		c.Client = c.NewClient(0)
		// No shard has a report of the trace's bucket before its window has closed.
		time.Sleep(time.Until(time.Now().Truncate(5 * time.Second).Add(5100 * time.Millisecond)))
		arrival := c.SendSpansTo(0, harness.Span{Trace: harness.NewTraceID(1)})
		snapshots := []simhost.Snapshot{c.Machines[0].TakeSnapshot(), c.Machines[1].TakeSnapshot()}
		requireMarkAfterRollback(t, c, snapshots, arrival)
	})
}

// requireMarkAfterRollback seals the bucket of arrival, restores the first two nodes and declares the third lost.
func requireMarkAfterRollback(t *testing.T, c *simcluster.Cluster, snapshots []simhost.Snapshot, arrival time.Time) {
	c.WaitUntilSealed(arrival)
	c.StopNode(0)
	c.StopNode(1)
	for index, snapshot := range snapshots {
		c.Machines[index].Crash()
		c.Machines[index].RestoreSnapshot(snapshot)
		c.Hosts[index] = c.Machines[index].Start()
		c.RestartNode(index)
	}
	time.Sleep(10 * time.Second)
	c.Client = c.NewClient(0)
	require.NoError(t, c.Client.ChangeNodes(t.Context(), api.DeclareNodesLost, "c"))
	buckets := c.WaitUntilSealed(arrival)
	index := slices.IndexFunc(buckets, func(bucket api.Bucket) bool {
		return !bucket.Start.After(arrival) && bucket.End.After(arrival)
	})
	require.NotEqual(t, -1, index)
	require.True(t, buckets[index].MayHaveLostSpans, "%+v", buckets)
}
