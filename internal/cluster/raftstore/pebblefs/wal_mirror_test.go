package pebblefs

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

// openDatabase returns a new database in memory, and its Disk.
func openDatabase(t *testing.T) (*pebble.DB, *Disk) {
	d := New(vfs.NewMem(), "/raft/pebble", slog.New(slog.DiscardHandler), func(cause error) error {
		assert.NoError(t, cause)
		return cause
	})
	database, err := pebble.Open(d.directory, &pebble.Options{
		FS: d, WALDir: d.GetWALDirectory(), FormatMajorVersion: pebble.FormatValueSeparation, MemTableSize: 2 << 20,
	})
	require.NoError(t, err)
	return database, d
}

func writeValuesAndClose(t *testing.T, database *pebble.DB, valueCount, valueSize int) {
	for index := range valueCount {
		require.NoError(t, database.Set(fmt.Append(nil, "x", index), bytes.Repeat([]byte{1}, valueSize), pebble.Sync))
	}
	require.NoError(t, database.Close())
}

func TestChunksOfTwoDamagedCopiesAreMerged(t *testing.T) {
	// These sizes give the first block every possible size of padding.
	for valueSize := walBlockSize - 70; valueSize < walBlockSize-25; valueSize++ {
		for _, headerSize := range []int{walShortHeaderSize, walSyncHeaderSize} {
			database, d := openDatabase(t)
			if headerSize == walSyncHeaderSize {
				require.NoError(t, database.Flush())
			}
			writeValuesAndClose(t, database, 3, valueSize)
			logPath, fileNumber := slices.Max(slices.Collect(maps.Keys(d.walMirrors.getSizes()))), uint32(0)
			_, err := fmt.Sscanf(logPath, "/raft/pebble/wal/%d.log", &fileNumber)
			require.NoError(t, err)
			expected, err := host.ReadFile(d.FS, logPath)
			require.NoError(t, err)
			require.Equal(t, headerSize, getChunkHeaderSize(expected))
			original, mirror := slices.Clone(expected), slices.Clone(expected)
			for _, offset := range []int{walSizeOffset, walBlockSize - 1, len(expected) - 1} {
				original[offset] ^= 1
			}
			mirror[walBlockSize+1000] ^= 1
			require.True(t, bytes.Equal(expected, mergeIntactChunks(original, mirror, fileNumber)), "valueSize %d", valueSize)
			require.Empty(t, mergeIntactChunks(expected, expected, fileNumber+1), "the chunks have another file number")
			original[walBlockSize+1001] ^= 1
			require.Less(t, len(mergeIntactChunks(original, mirror, fileNumber)), walBlockSize+1000)
		}
	}
}

func TestWALMirrorsAreCountedAndRemovedWithTheirOriginals(t *testing.T) {
	database, d := openDatabase(t)
	writeValuesAndClose(t, database, 300, 100<<10)
	names, err := d.List(d.GetWALDirectory())
	require.NoError(t, err)
	var totalSize int64
	for _, name := range names {
		if original, isMirror := strings.CutSuffix(name, mirrorExtension); isMirror {
			require.Contains(t, names, original)
			info, err := d.Stat(d.PathJoin(d.GetWALDirectory(), name))
			require.NoError(t, err)
			totalSize += info.Size()
		}
	}
	require.Positive(t, totalSize)
	require.Equal(t, totalSize, d.GetMirrorSize())
}

func TestMissingLogIsRestoredOnlyIfUnflushed(t *testing.T) {
	database, d := openDatabase(t)
	getLastLogPath := func() string { return slices.Max(slices.Collect(maps.Keys(d.walMirrors.getSizes()))) }
	require.NoError(t, database.Set([]byte("flushed"), nil, pebble.Sync))
	flushedPath := getLastLogPath()
	mirror, err := host.ReadFile(d.FS, flushedPath+mirrorExtension)
	require.NoError(t, err)
	require.NoError(t, database.Flush())
	writeValuesAndClose(t, database, 1, 10)
	unflushedPath := getLastLogPath()
	// An earlier release deletes a flushed log and leaves its mirror.
	require.NoError(t, d.RemoveAll(flushedPath))
	require.NoError(t, host.WriteFile(d.FS, flushedPath+mirrorExtension, mirror))
	require.NoError(t, d.FS.Remove(unflushedPath))

	require.NoError(t, d.repairWAL())
	names, err := d.List(d.GetWALDirectory())
	require.NoError(t, err)
	require.Contains(t, names, d.PathBase(unflushedPath))
	require.NotContains(t, names, d.PathBase(flushedPath))
	require.NotContains(t, names, d.PathBase(flushedPath)+mirrorExtension)
}
