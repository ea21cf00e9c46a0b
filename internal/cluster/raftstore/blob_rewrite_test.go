package raftstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"flowdedup/test/knownissues"
)

// Pebble panics in one of its own goroutines, so the rewrite runs in a child process.
func TestRewriteOfADamagedBlobFileIsReportedAsCorruption(t *testing.T) {
	const directoryVariable = "FLOWDEDUP_TEST_STORE_DIRECTORY"
	if directory := os.Getenv(directoryVariable); directory != "" {
		synctest.Test(t, func(t *testing.T) { rewriteDamagedBlobFile(t, directory) })
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.cpu=1", "-test.timeout=1m")
	command.Env = append(os.Environ(), directoryVariable+"="+t.TempDir())
	output, err := command.CombinedOutput()
	var failure error
	if bytes.Contains(output, []byte("reportCorruption")) {
		failure = errors.New("the process panicked in Pebble's reportCorruption, and wrote no corruption marker")
	} else {
		require.NoError(t, err, "%s", output)
	}
	knownissues.ExpectFailure(t, failure)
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
}
