package raftstore

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"path"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// openWithDiskError commits value, and opens the store again, which flushes it, on a disk with the errors of inject. It
// returns the store's failure, and requires that a later start finds value.
func openWithDiskError(t *testing.T, value []byte, inject errorfs.InjectorFunc) error {
	files := vfs.NewCrashableMem()
	newStore := func(disk vfs.FS) *Store {
		return newStore(disk, "/raft", databaseName, slog.New(slog.DiscardHandler))
	}
	original := newStore(files)
	require.NoError(t, original.openDatabase())
	batch := &Batch{writes: original.database.NewBatch()}
	batch.Set([]byte("x"), value)
	require.NoError(t, original.CommitBatch(batch, pebble.Sync))
	require.NoError(t, original.Close())

	failing := newStore(errorfs.Wrap(files, inject))
	if _, err := failing.openExisting(); err == nil {
		_ = failing.Close()
	}

	// The copy has no lock.
	restarted := newStore(files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
	_, err := restarted.openExisting()
	require.NoError(t, err)
	require.False(t, restarted.hasQuarantine)
	stored, closer, err := restarted.database.Get([]byte("x"))
	require.NoError(t, err)
	require.Equal(t, value, stored)
	require.NoError(t, errors.Join(closer.Close(), restarted.Close()))
	return failing.GetFailure()
}

func TestWriteErrorCausesNoPanicAndNoLoss(t *testing.T) {
	t.Parallel()
	for failingNumber, isReached := int64(1), true; isReached; failingNumber++ {
		var writeCount atomic.Int64
		_ = openWithDiskError(t, make([]byte, 2000), func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && writeCount.Add(1) == failingNumber {
				return syscall.EIO
			}
			return nil
		})
		isReached = writeCount.Load() >= failingNumber
	}
}

func TestBlobFileThatLacksSpaceIsWrittenAgain(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	require.NoError(t, openWithDiskError(t, make([]byte, 50_000), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && path.Ext(operation.Path) == ".blob" && !hasFailed.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	}))
	require.True(t, hasFailed.Load())
}
