package epochlog

import (
	"slices"
	"sync"
	"sync/atomic"

	"flowdedup/internal/platform/bufferpool"
)

// indexCache holds indexes with their runs, which the files on disk may lack.
type indexCache struct {
	mutex   sync.Mutex
	indexes map[File]Index
}

func (c *indexCache) addIndex(index Index) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.indexes == nil {
		c.indexes = map[File]Index{}
	}
	index.userCount = new(atomic.Int32)
	c.indexes[File{index.key, IndexFile}] = index
}

// openIndex returns an index that the caller must close, if it is cached.
func (c *indexCache) openIndex(key Key) (Index, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isCached := c.indexes[File{key, IndexFile}]
	if isCached {
		index.userCount.Add(1)
	}
	return index, isCached
}

func (c *indexCache) removeFile(file File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := c.indexes[file]
	for _, chunk := range index.chunks {
		index.recycleChunk(chunk)
	}
	delete(c.indexes, file)
}

// recycleChunk requires indexCache.mutex. It leaves the chunk of an open index to the garbage collector.
func (x Index) recycleChunk(chunk indexChunk) {
	if x.userCount.Load() == 0 {
		bufferpool.PutFitted(chunk.data)
	}
}

// CacheIndex writes index, a result of BuildIndex, without its runs, and serves reads from memory until EvictIndex. It
// takes over the memory of index, and returns the content of the file, also with an error.
func (s *Store) CacheIndex(index Index) (encoded []byte, err error) {
	if !index.IsVersion3() {
		index.unstoredCause = errNoStoredRuns
	}
	encoded, _ = index.ReadAll() // Reading from memory cannot fail.
	if err = s.WriteIndex(index.key, encoded); err == nil {
		s.recentIndexes.addIndex(index)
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
	index, _ := s.recentIndexes.openIndex(key)
	defer index.close()
	if index.unstoredCause != nil && !index.isFullyRead() {
		return true, s.writeWithRuns(index)
	}
	return false, nil
}

// TrimIndex drops the runs of a cached index that IndexBuilder.IsKept excludes, if all runs have been read. It returns
// the freed bytes.
func (s *Store) TrimIndex(key Key) (freedSize int) {
	s.recentIndexes.mutex.Lock()
	defer s.recentIndexes.mutex.Unlock()
	index := s.recentIndexes.indexes[File{key, IndexFile}]
	if index.unstoredCause == nil || index.isKept == nil || !index.isFullyRead() {
		return 0
	}
	trimmed := index
	trimmed.sections, trimmed.isSelected, trimmed.chunks = slices.Clone(index.sections), index.isKept, nil
	for partition, isKept := range index.isKept {
		if !isKept {
			trimmed.sections[firstPartitionSection+partition] = nil
		}
	}
	for _, chunk := range index.chunks {
		if index.isKept[chunk.firstPartition] {
			trimmed.chunks = append(trimmed.chunks, chunk)
		} else {
			index.recycleChunk(chunk)
		}
	}
	s.recentIndexes.indexes[File{key, IndexFile}] = trimmed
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
