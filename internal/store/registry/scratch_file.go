package registry

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"flowdedup/internal/store/subset"
)

// scratchFile is the subset.Store of one shape index. It is created at the first write, and never synced.
type scratchFile struct {
	disk vfs.FS
	path string
	// lock guards file. A search holds it throughout, which also limits the chunks that are read back to one.
	lock *semaphore.Weighted
	file vfs.File
	size atomic.Int64
	// hasFailed is set by a failed read, after which the index must be loaded again.
	hasFailed atomic.Bool
}

// useFile calls use with the lock.
func (f *scratchFile) useFile(ctx context.Context, use func() error) error {
	if err := f.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.lock.Release(1)
	return use()
}

// WriteParts implements subset.Store. It requires the lock.
func (f *scratchFile) WriteParts(parts [][]byte) (extent subset.Extent, err error) {
	if f.file == nil {
		if err := f.disk.MkdirAll(f.disk.PathDir(f.path), 0o700); err != nil {
			return extent, err
		}
		file, err := f.disk.Create(f.path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return extent, err
		}
		f.file = file
	}
	extent.Offset = f.size.Load()
	for _, part := range parts {
		extent.Checksum = xxh3.HashSeed(part, extent.Checksum)
		if _, err := f.file.Write(slices.Clone(part)); err != nil { // vfs.File may modify its argument.
			return extent, err
		}
		f.size.Add(int64(len(part)))
	}
	return extent, nil
}

// ReadParts implements subset.Store. It requires the lock.
func (f *scratchFile) ReadParts(extent subset.Extent, parts [][]byte) (err error) {
	if f.file == nil {
		return fmt.Errorf("%s is deleted", f.path)
	}
	reader, checksum := io.NewSectionReader(f.file, extent.Offset, f.size.Load()), uint64(0)
	for index := 0; index < len(parts) && err == nil; index++ {
		_, err = io.ReadFull(reader, parts[index])
		checksum = xxh3.HashSeed(parts[index], checksum)
	}
	if err == nil && checksum != extent.Checksum {
		err = fmt.Errorf("%s has a wrong checksum at offset %d", f.path, extent.Offset)
	}
	if err != nil {
		f.hasFailed.Store(true)
	}
	return err
}

// deleteFile waits for the running search.
func (f *scratchFile) deleteFile() error {
	return f.useFile(context.Background(), func() error {
		file := f.file
		if file == nil {
			return nil
		}
		f.file = nil
		return errors.Join(file.Close(), f.disk.Remove(f.path))
	})
}
