package epochlog

import (
	"bytes"
	"sync"
	"time"
)

// indexCacheTime covers the time from the end of an epoch until the assemblers have read its index.
const indexCacheTime = 3 * time.Second

// indexCache maps a File to the content that is on disk.
type indexCache struct{ contents sync.Map }

func (c *indexCache) removeFile(file File) { c.contents.Delete(file) }

// CacheIndex serves the next reads of the index of key from encoded, which WriteIndex has stored and
// which the caller must not change or recycle.
func (s *Store) CacheIndex(key Key, encoded []byte) {
	file := File{key, IndexFile}
	s.recentIndexes.contents.Store(file, bytes.NewReader(encoded))
	time.AfterFunc(indexCacheTime, func() { s.recentIndexes.removeFile(file) })
}

func (s *Store) openCachedIndex(key Key) (inputFile, error) {
	cached, _ := s.recentIndexes.contents.Load(File{key, IndexFile})
	if content, isCached := cached.(*bytes.Reader); isCached {
		return inputFile{store: s, key: key, content: content}, nil
	}
	return s.openFile(File{key, IndexFile})
}
