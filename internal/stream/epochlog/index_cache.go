package epochlog

import (
	"sync"

	"flowdedup/internal/platform/bufferpool"
)

// indexCache maps a File to an Index with the runs, which the file on disk may lack.
type indexCache struct{ indexes sync.Map }

func (c *indexCache) removeFile(file File) { c.indexes.Delete(file) }

func (c *indexCache) findIndex(key Key) (Index, bool) {
	cached, _ := c.indexes.Load(File{key, IndexFile})
	index, isCached := cached.(Index)
	return index, isCached
}

// CacheIndex writes index, a result of BuildIndex, without its runs, and serves reads from memory until EvictIndex. It
// returns the content of the file, also with an error.
func (s *Store) CacheIndex(index Index) (encoded []byte, err error) {
	version := index.header[indexVersionOffset]
	if !index.IsVersion3() {
		version, index.unstoredCause = runlessVersion, errNoStoredRuns
	}
	encoded, _ = index.encodeFile(version) // Reading from memory cannot fail.
	if err = s.WriteIndex(index.key, encoded); err == nil {
		s.recentIndexes.indexes.Store(File{index.key, IndexFile}, index)
	}
	return encoded, err
}

// writeWithRuns durably stores a result of BuildIndex.
func (s *Store) writeWithRuns(index Index) error {
	encoded, _ := index.ReadAll() // Reading from memory cannot fail.
	defer bufferpool.Put(encoded)
	return s.WriteIndex(index.key, encoded)
}

// EvictIndex ends a call of CacheIndex. If a partition's runs have not been read, and are only in memory, it first
// writes the index: assembly is behind, and deriving them would slow it further.
func (s *Store) EvictIndex(key Key) (isWritten bool, err error) {
	defer s.recentIndexes.removeFile(File{key, IndexFile})
	index, isCached := s.recentIndexes.findIndex(key)
	for partition := 0; isCached && index.unstoredCause != nil && partition < len(index.isRead); partition++ {
		if !index.isRead[partition].Load() {
			return true, s.writeWithRuns(index)
		}
	}
	return false, nil
}
