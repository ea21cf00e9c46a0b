package epochlog

import (
	"bytes"
	"sync"
	"sync/atomic"
)

// indexCache maps a File to an Index with the runs, which the file on disk may lack.
type indexCache struct{ indexes sync.Map }

func (c *indexCache) removeFile(file File) { c.indexes.Delete(file) }

func (c *indexCache) findIndex(key Key) (Index, bool) {
	cached, _ := c.indexes.Load(File{key, IndexFile})
	index, isCached := cached.(Index)
	return index, isCached
}

// CacheIndex serves reads from encoded, a result of IndexBuilder.Encode, until EvictIndex. WriteIndex must have stored
// encoded or the result of OmitRuns. The caller must not change or recycle encoded.
func (s *Store) CacheIndex(derivation Derivation, encoded []byte) {
	index := s.newMemoryIndex(derivation, encoded)
	if !index.IsVersion3() {
		index.unstoredCause = errNoStoredRuns
	}
	s.recentIndexes.indexes.Store(File{derivation.Key, IndexFile}, index)
}

func (s *Store) newMemoryIndex(derivation Derivation, encoded []byte) Index {
	return Index{
		inputFile: inputFile{store: s, key: derivation.Key, content: bytes.NewReader(encoded)},
		header:    encoded[:derivation.getHeaderSize()],
		cached:    encoded, isRead: make([]atomic.Bool, derivation.PartitionCount),
	}
}

// EvictIndex ends a call of CacheIndex. If a partition's runs have not been read, and are only in memory, it first
// writes the index: assembly is behind, and deriving them would slow it further.
func (s *Store) EvictIndex(key Key) (isWritten bool, err error) {
	defer s.recentIndexes.removeFile(File{key, IndexFile})
	index, isCached := s.recentIndexes.findIndex(key)
	for partition := 0; isCached && index.unstoredCause != nil && partition < len(index.isRead); partition++ {
		if !index.isRead[partition].Load() {
			return true, s.WriteIndex(key, index.cached)
		}
	}
	return false, nil
}
