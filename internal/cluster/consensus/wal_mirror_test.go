package consensus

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
	"github.com/stretchr/testify/require"

	"flowdedup/internal/platform/host"
)

func openMemoryStore(t *testing.T) *store {
	s := &store{disk: vfs.NewMem(), directory: "/raft", logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, s.openDatabase())
	return s
}

func writeValuesAndClose(t *testing.T, s *store, valueCount, valueSize int) {
	for index := range valueCount {
		require.NoError(t, s.database.Set(fmt.Append(nil, "x", index), bytes.Repeat([]byte{1}, valueSize), pebble.Sync))
	}
	require.NoError(t, s.close())
}

func TestChunksOfTwoDamagedCopiesAreMerged(t *testing.T) {
	// These sizes give the first block every possible size of padding.
	for valueSize := walBlockSize - 70; valueSize < walBlockSize-25; valueSize++ {
		for _, headerSize := range []int{walShortHeaderSize, walSyncHeaderSize} {
			s := openMemoryStore(t)
			if headerSize == walSyncHeaderSize {
				require.NoError(t, s.database.Flush())
			}
			writeValuesAndClose(t, s, 3, valueSize)
			logPath, fileNumber := slices.Max(slices.Collect(maps.Keys(s.walMirrors.getSizes()))), uint32(0)
			_, err := fmt.Sscanf(logPath, "/raft/pebble/wal/%d.log", &fileNumber)
			require.NoError(t, err)
			expected, err := host.ReadFile(s.disk, logPath)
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
	s := openMemoryStore(t)
	writeValuesAndClose(t, s, 300, 100<<10)
	names, err := s.disk.List(s.getWALDirectory())
	require.NoError(t, err)
	var totalSize int64
	for _, name := range names {
		if original, isMirror := strings.CutSuffix(name, mirrorExtension); isMirror {
			require.Contains(t, names, original)
			info, err := s.disk.Stat(s.disk.PathJoin(s.getWALDirectory(), name))
			require.NoError(t, err)
			totalSize += info.Size()
		}
	}
	require.Positive(t, totalSize)
	require.Equal(t, totalSize, s.walMirrors.getTotalSize())
}

func TestMissingLogIsRestoredOnlyIfUnflushed(t *testing.T) {
	s := openMemoryStore(t)
	getLastLogPath := func() string { return slices.Max(slices.Collect(maps.Keys(s.walMirrors.getSizes()))) }
	require.NoError(t, s.database.Set([]byte("flushed"), nil, pebble.Sync))
	flushedPath := getLastLogPath()
	mirror, err := host.ReadFile(s.disk, flushedPath+mirrorExtension)
	require.NoError(t, err)
	require.NoError(t, s.database.Flush())
	writeValuesAndClose(t, s, 1, 10)
	unflushedPath := getLastLogPath()
	// An earlier release deletes a flushed log and leaves its mirror.
	require.NoError(t, s.disk.RemoveAll(flushedPath))
	require.NoError(t, host.WriteFile(s.disk, flushedPath+mirrorExtension, mirror))
	require.NoError(t, s.disk.Remove(unflushedPath))

	require.NoError(t, s.repairWAL())
	names, err := s.disk.List(s.getWALDirectory())
	require.NoError(t, err)
	require.Contains(t, names, s.disk.PathBase(unflushedPath))
	require.NotContains(t, names, s.disk.PathBase(flushedPath))
	require.NotContains(t, names, s.disk.PathBase(flushedPath)+mirrorExtension)
}
