package raftstore

import (
	"bytes"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/codec"
)

func newDiskStore(directory string) *Store {
	return newStore(vfs.Default, directory, databaseName, slog.New(slog.DiscardHandler))
}

// writeStore returns the directory of a store that has every kind of file, and a batch only in its write-ahead log.
func writeStore(t *testing.T, recordVersion int) string {
	s := newDiskStore(t.TempDir())
	require.NoError(t, s.openDatabase())
	for index := range 3 {
		require.NoError(t, s.database.Flush())
		batch := &Batch{writes: s.database.NewBatch()}
		batch.Set(MakeGroupKey(recordKeyTag, MetadataGroup), codec.Encode(Record{FormatVersion: recordVersion}))
		batch.Set(fmt.Append(nil, "x", index), bytes.Repeat([]byte{1}, 4096))
		var rows AttachedRows
		rows.AddRow(fmt.Append(nil, "x", index), bytes.Repeat([]byte{1}, minRowFileSize/2))
		require.NoError(t, s.GetRowFiles(MetadataGroup).appendRows(batch, rows.data))
		s.SyncRowFiles(batch)
		require.NoError(t, s.CommitBatch(batch, pebble.Sync))
	}
	require.NoError(t, s.Close())
	return s.directory
}

func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(filepath.Join(directory, path))
		}
		return err
	}))
	return files
}

func TestStoreWithMissingOrResizedFileIsQuarantinedOrReadable(t *testing.T) {
	t.Parallel()
	original := writeStore(t, formatVersion)
	for file, content := range readFiles(t, original) {
		size := int64(len(content))
		for name, damageFile := range map[string]func(path string) error{
			"deleted":   os.Remove,
			"emptied":   func(path string) error { return os.Truncate(path, 0) },
			"truncated": func(path string) error { return os.Truncate(path, size/2) },
			"extended":  func(path string) error { return os.Truncate(path, size+100) },
		} {
			t.Run(file+" "+name, func(t *testing.T) {
				s := newDiskStore(t.TempDir())
				require.NoError(t, os.CopyFS(s.directory, os.DirFS(original)))
				require.NoError(t, damageFile(s.getPath(file)))
				_, err := s.openExisting()
				require.NoError(t, err)
				defer func() { require.NoError(t, s.Close()) }()
				if s.hasQuarantine {
					require.DirExists(t, s.getPath(quarantinePrefix+"1"))
					return
				}
				require.NotNil(t, s.database, "a new database would replace the remaining files")
				require.NoError(t, s.loadRowFiles())
				require.Equal(t, filepath.Ext(file) == rowFileExtension && name != "extended",
					s.GetRowFiles(MetadataGroup).hasShortFile, "missing rows are known at the start")
				// A shortened log or MANIFEST looks like an older disk, which validation repairs.
				keys := ""
				require.NoError(t, (&Reader{source: s.database}).Scan([]byte("x"), nil, func(key, _ []byte) (bool, error) {
					keys += string(key)
					return true, nil
				}))
				require.Contains(t, []string{"", "x0", "x0x1", "x0x1x2"}, keys)
			})
		}
	}
}

func TestStoreOfUnsupportedVersionIsRefusedUnchanged(t *testing.T) {
	t.Parallel()
	newerPebble := writeStore(t, formatVersion)
	require.NoError(t, os.WriteFile(filepath.Join(newerPebble, "pebble/marker.format-version.000099.999"), nil, 0o600))
	for _, directory := range []string{writeStore(t, formatVersion-1), writeStore(t, formatVersion+1), newerPebble} {
		files := readFiles(t, directory)
		_, err := newDiskStore(directory).openExisting()
		require.ErrorContains(t, err, "version")
		require.Equal(t, files, readFiles(t, directory))
	}
}

func TestFailedSystemCallDoesNotQuarantineStore(t *testing.T) {
	t.Parallel()
	original := writeStore(t, formatVersion)
	for failingIndex, hasFailed := int32(0), true; hasFailed; failingIndex++ {
		s, failure := newDiskStore(t.TempDir()), errorfs.OnIndex(failingIndex)
		require.NoError(t, os.CopyFS(s.directory, os.DirFS(original)))
		var isInjected atomic.Bool
		injector := errorfs.ErrInjected.If(errorfs.And(errorfs.Reads, failure))
		s.replaceDisk(errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if injector.MaybeError(operation) == nil {
				return nil
			}
			isInjected.Store(true)
			return syscall.EMFILE
		})))
		_, err := s.openExisting()
		require.False(t, s.hasQuarantine, "read operation %d", failingIndex)
		require.NoFileExists(t, s.getMarkerPath())
		hasFailed = isInjected.Load()
		if err == nil {
			_ = s.Close()
		}
	}
}

func TestInterruptedRepairDoesNotQuarantineStore(t *testing.T) {
	t.Parallel()
	s := newDiskStore(writeStore(t, formatVersion))
	for file, content := range readFiles(t, s.directory) {
		if pebblefs.IsTableFile(file) {
			content[0] ^= 1
			require.NoError(t, os.WriteFile(s.getPath(file), content, 0o600))
			break
		}
	}
	require.NoError(t, os.WriteFile(s.getMarkerPath(), nil, 0o600))
	isReplaced := false
	s.replaceDisk(errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isReplaced {
			return syscall.EMFILE
		}
		isReplaced = operation.Kind == errorfs.OpRename
		return nil
	})))
	_, err := s.openExisting()
	require.ErrorIs(t, err, syscall.EMFILE)

	s = newDiskStore(s.directory)
	records, err := s.openExisting()
	require.NoError(t, err)
	require.NoError(t, s.Close())
	require.False(t, s.hasQuarantine)
	require.Contains(t, records, MetadataGroup)
}
