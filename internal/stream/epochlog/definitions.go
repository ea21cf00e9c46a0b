package epochlog

import (
	"slices"

	"flowdedup/internal/otlp"
	"flowdedup/internal/otlp/columns"
	"flowdedup/internal/platform/bufferpool"
)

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
