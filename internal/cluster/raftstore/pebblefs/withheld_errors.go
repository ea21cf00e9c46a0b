package pebblefs

import (
	"cmp"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble panics in its own goroutine if the last write of a blob file fails, or the sync of its directory. Disk
// therefore fails the store and withholds such an error until the next write of the MANIFEST. Until then the files that
// Pebble takes for durable are unreferenced, and it can remove none of those that they replace.

// withholdError always returns nil.
func (d *Disk) withholdError(err error) error {
	if err != nil {
		d.withheldError.CompareAndSwap(nil, new(err))
		_ = d.recordFailure(err)
	}
	return nil
}

// GetWithheldError returns the first error that Pebble has not been told of, or nil.
func (d *Disk) GetWithheldError() error {
	if err := d.withheldError.Load(); err != nil {
		return *err
	}
	return nil
}

// withholdingFile is a blob file or a directory.
type withholdingFile struct {
	vfs.File
	disk       *Disk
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
	return f.disk.withholdError(cmp.Or(f.writeError, f.File.Sync()))
}

func (f *withholdingFile) SyncData() error {
	return f.disk.withholdError(cmp.Or(f.writeError, f.File.SyncData()))
}

func (f *withholdingFile) SyncTo(length int64) (isFullSync bool, err error) {
	isFullSync, err = f.File.SyncTo(length)
	return isFullSync, f.disk.withholdError(err)
}

func (f *withholdingFile) Close() error { return f.disk.withholdError(f.File.Close()) }

type manifestFile struct {
	vfs.File
	disk *Disk
}

func (f manifestFile) Write(data []byte) (int, error) {
	if err := f.disk.GetWithheldError(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}
