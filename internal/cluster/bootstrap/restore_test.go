package bootstrap

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
)

func TestRestoredDirectorySurvivesAPowerLoss(t *testing.T) {
	disk, paths := vfs.NewCrashableMem(), []string{"/data/node.json", "/data/raft/MANIFEST", "/data/streams/1/2.log"}
	for _, path := range paths {
		require.NoError(t, disk.MkdirAll(disk.PathDir(path), 0o700))
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write([]byte(path))
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	files, record := Directory{disk, "/data"}, &Record{}
	record.Configuration.FormatVersion = model.LatestFormatVersion
	require.NoError(t, files.WriteLocation(Location{IncarnationID: 1}))
	require.NoError(t, files.WriteRecord(record, 1))
	require.NoError(t, RestoreDirectory(disk, "/data", "a", "restored"))
	survivor := disk.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range paths {
		data, err := host.ReadFile(survivor, path)
		require.NoError(t, err)
		require.Equal(t, path, string(data))
	}
}
