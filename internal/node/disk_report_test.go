package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func TestDiskReportSurvivesAPowerLoss(t *testing.T) {
	for _, removed := range []string{"/streams/1-1.log", "/streams"} {
		disk := vfs.NewCrashableMem()
		require.NoError(t, disk.MkdirAll("/streams", 0o700))
		require.NoError(t, host.SyncDirectory(disk, "/"))
		require.NoError(t, host.WriteFile(disk, "/streams/1-1.log", []byte("erased")))
		require.NoError(t, disk.RemoveAll(removed))
		_, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/streams/1-1.log")
		require.NoError(t, err)

		names, err := listDurably(disk, "/streams")
		require.NoError(t, err)
		require.Empty(t, names)
		_, err = disk.CrashClone(vfs.CrashCloneCfg{}).Stat("/streams/1-1.log")
		require.Error(t, err, "%s has returned", removed)
	}
}
