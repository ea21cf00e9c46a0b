package node

import (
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
