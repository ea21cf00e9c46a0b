package epochlog

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fileSizes records the size of each file, which the disk cannot provide after another program has deleted it.
type fileSizes struct {
	total atomic.Int64
	mutex sync.Mutex
	sizes map[File]int64
}

func (f *fileSizes) addBytes(file File, size int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.sizes == nil {
		f.sizes = map[File]int64{}
	}
	f.sizes[file] += size
	f.total.Add(size)
}

func (f *fileSizes) removeFile(file File) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.total.Add(-f.sizes[file])
	delete(f.sizes, file)
}

func (f *fileSizes) copySizes() map[File]int64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.sizes)
}

// countedFile adds the bytes by which its writes extend it to sizes.
type countedFile struct {
	vfs.File
	name  File
	sizes *fileSizes
	// staleSize is the size of the earlier content that has not been overwritten.
	staleSize int64
}

func (f *countedFile) Write(data []byte) (int, error) {
	count, err := f.File.Write(data)
	overwrittenSize := min(int64(count), f.staleSize)
	f.staleSize -= overwrittenSize
	f.sizes.addBytes(f.name, int64(count)-overwrittenSize)
	return count, err
}
