package stream

import (
	"sync"

	"flowdedup/internal/stream/epochlog"
)

// directoryKey identifies the content of a final log.
type directoryKey struct {
	epochlog.Key
	logSize int64
}

// directoryCache keeps the directories that were added last. A sparse fetch needs those of hundreds of epochs, in each
// call of each shard. It is safe for concurrent use.
type directoryCache struct {
	// maxSize and size are in bytes.
	maxSize int64

	mutex       sync.Mutex
	directories map[directoryKey]*epochlog.Directory
	// keys is in the order of addition.
	keys []directoryKey
	size int64
}

func newDirectoryCache(maxSize int64) *directoryCache {
	return &directoryCache{maxSize: maxSize, directories: map[directoryKey]*epochlog.Directory{}}
}

// findDirectory returns nil if key is not cached.
func (c *directoryCache) findDirectory(key directoryKey) *epochlog.Directory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.directories[key]
}

func (c *directoryCache) addDirectory(key directoryKey, directory *epochlog.Directory) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories[key] != nil {
		return
	}
	c.directories[key] = directory
	c.keys = append(c.keys, key)
	c.size += directory.GetMemorySize()
	for c.size > c.maxSize {
		c.size -= c.directories[c.keys[0]].GetMemorySize()
		delete(c.directories, c.keys[0])
		c.keys = c.keys[1:]
	}
}

// loadDirectory returns the directory of a final log, or nil if this node lacks it.
func (s *Service) loadDirectory(key epochlog.Key) *epochlog.Directory {
	extents, _ := s.replicas.getFinalExtents(key.Stream, key.Epoch, key.Epoch)
	if len(extents) == 0 {
		return nil
	}
	cacheKey := directoryKey{key, extents[0].Size}
	directory := s.directories.findDirectory(cacheKey)
	if directory != nil {
		return directory
	}
	err := s.useIndex(key.Stream, extents[0], func(index epochlog.Index) (err error) {
		directory, err = index.ReadDirectory()
		return err
	})
	if err != nil {
		s.reportReadError(key, err)
		return nil
	}
	s.directories.addDirectory(cacheKey, directory)
	return directory
}
