package host

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// latencyUnitSize is the size in bytes to which the duration of a larger operation is scaled.
const latencyUnitSize = 1 << 20

// LatencyAverage is an exponential moving average of the durations of disk operations. It is safe for concurrent use.
type LatencyAverage struct {
	mutex   sync.Mutex
	average time.Duration
}

// AddOperation records an operation on byteCount bytes that began at startTime and has just ended. The duration is
// capped, so that the few operations in progress during a pause move the average little.
func (a *LatencyAverage) AddOperation(startTime time.Time, byteCount int) {
	latency := time.Since(startTime) / time.Duration(1+byteCount/latencyUnitSize)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.average += (min(latency, time.Second) - a.average) / 16
}

// GetAverage returns zero before the first operation.
func (a *LatencyAverage) GetAverage() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.average
}

// MeteredDisk is a file system that measures the reads and syncs of its files.
type MeteredDisk struct {
	vfs.FS
	reads, syncs LatencyAverage
}

// GetLatency returns the higher of the recent average durations of a read and of a sync.
func (d *MeteredDisk) GetLatency() time.Duration {
	return max(d.reads.GetAverage(), d.syncs.GetAverage())
}

// ProbeLatency syncs, reads and removes a small file at path, which updates both averages on an idle disk.
func (d *MeteredDisk) ProbeLatency(path string) error {
	file, err := d.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := make([]byte, 4096)
	_, writeError := file.Write(content)
	syncError := file.Sync()
	DropCachedPages(d.FS, path)
	_, readError := file.ReadAt(content, 0)
	return errors.Join(writeError, syncError, readError, file.Close(), d.Remove(path))
}

// Unwrap implements vfs.FS.
func (d *MeteredDisk) Unwrap() vfs.FS { return d.FS }

// Create implements vfs.FS.
func (d *MeteredDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.Create(name, category))
}

// ReuseForWrite implements vfs.FS.
func (d *MeteredDisk) ReuseForWrite(oldName, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.wrapFile(d.FS.ReuseForWrite(oldName, name, category))
}

// Open implements vfs.FS.
func (d *MeteredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	return d.wrapFile(d.FS.Open(name, options...))
}

func (d *MeteredDisk) wrapFile(file vfs.File, openError error) (vfs.File, error) {
	if openError != nil {
		return nil, openError
	}
	return &meteredFile{File: file, disk: d}, nil
}

type meteredFile struct {
	vfs.File
	disk         *MeteredDisk
	unsyncedSize atomic.Int64
}

func (f *meteredFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.disk.reads.AddOperation(time.Now(), len(destination))
	return f.File.ReadAt(destination, offset)
}

func (f *meteredFile) Write(data []byte) (int, error) {
	f.unsyncedSize.Add(int64(len(data)))
	return f.File.Write(data)
}

func (f *meteredFile) Sync() error { return f.measureSync(f.File.Sync) }

func (f *meteredFile) SyncData() error { return f.measureSync(f.File.SyncData) }

func (f *meteredFile) measureSync(sync func() error) error {
	defer f.disk.syncs.AddOperation(time.Now(), int(f.unsyncedSize.Swap(0)))
	return sync()
}
