//go:build long

package test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/query/api"
	"flowdedup/test/harness"
	"flowdedup/test/simcluster"
)

const fullDiskSize = 128 << 20

// fullDiskCluster runs on simulated disks.
type fullDiskCluster struct {
	*simcluster.Cluster
	t         *testing.T
	bucket    time.Duration
	flowCount int
}

// burst is a set of acknowledged traces in one bucket, each a flow of its own.
type burst struct {
	arrival   time.Time
	flowCount int
}

func startOnSimulatedDisks(t *testing.T, capacity, budget int64, window time.Duration) *fullDiskCluster {
	settings := model.Settings{Window: window, Bucket: window * 3 / 2, Lookback: window, ShardCount: 4}
	c := &fullDiskCluster{Cluster: simcluster.New(t, settings), t: t, bucket: settings.Bucket}
	c.DiskBudget = budget
	for _, machine := range c.Machines {
		machine.SetDiskCapacity(capacity)
	}
	c.StartNodes()
	c.WaitUntilReady()
	// A limit on the service would keep the store from filling.
	require.NoError(t, c.Client.SetServiceLimit(t.Context(), api.ServiceLimit{Service: "service", Mode: "unlimited"}))
	return c
}

// runInVirtualTime uses a window in which a whole burst is acknowledged before any of it is stored.
func runInVirtualTime(t *testing.T, capacity, budget int64, run func(*fullDiskCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { run(startOnSimulatedDisks(t, capacity, budget, 20*time.Second)) })
}

// runInRealTime is for writes that wait for space. Pebble holds a mutex meanwhile, which would stop virtual time.
func runInRealTime(t *testing.T, run func(*fullDiskCluster)) {
	t.Parallel()
	run(startOnSimulatedDisks(t, fullDiskSize, 1<<30, 4*time.Second))
}

// sendBurst sends incompressible traces that take percent of fullDiskSize in the store, and two thirds of that in
// each node's logs.
func (c *fullDiskCluster) sendBurst(percent int) (sent burst) {
	const traceSize, requestTraceCount = 16 << 10, 16
	c.WaitUntilReady()
	time.Sleep(time.Until(time.Now().Truncate(c.bucket).Add(c.bucket + time.Second)))
	random := rand.NewChaCha8([32]byte{byte(c.flowCount), byte(c.flowCount >> 8)})
	for request := range fullDiskSize / 100 * percent / traceSize / requestTraceCount {
		spans := make([]harness.Span, requestTraceCount)
		for index := range spans {
			value := make([]byte, traceSize)
			_, _ = random.Read(value) // It returns no errors.
			c.flowCount++
			spans[index] = harness.Span{
				Trace: harness.NewTraceID(c.flowCount), Name: fmt.Sprint(c.flowCount),
				Attributes: map[string]any{"value": value},
			}
		}
		sent = burst{arrival: c.SendSpansTo(request%len(c.Machines), spans...), flowCount: sent.flowCount + len(spans)}
		time.Sleep(50 * time.Millisecond)
	}
	return sent
}

func (c *fullDiskCluster) requireStored(sent burst) {
	buckets := c.WaitUntilSealed(sent.arrival)
	index := slices.IndexFunc(buckets, func(bucket api.Bucket) bool { return bucket.End.After(sent.arrival) })
	require.Len(c.t, c.ReadRecords(buckets[index]), sent.flowCount)
}

// waitForStatus waits until the status has health, and a problem or a remedy with each of texts.
func (c *fullDiskCluster) waitForStatus(health api.Health, texts ...string) {
	harness.WaitUntil(c.t, func(ctx context.Context) error {
		status, err := c.Client.GetStatus(ctx)
		if err != nil {
			return err
		}
		isMissing := func(text string) bool { return !strings.Contains(fmt.Sprint(status.Problems), text) }
		if status.Health != health || slices.ContainsFunc(texts, isMissing) {
			return fmt.Errorf("the health is %s, with problems %v", status.Health, status.Problems)
		}
		return nil
	})
}

func (c *fullDiskCluster) getUsedBytes(index int) (usedBytes int64) {
	for _, file := range c.Machines[index].ListFiles() {
		usedBytes += file.Size
	}
	return usedBytes
}

// fillByStoring stores one burst, and then sends another that the disks cannot store. It requires that the cluster
// stays usable, also after a restart.
func (c *fullDiskCluster) fillByStoring() (stored, waiting burst) {
	stored = c.sendBurst(32)
	c.requireStored(stored)
	time.Sleep(3 * c.bucket)
	waiting = c.sendBurst(40)
	for restartCount := range 2 {
		for range 120 {
			time.Sleep(time.Second)
			for index := range c.Machines {
				require.Less(c.t, c.getUsedBytes(index), int64(fullDiskSize))
			}
		}
		c.waitForStatus(api.HealthDelayed, "Storing waits for disk space", "--disk-budget", "--retention")
		c.requireStored(stored)
		_, err := c.Client.ChangeConfig(c.t.Context(), api.ConfigChange{MaxGroupTraces: new(5000 + restartCount)})
		require.NoError(c.t, err)
		if restartCount == 0 {
			c.StopNodes()
			c.StartNodes()
		}
	}
	return stored, waiting
}

func TestLowerRetentionResumesStoringOnAFullFileSystem(t *testing.T) {
	runInVirtualTime(t, fullDiskSize, 1<<30, func(c *fullDiskCluster) {
		_, waiting := c.fillByStoring()
		retention := api.Duration(time.Since(waiting.arrival).Truncate(time.Second) + c.bucket)
		_, err := c.Client.ChangeConfig(c.t.Context(), api.ConfigChange{Retention: &retention})
		require.NoError(c.t, err)
		c.requireStored(waiting)
		c.waitForStatus(api.HealthOK)
		c.requireStored(c.sendBurst(1))
	})
}

func TestLargerBudgetResumesStoring(t *testing.T) {
	runInVirtualTime(t, 0, fullDiskSize, func(c *fullDiskCluster) {
		stored, waiting := c.fillByStoring()
		c.StopNodes()
		c.DiskBudget *= 4
		c.StartNodes()
		c.requireStored(waiting)
		c.requireStored(stored)
		c.waitForStatus(api.HealthOK)
	})
}

func TestBatchesThatRestartsAbandonDoNotBlockStoring(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		c := startOnSimulatedDisks(t, 0, fullDiskSize, 20*time.Second)
		sent := c.sendBurst(20)
		// Each budget admits a part of a batch. The last has space for the logs and the stored traces, about 45 MiB.
		for _, budgetMiB := range []int64{22, 24, 26, 28, 30, 32, 34, 36, 56} {
			c.StopNodes()
			c.DiskBudget = budgetMiB << 20
			c.StartNodes()
			time.Sleep(c.bucket)
		}
		time.Sleep(4 * c.bucket)
		buckets, err := c.Client.ListBuckets(t.Context())
		require.NoError(t, err)
		isSealed := func(b api.Bucket) bool { return b.End.After(sent.arrival) && b.State == api.BucketSealed }
		if !slices.ContainsFunc(buckets, isSealed) {
			c.waitForStatus(api.HealthDelayed, "Storing waits for disk space")
			failure = fmt.Errorf("the bucket of %s is not sealed with a disk budget of %d bytes", sent.arrival, c.DiskBudget)
		}
	})
	require.NoError(t, failure)
}

// fillFileSystem leaves freeBytes on the disk at index, as another program would. It returns the function that undoes
// that.
func (c *fullDiskCluster) fillFileSystem(index int, freeBytes int64) (removeFile func()) {
	disk := c.Hosts[index].Disk
	file, err := disk.Create("/other", vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	_, err = file.Write(make([]byte, fullDiskSize-c.getUsedBytes(index)-freeBytes))
	require.NoError(c.t, errors.Join(err, file.Close()))
	return func() { require.NoError(c.t, disk.Remove("/other")) }
}

func TestOneDiskThatAnotherProgramFillsDelaysNothing(t *testing.T) {
	t.Parallel()
	for _, freeBytes := range []int64{0, 512 << 10} {
		t.Run(fmt.Sprint(freeBytes), func(t *testing.T) {
			runInRealTime(t, func(c *fullDiskCluster) {
				sent := c.sendBurst(3)
				removeFile := c.fillFileSystem(2, freeBytes)
				c.requireStored(sent)
				c.waitForStatus(api.HealthDegraded, `"c" refuses spans for lack of disk space`)
				removeFile()
				c.waitForStatus(api.HealthOK)
				c.WaitUntilReady()
			})
		})
	}
}

func TestNodesOutliveDisksThatAnotherProgramFills(t *testing.T) {
	runInRealTime(t, func(c *fullDiskCluster) {
		sent := c.sendBurst(3)
		var removals []func()
		for index := range c.Machines {
			removals = append(removals, c.fillFileSystem(index, 0))
		}
		time.Sleep(20 * time.Second)
		status, err := c.Client.GetStatus(c.t.Context())
		require.NoError(c.t, err)
		require.Contains(c.t, fmt.Sprint(status.Problems), "file system has 0 B free")
		// A replica that cannot write may be stale, so a read fails with 503 unless a majority confirms it.
		buckets, err := c.Client.ListBuckets(c.t.Context())
		if failure := new(api.Error); err != nil {
			require.ErrorAs(c.t, err, &failure)
			require.Equal(c.t, http.StatusServiceUnavailable, failure.StatusCode)
		}
		for _, bucket := range buckets {
			require.False(c.t, bucket.State == api.BucketSealed && bucket.End.After(sent.arrival))
		}
		for _, removeFile := range removals {
			removeFile()
		}
		c.requireStored(sent)
		c.waitForStatus(api.HealthOK)
	})
}

func TestRecordsStayReadableOnFullFileSystems(t *testing.T) {
	runInRealTime(t, func(c *fullDiskCluster) {
		sent := c.sendBurst(1)
		c.requireStored(sent)
		c.waitForStatus(api.HealthOK)
		for _, machine := range c.Machines {
			machine.SetDiskCapacity(1)
		}
		time.Sleep(20 * time.Second) // The leases and the metadata leader's commit time out.
		c.requireStored(sent)
		status, err := c.Client.GetStatus(t.Context())
		require.NoError(t, err)
		require.NotEqual(t, api.HealthOK, status.Health)
		c.waitForStatus(api.HealthUnavailable, "leader serves reads")
		for _, machine := range c.Machines {
			machine.SetDiskCapacity(fullDiskSize)
		}
		c.waitForStatus(api.HealthOK)
	})
}

func TestNodesThatStartOnFullDisksWaitForSpace(t *testing.T) {
	runInRealTime(t, func(c *fullDiskCluster) {
		sent := c.sendBurst(3)
		c.StopNodes()
		var removals []func()
		for index := range c.Machines {
			removals = append(removals, c.fillFileSystem(index, 0))
		}
		c.StartNodes()
		time.Sleep(3 * time.Second)
		for _, removeFile := range removals {
			removeFile()
		}
		c.WaitUntilReady()
		c.requireStored(sent)
	})
}
