package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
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

func TestRetainedLogsHaveNoSpaceNearALimitOrAlert(t *testing.T) {
	for name, test := range map[string]struct{ usedMiB, availableMiB, retainedMiB, expectedMiB int64 }{
		"store near its limit": {36_000, 35_000, 4_000, 0},
		"at the alert":         {0, 1_848, 200, 0},
		"above the alert":      {0, 2_248, 200, 400},
		"ample space":          {0, 99_000, 1_000, 72_000},
	} {
		var monitor diskMonitor
		monitor.latest.Store(&diskSample{
			budget: 90_000 << 20, diskUsage: diskUsage{usedBytes: test.usedMiB << 20},
			fileSystem: vfs.DiskUsage{TotalBytes: 100_000 << 20, AvailBytes: uint64(test.availableMiB << 20)},
		})
		assert.Equal(t, test.expectedMiB<<20, max(monitor.getRetentionSpace(test.retainedMiB<<20), 0), name)
	}
}

func TestRetainedLogsDoNotLowerTheDiskLimit(t *testing.T) {
	sample := diskSample{
		budget: 900, diskUsage: diskUsage{usedBytes: 360, retainedBytes: 40},
		fileSystem: vfs.DiskUsage{TotalBytes: 1000, AvailBytes: 350},
	}
	require.EqualValues(t, 750, sample.getLimit())
}
