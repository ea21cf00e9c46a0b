package epochlog

import "sync"

// DirectoryKey identifies the content of a final log.
type DirectoryKey struct {
	Key
	LogSize int64
}

// DirectoryCache keeps the directories that were added last. A sparse fetch needs those of hundreds of epochs, in each
// call of each shard. It is safe for concurrent use.
type DirectoryCache struct {
	// maxSize and size are in bytes.
	maxSize int64

	mutex       sync.Mutex
	directories map[DirectoryKey]*Directory
	// keys is in the order of addition.
	keys []DirectoryKey
	size int64
}

// NewDirectoryCache returns a cache of at most maxSize bytes.
func NewDirectoryCache(maxSize int64) *DirectoryCache {
	return &DirectoryCache{maxSize: maxSize, directories: map[DirectoryKey]*Directory{}}
}

// FindDirectory returns nil if key is not cached.
func (c *DirectoryCache) FindDirectory(key DirectoryKey) *Directory {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.directories[key]
}

// AddDirectory evicts the oldest directories that no longer fit.
func (c *DirectoryCache) AddDirectory(key DirectoryKey, directory *Directory) {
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
