package raftstore

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

// Pebble would panic in one of its own goroutines.
func TestRewriteOfADamagedBlobFileIsReportedAsCorruption(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) { rewriteDamagedBlobFile(t, directory) })
}

// rewriteDamagedBlobFile damages the only live value of a blob file, and lets the file become due for a rewrite.
func rewriteDamagedBlobFile(t *testing.T, directory string) {
	const valueCount, valueSize = 4, 32 << 10
	s := newDiskStore(directory)
	require.NoError(t, s.openDatabase())
	compactStore := func() {
		require.NoError(t, s.database.Flush())
		require.NoError(t, s.database.Compact(t.Context(), []byte("x"), []byte("y"), false))
	}
	for index := range valueCount {
		require.NoError(t, s.database.Set(fmt.Append(nil, "x", index), make([]byte, valueSize), pebble.Sync))
	}
	compactStore()
	paths, err := filepath.Glob(filepath.Join(s.getDatabasePath(), "*.blob"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	content[valueSize/2]++
	require.NoError(t, os.WriteFile(paths[0], content, 0o600))

	time.Sleep(time.Hour)
	require.NoError(t, s.database.DeleteRange([]byte("x1"), []byte("y"), pebble.Sync))
	compactStore()
	time.Sleep(time.Second)
	require.FileExists(t, s.getMarkerPath())
	require.NoError(t, s.Close())

	s = newDiskStore(directory)
	_, err = s.openExisting()
	require.NoError(t, err)
	require.False(t, s.hasQuarantine)
	value, err := (&Reader{source: s.database}).Get([]byte("x0"))
	require.NoError(t, err)
	require.Equal(t, make([]byte, valueSize), value)
	require.NoError(t, s.Close())
}
