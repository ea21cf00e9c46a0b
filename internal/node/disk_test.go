package node

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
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
