package consensus

import (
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

func (m *walMirrors) getTotalSize() (totalSize int64) {
	for _, size := range m.getSizes() {
		totalSize += size
	}
	return totalSize
}

// mirroredWAL is a new file of the write-ahead log. Its mirror holds a prefix of the bytes written to it.
type mirroredWAL struct {
	vfs.File
	store *store
	path  string
	// mirror is nil after an error and after Close.
	mirror vfs.File
	buffer []byte
}

func (s *store) addWALMirror(file vfs.File, logPath string) vfs.File {
	mirror, err := s.disk.Create(logPath+mirrorExtension, vfs.WriteCategoryUnspecified)
	if err != nil {
		s.logMirrorError(logPath, err)
		return file
	}
	return &mirroredWAL{File: file, store: s, path: logPath, mirror: mirror}
}

func (s *store) removeWALMirror(logPath string) {
	s.walMirrors.removeEntry(logPath)
	s.logMirrorError(logPath, s.disk.Remove(logPath+mirrorExtension))
}

func (s *store) logMirrorError(logPath string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("cannot update the mirror of a write-ahead log", "path", logPath+mirrorExtension, "error", err)
	}
}

func (f *mirroredWAL) Write(data []byte) (int, error) {
	f.buffer = append(f.buffer[:0], data...) // The write may modify data.
	size, err := f.File.Write(data)
	if err == nil && f.mirror != nil {
		mirroredSize, mirrorError := f.mirror.Write(f.buffer)
		if f.store.walMirrors.addBytes(f.path, mirroredSize); mirrorError != nil {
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
		f.store.logMirrorError(f.path, errors.Join(cause, f.mirror.Close()))
		f.mirror = nil
	}
}

// syncWALMirrors periodically syncs the mirrors that have grown, until the service stops.
func (s *Service) syncWALMirrors() {
	var previousSizes map[string]int64
	for host.Sleep(s.lifetime, walMirrorSyncInterval) == nil {
		sizes := s.store.walMirrors.getSizes()
		for _, logPath := range slices.Sorted(maps.Keys(sizes)) {
			if sizes[logPath] != previousSizes[logPath] {
				s.store.logMirrorError(logPath, syncAndClose(s.store.disk.Open(logPath+mirrorExtension)))
			}
		}
		previousSizes = sizes
	}
}
