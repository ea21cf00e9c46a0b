package epochlog

import (
	"slices"
	"sync"

	"flowdedup/internal/platform/bufferpool"
)

// indexCache maps a File to an *Index with the runs, which the file on disk may lack.
type indexCache struct{ indexes sync.Map }

func (c *indexCache) removeFile(file File) { c.indexes.Delete(file) }

func (c *indexCache) findIndex(key Key) (Index, bool) {
	cached, _ := c.indexes.Load(File{key, IndexFile})
	if index, isCached := cached.(*Index); isCached {
		return *index, true
	}
	return Index{}, false
}

// CacheIndex writes index, a result of BuildIndex, without its runs, and serves reads from memory until EvictIndex. It
// returns the content of the file, also with an error.
func (s *Store) CacheIndex(index Index) (encoded []byte, err error) {
	if !index.IsVersion3() {
		index.unstoredCause = errNoStoredRuns
	}
	encoded, _ = index.ReadAll() // Reading from memory cannot fail.
	if err = s.WriteIndex(index.key, encoded); err == nil {
		s.recentIndexes.indexes.Store(File{index.key, IndexFile}, &index)
	}
	return encoded, err
}

// writeWithRuns durably stores a result of BuildIndex.
func (s *Store) writeWithRuns(index Index) error {
	encoded, _ := index.encodeFile(index.header[indexVersionOffset]) // Reading from memory cannot fail.
	defer bufferpool.Put(encoded)
	return s.WriteIndex(index.key, encoded)
}

// EvictIndex ends a call of CacheIndex. If a partition's runs have not been read, and are only in memory, it first
// writes the index: assembly is behind, and deriving them would slow it further.
func (s *Store) EvictIndex(key Key) (isWritten bool, err error) {
	defer s.recentIndexes.removeFile(File{key, IndexFile})
	if index, isCached := s.recentIndexes.findIndex(key); isCached && index.unstoredCause != nil && !index.isFullyRead() {
		return true, s.writeWithRuns(index)
	}
	return false, nil
}

// TrimIndex drops the runs of a cached index that IndexBuilder.IsKept excludes, if all runs have been read. It returns
// the freed bytes.
func (s *Store) TrimIndex(key Key) (freedSize int) {
	cached, _ := s.recentIndexes.indexes.Load(File{key, IndexFile})
	index, isCached := cached.(*Index)
	if !isCached || index.unstoredCause == nil || !index.isFullyRead() {
		return 0
	}
	trimmed := *index
	trimmed.sections, trimmed.isSelected = slices.Clone(index.sections), index.isKept
	for partition, isKept := range index.isKept {
		if !isKept {
			trimmed.sections[firstPartitionSection+partition] = nil
		}
	}
	// The file may have been replaced or removed meanwhile.
	s.recentIndexes.indexes.CompareAndSwap(File{key, IndexFile}, index, &trimmed)
	return index.GetMemorySize() - trimmed.GetMemorySize()
}

func (x Index) isFullyRead() bool {
	for partition := range x.isRead {
		if !x.isRead[partition].Load() {
			return false
		}
	}
	return true
}
