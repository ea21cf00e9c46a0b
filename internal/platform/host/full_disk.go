package host

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const spaceRetryInterval = 500 * time.Millisecond

// IsDiskFull reports whether err means that the file system or the user's quota has no space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// NewSpaceWaitingDisk returns a disk on which creating, appending to and renaming a file wait for free space until
// ctx ends. It is for the writers that cannot continue after an error. A failed sync is never repeated, since the
// operating system may have dropped the data.
func NewSpaceWaitingDisk(ctx context.Context, disk vfs.FS, logger *slog.Logger) vfs.FS {
	return &spaceWaitingDisk{FS: disk, ctx: ctx, logger: logger}
}

// IsCompaction reports whether Pebble creates a file of category only to replace other files.
func IsCompaction(category vfs.DiskWriteCategory) bool {
	return category == "pebble-compaction" || category == "pebble-blob-file-rewrite"
}

type spaceWaitingDisk struct {
	vfs.FS
	ctx         context.Context
	logger      *slog.Logger
	waiterCount atomic.Int32
}

func (d *spaceWaitingDisk) Unwrap() vfs.FS { return d.FS }

func (d *spaceWaitingDisk) retryWhileFull(operation func() error) error {
	err := operation()
	if !IsDiskFull(err) {
		return err
	}
	if d.waiterCount.Add(1) == 1 {
		d.logger.Error("the file system is full; writes wait until it has free space", "error", err)
	}
	defer d.waiterCount.Add(-1)
	for IsDiskFull(err) && Sleep(d.ctx, spaceRetryInterval) == nil {
		err = operation()
	}
	return err
}

func (d *spaceWaitingDisk) openFile(open func() (vfs.File, error)) (file vfs.File, err error) {
	if err := d.retryWhileFull(func() error { file, err = open(); return err }); err != nil {
		return nil, err
	}
	return spaceWaitingFile{File: file, disk: d}, nil
}

func (d *spaceWaitingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// A compaction that waited would keep the space of its partial output.
	if IsCompaction(category) {
		return d.FS.Create(name, category)
	}
	return d.openFile(func() (vfs.File, error) { return d.FS.Create(name, category) })
}

func (d *spaceWaitingDisk) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.openFile(func() (vfs.File, error) { return d.FS.ReuseForWrite(oldName, name, category) })
}

func (d *spaceWaitingDisk) Rename(oldName, name string) error {
	return d.retryWhileFull(func() error { return d.FS.Rename(oldName, name) })
}

type spaceWaitingFile struct {
	vfs.File
	disk *spaceWaitingDisk
}

func (f spaceWaitingFile) Write(data []byte) (writtenSize int, err error) {
	err = f.disk.retryWhileFull(func() error {
		size, err := f.File.Write(data[writtenSize:])
		writtenSize += size
		return err
	})
	return writtenSize, err
}

// InodeCounts describes a file system. It is zero if no limit is known.
type InodeCounts struct{ Free, Total uint64 }

// GetInodeCounts returns the counts of the file system of directory.
func GetInodeCounts(disk vfs.FS, directory string) InodeCounts {
	file, err := disk.OpenDir(directory)
	if err != nil {
		return InodeCounts{}
	}
	defer func() { _ = file.Close() }() // It is read-only.
	return getInodeCounts(file)
}
