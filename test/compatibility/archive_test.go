package compatibility

import (
	"archive/zip"
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

// writeArchive writes what would survive a power loss of machines to a new ZIP file at path, with one
// directory for each machine.
func writeArchive(t *testing.T, path string, machines []*simhost.Machine) {
	require.NoFileExists(t, path, "a fixture is never replaced")
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	for _, machine := range machines {
		addDirectory(t, archive, machine.String(), machine.CloneSyncedFiles(), "/")
	}
	require.NoError(t, archive.Close())
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o644))
}

func addDirectory(t *testing.T, archive *zip.Writer, machineName string, disk vfs.FS, directory string) {
	names, err := disk.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		path := disk.PathJoin(directory, name)
		info, err := disk.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			addDirectory(t, archive, machineName, disk, path)
			continue
		}
		data, err := host.ReadFile(disk, path)
		require.NoError(t, err)
		file, err := archive.Create(machineName + path)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
	}
}

// extractDisk copies the directory machineName of archive to the root of disk.
func extractDisk(t *testing.T, archive fs.FS, machineName string, disk vfs.FS) {
	require.NoError(t, fs.WalkDir(archive, machineName, func(path string, entry fs.DirEntry, err error) error {
		destination := strings.TrimPrefix(path, machineName)
		if err != nil || destination == "" {
			return err
		}
		if entry.IsDir() {
			return errors.Join(disk.MkdirAll(destination, 0o700), host.SyncDirectory(disk, disk.PathDir(destination)))
		}
		data, err := fs.ReadFile(archive, path)
		return errors.Join(err, host.WriteFile(disk, destination, data))
	}))
}
