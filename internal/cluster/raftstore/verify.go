package raftstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/cluster/raftstore/pebblefs"
	"flowdedup/internal/platform/host"
)

// scrubSliceSize is the size of the keys and values that one Pebble snapshot serves.
const scrubSliceSize = 256 << 10

// dropCachedPages empties the kernel's cache, which would hide damage on the disk.
func (s *Store) dropCachedPages() {
	names, _ := s.disk.List(s.getPath(databaseName)) // The reads that follow report a failed disk.
	for _, name := range names {
		if pebblefs.IsTableFile(name) || path.Ext(name) == rowFileExtension || path.Ext(name) == pebblefs.ParityExtension {
			host.DropCachedPages(s.disk, s.disk.PathJoin(s.directory, databaseName, name))
		}
	}
}

// ScanSlices calls visit for the keys with prefix, and finishSlice, without a snapshot, after each scrubSliceSize
// bytes. Corruption fails the store.
func (s *Store) ScanSlices(ctx context.Context, prefix []byte, visit func(key, value []byte), finishSlice func(int)) {
	for next := []byte{}; next != nil; {
		lower, size := next, 0
		next = nil
		_ = s.ReadSnapshot(func(source pebble.Reader) error {
			reader := Reader{source: source, prefix: prefix, ctx: ctx}
			return reader.Scan(lower, nil, func(key, value []byte) (bool, error) {
				if size >= scrubSliceSize {
					next = slices.Clone(key)
					return false, nil
				}
				visit(key, value)
				size += len(key) + len(value)
				return true, nil
			})
		})
		finishSlice(size)
	}
}

// checkTablesExist returns a corruption error for a deleted file, which Pebble can read for as long as it has it open.
func (s *Store) checkTablesExist() error {
	for _, tablePath := range s.files.ListLiveTables(s.database) {
		// The second listing excludes a file that a compaction has removed.
		_, err := s.disk.Stat(tablePath)
		if errors.Is(err, fs.ErrNotExist) && slices.Contains(s.files.ListLiveTables(s.database), tablePath) {
			return fmt.Errorf("%s is missing: %w", tablePath, pebble.ErrCorruption)
		}
	}
	return nil
}

// VerifyKeys fails the store if a key or a value is unreadable. It reads them through Pebble, which takes several times
// the CPU time and displaces its cache, only if the files differ from the checksums of their parity.
func (s *Store) VerifyKeys(ctx context.Context, waitForRead func(size int)) {
	s.dropCachedPages()
	_ = s.RecordFailure(s.checkTablesExist())
	areIntact := s.files.AreTablesIntact(s.database, func(size int) bool {
		waitForRead(size)
		return ctx.Err() == nil
	})
	if areIntact {
		return
	}
	release := s.blockCache.Reserve(int(s.blockCache.MaxSize())) // This empties the cache.
	release()
	for _, tag := range []byte{rowFileKeyTag, LogKeyTag, quarantinedKeyTag, recordKeyTag, StateKeyTag} {
		s.ScanSlices(ctx, []byte{tag}, func(_, _ []byte) {}, waitForRead)
	}
}

// VerifyParity writes the parity files that are damaged or missing. waitForRead returns false to end the work.
func (s *Store) VerifyParity(waitForRead func(size int) bool) {
	s.files.VerifyParity(s.database, func() bool { return !s.IsExhausted() }, waitForRead)
}

// SyncMirrors periodically syncs the mirrors of the write-ahead log, until ctx ends.
func (s *Store) SyncMirrors(ctx context.Context) { s.files.SyncMirrors(ctx) }
