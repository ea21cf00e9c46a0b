package raftstore

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFatalErrorWrapsOnlyDiskErrors(t *testing.T) {
	reportFatalError := func(cause error) error {
		logger := pebbleLogger{store: &Store{directory: "/raft"}}
		logger.Fatalf("MANIFEST sync failed: %v", &fs.PathError{Op: "sync", Path: "MANIFEST", Err: cause})
		require.EqualError(t, logger.store.GetFailure(),
			"raft store in /raft: MANIFEST sync failed: sync MANIFEST: "+cause.Error())
		return logger.store.GetFailure()
	}
	require.ErrorIs(t, reportFatalError(syscall.EIO), syscall.EIO)
	require.ErrorIs(t, reportFatalError(syscall.ENOSPC), syscall.ENOSPC)
	require.NotErrorIs(t, reportFatalError(syscall.ENOENT), fs.ErrNotExist, "that would quarantine the store")
}
