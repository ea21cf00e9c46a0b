package test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/internal/testkit/simhost"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

// countStreamBytes returns the size of the stream files on machine.
func countStreamBytes(machine *simhost.Machine) (size int64) {
	for _, file := range machine.ListFiles() {
		if strings.Contains(file.Path, "streams/") {
			size += file.Size
		}
	}
	return size
}

// readBucketAfterPowerLoss sends two traces, cuts the power after delay, and returns their sealed bucket. If
// isRolledBack, the holders of the second restart with disks from before it. It is a repeat, so no fetch misses it.
func readBucketAfterPowerLoss(t *testing.T, delay time.Duration, isRolledBack bool) (bucket api.Bucket) {
	synctest.Test(t, func(t *testing.T) {
		c := simcluster.New(t, model.Settings{
			Window: 20 * time.Second, Lookback: time.Minute, Bucket: time.Minute, PartitionCount: 8, ShardCount: 2,
		})
		c.Exits = make(chan error, len(c.Machines))
		c.StartNodes()
		c.WaitUntilReady()
		arrival := c.SendSpans(harness.Span{Trace: harness.NewTraceID(1), Name: "pay"})
		time.Sleep(3 * time.Second)
		var snapshots []simhost.Snapshot
		var sizes []int64
		for _, machine := range c.Machines {
			snapshots, sizes = append(snapshots, machine.TakeSnapshot()), append(sizes, countStreamBytes(machine))
		}
		c.SendSpans(harness.Span{Trace: harness.NewTraceID(2), Name: "pay"})
		time.Sleep(delay)
		for index, machine := range c.Machines {
			isHolder := countStreamBytes(machine) > sizes[index]
			if machine.Crash(); isRolledBack && isHolder {
				machine.RestoreSnapshot(snapshots[index])
			}
		}
		for index, machine := range c.Machines {
			c.StopNode(index)
			c.Hosts[index] = machine.Start()
			c.RestartNode(index)
		}
		c.WaitUntilReady()
		bucket = c.WaitUntilSealed(arrival)[0]
	})
	require.Equal(t, isRolledBack, bucket.TraceCount < 2)
	return bucket
}

func TestRollbackOfBothHoldersOfAnOpenStreamIsMarked(t *testing.T) {
	t.Parallel()
	require.True(t, readBucketAfterPowerLoss(t, 3*time.Second, true).MayHaveLostSpans)
	require.False(t, readBucketAfterPowerLoss(t, 3*time.Second, false).MayHaveLostSpans)
}

// No surviving disk knows of the second trace, so the bucket is sealed with the first alone and without a mark.
func TestRollbackBeforeTheNextHeartbeatLosesOnlyTheUnreportedRequest(t *testing.T) {
	t.Parallel()
	bucket := readBucketAfterPowerLoss(t, 0, true)
	require.EqualValues(t, 1, bucket.TraceCount)
	require.False(t, bucket.MayHaveLostSpans)
}
