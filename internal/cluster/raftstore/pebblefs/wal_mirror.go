package pebblefs

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"flowdedup/internal/platform/host"
)

// Each file of the write-ahead log has a mirror, from which repairWAL restores it. No commit waits for an fsync of the
// mirror, and no error of the mirror fails the store.

const walMirrorSyncInterval = 5 * time.Second

// walMirrors tracks the mirrors that this process has written, by the path of the original.
type walMirrors struct {
	mutex sync.Mutex
	sizes map[string]int64
}

func (m *walMirrors) addBytes(logPath string, size int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sizes == nil {
		m.sizes = map[string]int64{}
	}
	m.sizes[logPath] += int64(size)
}

func (m *walMirrors) removeEntry(logPath string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.sizes, logPath)
}

func (m *walMirrors) getSizes() map[string]int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.sizes)
}

// GetMirrorSize returns the bytes in the mirrors of the write-ahead log.
func (d *Disk) GetMirrorSize() (totalSize int64) {
	for _, size := range d.walMirrors.getSizes() {
		totalSize += size
	}
	return totalSize
}

// mirroredWAL is a new file of the write-ahead log. Its mirror holds a prefix of the bytes written to it.
type mirroredWAL struct {
	vfs.File
	disk *Disk
	path string
	// mirror is nil after an error and after Close.
	mirror vfs.File
	buffer []byte
}

func (d *Disk) addWALMirror(file vfs.File, logPath string) vfs.File {
	mirror, err := d.FS.Create(logPath+mirrorExtension, vfs.WriteCategoryUnspecified)
	if err != nil {
		d.logMirrorError(logPath, err)
		return file
	}
	return &mirroredWAL{File: file, disk: d, path: logPath, mirror: mirror}
}

func (d *Disk) removeWALMirror(logPath string) {
	d.walMirrors.removeEntry(logPath)
	d.logMirrorError(logPath, d.FS.Remove(logPath+mirrorExtension))
}

func (d *Disk) logMirrorError(logPath string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("cannot update the mirror of a write-ahead log", "path", logPath+mirrorExtension, "error", err)
	}
}

func (f *mirroredWAL) Write(data []byte) (int, error) {
	f.buffer = append(f.buffer[:0], data...) // The write may modify data.
	size, err := f.File.Write(data)
	if err == nil && f.mirror != nil {
		mirroredSize, mirrorError := f.mirror.Write(f.buffer)
		f.disk.walMirrors.addBytes(f.path, mirroredSize)
		if mirrorError != nil {
			f.closeMirror(mirrorError)
		}
	}
	return size, err
}

func (f *mirroredWAL) Close() error {
	f.closeMirror(nil)
	return f.File.Close()
}

func (f *mirroredWAL) closeMirror(cause error) {
	if f.mirror != nil {
		f.disk.logMirrorError(f.path, errors.Join(cause, f.mirror.Close()))
		f.mirror = nil
	}
}

// SyncMirrors periodically syncs the mirrors that have grown, until ctx ends.
func (d *Disk) SyncMirrors(ctx context.Context) {
	var previousSizes map[string]int64
	for host.Sleep(ctx, walMirrorSyncInterval) == nil {
		sizes := d.walMirrors.getSizes()
		for _, logPath := range slices.Sorted(maps.Keys(sizes)) {
			if sizes[logPath] != previousSizes[logPath] {
				d.logMirrorError(logPath, SyncAndClose(d.FS.Open(logPath+mirrorExtension)))
			}
		}
		previousSizes = sizes
	}
}
