package epochlog

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/platform/bufferpool"
)

// maxCachedDefinitionsSize bounds the decoded definitions that a Store keeps for extractions.
const maxCachedDefinitionsSize = 32 << 20

// A block ends with a Definitions record for the dictionary entries that its records refer to and the log's earlier
// blocks lack. So every prefix of a log is complete in itself, whichever blocks went to another stream.

// DefinedEntries is the set of dictionary entries that one log defines. The zero value is empty.
type DefinedEntries struct {
	sets map[*otlp.Dictionary]*columns.EntrySet
}

// DefinitionRecord locates a Definitions record.
type DefinitionRecord struct {
	location RecordLocation
	listing  columns.Listing
}

// CompleteBlock appends to block the definitions that its records, which contents describes, need. It returns them for
// IndexBuilder.AddBlock. If the block is then not added, the set must be replaced with an empty one.
func (d *DefinedEntries) CompleteBlock(block *Block, contents *BlockSummary) (added []DefinitionRecord) {
	type addition struct {
		dictionary *otlp.Dictionary
		ids        []columns.EntryID
	}
	var additions []addition
	for index, record := range contents.records {
		if record.dictionary == nil {
			continue
		}
		position := slices.IndexFunc(additions, func(a addition) bool { return a.dictionary == record.dictionary })
		if position < 0 {
			position, additions = len(additions), append(additions, addition{dictionary: record.dictionary})
		}
		payload := decodeRecord(block.getEncodedRecord(contents.locations[index])).Payload
		additions[position].ids = d.getSet(record.dictionary).AppendMissing(additions[position].ids, payload)
	}
	for _, next := range additions {
		if len(next.ids) > 0 {
			payload := next.dictionary.EncodeDefinitions(next.ids)
			listing, _, _ := columns.CutListing(payload)
			location := block.AppendRecord(Record{Compression: otlp.Definitions, Payload: payload})
			added = append(added, DefinitionRecord{location, slices.Clone(listing)})
			bufferpool.Put(payload)
		}
	}
	return added
}

func (d *DefinedEntries) getSet(dictionary *otlp.Dictionary) *columns.EntrySet {
	if d.sets == nil {
		d.sets = map[*otlp.Dictionary]*columns.EntrySet{}
	}
	if d.sets[dictionary] == nil {
		d.sets[dictionary] = new(columns.EntrySet)
	}
	return d.sets[dictionary]
}

// definitionTable finds the record that defines an entry. The zero value is empty.
type definitionTable struct {
	locations []RecordLocation
	// positions is indexed by generation and then by ID.
	positions map[uint32][]definitionPosition
}

// definitionPosition has an index in definitionTable.locations plus one, and an index in that record's listing.
type definitionPosition struct{ recordNumber, index uint32 }

func (t *definitionTable) addRecord(record DefinitionRecord) {
	if t.locations = append(t.locations, record.location); t.positions == nil {
		t.positions = map[uint32][]definitionPosition{}
	}
	positions := t.positions[record.listing.GetGeneration()]
	length := len(positions)
	for index := range record.listing.GetCount() {
		length = max(length, int(record.listing.GetID(index))+1)
	}
	positions = append(positions, make([]definitionPosition, length-len(positions))...)
	for index := range record.listing.GetCount() {
		positions[record.listing.GetID(index)] = definitionPosition{uint32(len(t.locations)), uint32(index)}
	}
	t.positions[record.listing.GetGeneration()] = positions
}

// newReader returns a reader that calls decode at most once for each record. It is not safe for concurrent use.
func (t *definitionTable) newReader(decode func(RecordLocation) ([][]byte, error)) otlp.DefinitionReader {
	var decoded [][][]byte
	return func(generation uint32, id columns.EntryID) (_ []byte, err error) {
		positions := t.positions[generation]
		if int(id) >= len(positions) || positions[id].recordNumber == 0 {
			return nil, fmt.Errorf("the log does not define entry %d of generation %d", id, generation)
		}
		decoded = append(decoded, make([][][]byte, len(t.locations)-len(decoded))...)
		record, index := positions[id].recordNumber-1, positions[id].index
		if decoded[record] == nil {
			if decoded[record], err = decode(t.locations[record]); err != nil {
				return nil, err
			}
		}
		return decoded[record][index], nil
	}
}

type definitionKey struct {
	Key
	location RecordLocation
}

// definitionCache holds decoded Definitions records. It is emptied when it is full, because extractions proceed by
// epoch and need few at a time.
type definitionCache struct {
	mutex   sync.Mutex
	records map[definitionKey][][]byte
	size    int
	// memoryBudget, unless it is zero, lowers maxCachedDefinitionsSize.
	memoryBudget int64
}

// SetDefinitionBudget bounds the cache of decoded definitions, in bytes. It must precede the first extraction.
func (s *Store) SetDefinitionBudget(size int64) { s.recentDefinitions.memoryBudget = size }

func (c *definitionCache) findEntries(key definitionKey) [][]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.records[key]
}

func (c *definitionCache) addEntries(key definitionKey, entries [][]byte) {
	const sliceSize = 24
	maxSize := min(cmp.Or(c.memoryBudget, maxCachedDefinitionsSize), maxCachedDefinitionsSize)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records == nil || int64(c.size) > maxSize {
		c.records, c.size = map[definitionKey][][]byte{}, 0
	}
	c.records[key], c.size = entries, c.size+blockAlignment
	for _, entry := range entries {
		c.size += sliceSize + len(entry)
	}
}
