package node

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestCopiesSinceTheLastSampleLeaveTheReserve(t *testing.T) {
	var monitor diskMonitor
	sample := &diskSample{budget: 1000, diskUsage: diskUsage{usedBytes: 660, streamBytes: 600}}
	monitor.latest.Store(sample)
	require.NoError(t, monitor.checkCopySpace(740, false))
	require.ErrorContains(t, monitor.checkCopySpace(741, false), "disk budget")
	require.NoError(t, monitor.checkCopySpace(840, true))
	require.ErrorContains(t, monitor.checkCopySpace(841, true), "disk budget")

	sample.fileSystem = vfs.DiskUsage{TotalBytes: 1000, AvailBytes: 200}
	require.NoError(t, monitor.checkCopySpace(620, false))
	require.ErrorContains(t, monitor.checkCopySpace(650, false), "file system")
}

func TestRequestsLeaveTheOwedBytesAndStoringHasTheStoresBudget(t *testing.T) {
	const budget = 1000
	random := rand.New(rand.NewPCG(1, 0))
	for range 10_000 {
		usage := diskUsage{streamBytes: random.Int64N(900), storeBytes: random.Int64N(500), owedBytes: random.Int64N(700)}
		usage.usedBytes = usage.streamBytes + usage.storeBytes
		sample := diskSample{budget: budget, diskUsage: usage}
		fittingBytes := min(usage.owedBytes, budget/2-usage.storeBytes)
		isAccepted := usage.usedBytes <= 800 && usage.usedBytes+fittingBytes <= 900
		require.Equal(t, isAccepted, sample.checkRequestSpace() == nil, "%+v", usage)
		require.GreaterOrEqual(t, min(sample.getFreeBytes(storingDivisor)), budget/2-usage.storeBytes, "%+v", usage)
		require.NoError(t, sample.checkSpace(shardReplicaDivisor), "%+v", usage)
	}
}

func TestOwedBytesDoNotRaiseTheLogFill(t *testing.T) {
	for _, owedBytes := range []int64{0, 200, 500, 5000} {
		sample := diskSample{budget: 1000, diskUsage: diskUsage{usedBytes: 400, streamBytes: 400, owedBytes: owedBytes}}
		require.InDelta(t, 0.5, sample.getLogFill(400), 1e-9, "owedBytes %d", owedBytes)
	}
}

func TestRequestsAndThenStoringStopBeforeTheLastInode(t *testing.T) {
	var monitor diskMonitor
	sample := &diskSample{budget: 1 << 30, inodes: host.InodeCounts{Free: 240, Total: 400}}
	monitor.latest.Store(sample)
	require.NoError(t, monitor.checkRequestSpace())
	sample.inodes.Free--
	require.ErrorContains(t, monitor.checkRequestSpace(), "239 free inodes")
	require.Negative(t, monitor.getKeepHeadroom())
	sample.inodes.Free = 80
	require.ErrorContains(t, monitor.checkReplicaSpace(), "80 free inodes")
	require.Positive(t, min(sample.getFreeBytes(storingDivisor)))
	sample.inodes.Free--
	require.Negative(t, min(sample.getFreeBytes(storingDivisor)))
}

func TestRestartIsNoVariationOfTheLogs(t *testing.T) {
	monitor := newDiskMonitor(&Config{
		Host: host.NewSystemHost(), Directory: t.TempDir(), DiskBudget: 1000, Metrics: prometheus.NewRegistry(),
	})
	for _, size := range []int64{0, 500, 480, 520} {
		monitor.takeSample(diskUsage{usedBytes: size, streamBytes: size})
	}
	sample := monitor.latest.Load()
	sample.fileSystem, sample.inodes = vfs.DiskUsage{}, host.InodeCounts{}
	require.InDelta(t, 0.2+0.52+0.02, sample.getFills().DiskFill, 1e-9)
}

func TestSampleHasTheInodesOfTheDataDirectory(t *testing.T) {
	config := &Config{Host: host.NewSystemHost(), Directory: t.TempDir(), Metrics: prometheus.NewRegistry()}
	expected := host.GetInodeCounts(vfs.Default, config.Directory)
	require.Equal(t, expected.Total > 0, newDiskMonitor(config).latest.Load().inodes.Total > 0)
}
