package epochlog

import (
	"bytes"
	"sync"
	"time"
)

// indexCache maps a File to an Index with the content that is on disk.
type indexCache struct{ indexes sync.Map }

func (c *indexCache) removeFile(file File) { c.indexes.Delete(file) }

func (c *indexCache) findIndex(key Key) (Index, bool) {
	cached, _ := c.indexes.Load(File{key, IndexFile})
	index, isCached := cached.(Index)
	return index, isCached
}

// CacheIndex serves the reads of the next duration from encoded, which WriteIndex has stored and
// which the caller must not change or recycle.
func (s *Store) CacheIndex(derivation Derivation, encoded []byte, duration time.Duration) {
	file := File{derivation.Key, IndexFile}
	input := inputFile{store: s, key: derivation.Key, content: bytes.NewReader(encoded)}
	s.recentIndexes.indexes.Store(file, Index{inputFile: input, header: encoded[:derivation.getHeaderSize()]})
	time.AfterFunc(duration, func() { s.recentIndexes.removeFile(file) })
}
