package bootstrap

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/testkit/simhost"
)

func TestLocationWithADamagedChecksumKeyIsRefused(t *testing.T) {
	directory := Directory{Disk: vfs.NewMem(), Path: "/"}
	require.NoError(t, directory.WriteLocation(Location{IncarnationID: 1}))
	data, err := host.ReadFile(directory.Disk, directory.getPath(LocationFileName))
	require.NoError(t, err)
	data[bytes.Index(data, []byte("Checksum"))]++
	require.NoError(t, host.WriteFile(directory.Disk, directory.getPath(LocationFileName), data))
	_, err = ReadStoredValue[Location](directory, LocationFileName)
	require.ErrorIs(t, err, ErrDamagedFile)
}

func TestUnreadableFileIsDamaged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machine := simhost.NewWorld(1).GetMachine("node")
		directory := Directory{Disk: machine.Start().Disk, Path: "/"}
		require.NoError(t, directory.WriteLocation(Location{IncarnationID: 1}))
		machine.AddBadSector(directory.getPath(LocationFileName), 0)
		_, err := ReadStoredValue[Location](directory, LocationFileName)
		require.ErrorIs(t, err, ErrDamagedFile)
	})
}
