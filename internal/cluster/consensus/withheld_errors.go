package consensus

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble panics in its own goroutine if the last write of a blob file fails, or the sync of its directory. diskGuard
// therefore fails the store and withholds such an error until the next write of the MANIFEST. Until then the files that
// Pebble takes for durable are unreferenced, and it can remove none of those that they replace.

// withholdError always returns nil.
func (s *store) withholdError(err error) error {
	if err != nil {
		s.withheldError.CompareAndSwap(nil, new(err))
		_ = s.recordFailure(err)
	}
	return nil
}

func (s *store) getWithheldError() error {
	if err := s.withheldError.Load(); err != nil {
		return *err
	}
	return nil
}

// withholdingFile is a blob file or a directory.
type withholdingFile struct {
	vfs.File
	store      *store
	writeError error
}

// Write returns an error only where Pebble handles it, so that a compaction that lacks space is repeated.
func (f *withholdingFile) Write(data []byte) (int, error) {
	const maxLastWriteSize = 4096 // The size of Pebble's buffer.
	if f.writeError == nil {
		_, f.writeError = f.File.Write(data)
	}
	if err := f.writeError; err != nil && len(data) > maxLastWriteSize {
		f.writeError = nil // Pebble syncs a file that it abandons too.
		return 0, err
	}
	return len(data), nil
}

func (f *withholdingFile) Sync() error {
	return f.store.withholdError(cmp.Or(f.writeError, f.File.Sync()))
}

func (f *withholdingFile) SyncData() error {
	return f.store.withholdError(cmp.Or(f.writeError, f.File.SyncData()))
}

func (f *withholdingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.store.withholdError(err)
}

func (f *withholdingFile) Close() error { return f.store.withholdError(f.File.Close()) }

type manifestFile struct {
	vfs.File
	store *store
}

func (f manifestFile) Write(data []byte) (int, error) {
	if err := f.store.getWithheldError(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}
