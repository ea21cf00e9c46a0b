package epochlog

import (
	"bytes"
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/platform/model"
)

// These bound the decoded definitions that are kept for extractions. A backlog of links reads several generations.
const (
	defaultCachedEntriesSize = 32 << 20
	maxCachedEntriesSize     = 128 << 20
)

// definitionBuffers holds *[]byte for decompressed definitions, of which a table usually lacks only a few.
var definitionBuffers = sync.Pool{New: func() any { return new([]byte) }}

// entryTable holds decoded entries of one generation of a dictionary. It is safe for concurrent use.
type entryTable struct {
	mutex sync.RWMutex
	// entries is indexed by ID.
	entries [][]byte
	size    atomic.Int64
}

// findEntry returns nil if the table lacks id.
func (t *entryTable) findEntry(id columns.EntryID) (entry []byte) {
	t.mutex.RLock()
	if int(id) < len(t.entries) {
		entry = t.entries[id]
	}
	t.mutex.RUnlock()
	return entry
}

func (t *entryTable) hasEntries(listing columns.Listing) bool {
	for index := range listing.GetCount() {
		if t.findEntry(listing.GetID(index)) == nil {
			return false
		}
	}
	return true
}

// addDefinitions adds the entries of a Definitions record's payload.
func (t *entryTable) addDefinitions(payload []byte) error {
	const sliceSize = 24
	buffer := definitionBuffers.Get().(*[]byte)
	defer definitionBuffers.Put(buffer)
	entries, err := columns.DecodeDefinitions(buffer, payload)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index, entry := range entries {
		id := int(columns.Listing(payload).GetID(index))
		if addedCount := id + 1 - len(t.entries); addedCount > 0 {
			t.entries = append(t.entries, make([][]byte, addedCount)...)
			t.size.Add(int64(addedCount * sliceSize))
		}
		if t.entries[id] == nil {
			t.entries[id] = bytes.Clone(entry)
			t.size.Add(int64(len(entry)))
		}
	}
	return err
}

func newUndefinedEntryError(generation uint32, id columns.EntryID) error {
	return fmt.Errorf("the log does not define entry %d of generation %d", id, generation)
}

// dictionaryKey identifies a dictionary, because a stream has one writing process, which never reuses a generation.
type dictionaryKey struct {
	stream     model.StreamID
	generation uint32
}

// entryCache keeps entries from one epoch to the next, so an extraction reads only the definitions that are new.
type entryCache struct {
	mutex  sync.Mutex
	tables map[dictionaryKey]*entryTable
	// memoryBudget, unless it is zero, replaces defaultCachedEntriesSize.
	memoryBudget int64
}

// SetDefinitionBudget bounds the cache of decoded definitions, in bytes. It must precede the first extraction.
func (s *Store) SetDefinitionBudget(size int64) { s.recentEntries.memoryBudget = size }

// getTable first empties the cache if it is full. Tables that are in use stay valid.
func (c *entryCache) getTable(key dictionaryKey) *entryTable {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var size int64
	for _, table := range c.tables {
		size += blockAlignment + table.size.Load()
	}
	if c.tables == nil || size > min(cmp.Or(c.memoryBudget, defaultCachedEntriesSize), maxCachedEntriesSize) {
		c.tables = map[dictionaryKey]*entryTable{}
	}
	if c.tables[key] == nil {
		c.tables[key] = new(entryTable)
	}
	return c.tables[key]
}
