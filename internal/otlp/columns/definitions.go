package columns

import (
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/prefetch"
)

// A log defines the entries that its records refer to, so it needs no other file.
//
//	definitions: listing | S2 block of each entry's size (uvarint) and content
//	listing:     generation (4) | entry count (2) | entry IDs (2 each)
const listingHeaderSize = generationSize + 2

// EntrySet is a set of entries of one generation. The zero value is empty.
type EntrySet [(math.MaxUint16 + 1) / 64]uint64

// AppendMissing adds the entries that record refers to, and appends those that the set lacked to missing. record is a
// result of Writer.Finish.
func (s *EntrySet) AppendMissing(missing []EntryID, record []byte) []EntryID {
	s[0] |= 1<<FirstEntryID - 1
	var reader Reader
	_ = reader.Reset(record)
	for reader.ReadGroup() {
		missing = s.addEntry(s.addEntry(missing, reader.Resource.ID), reader.Scope.ID)
	}
	for rows := reader.columns[rowColumn]; len(rows) >= rowSize; rows = rows[rowSize:] {
		missing = s.addEntry(missing, EntryID(binary.LittleEndian.Uint16(rows)))
	}
	return missing
}

func (s *EntrySet) addEntry(missing []EntryID, id EntryID) []EntryID {
	if s[id/64]>>(id%64)&1 != 0 {
		return missing
	}
	s[id/64] |= 1 << (id % 64)
	return append(missing, id)
}

// EncodeDefinitions returns the definitions of ids, in memory from bufferpool. entries is indexed by ID.
func EncodeDefinitions(generation uint32, ids []EntryID, entries [][]byte) []byte {
	const maxPrefetchSize = 512
	size := 0
	for _, id := range ids {
		size += protowire.SizeBytes(len(entries[id]))
	}
	contents := bufferpool.Get(size)[:0]
	defer bufferpool.Put(contents)
	output := bufferpool.Get(listingHeaderSize + 2*len(ids) + s2.MaxEncodedLen(size))[:0]
	output = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(output, generation), uint16(len(ids)))
	for index, id := range ids {
		ahead := entries[ids[min(index+prefetch.Distance/2, len(ids)-1)]]
		prefetch.LoadBytes(ahead, min(len(ahead), maxPrefetchSize))
		output, contents = binary.LittleEndian.AppendUint16(output, uint16(id)), protowire.AppendBytes(contents, entries[id])
	}
	return output[:len(output)+len(s2.Encode(output[len(output):cap(output)], contents))]
}

// Listing names the entries of one record of definitions.
type Listing []byte

// CutListing splits data, which starts with a Listing.
func CutListing(data []byte) (listing Listing, rest []byte, err error) {
	if len(data) >= listingHeaderSize {
		if size := listingHeaderSize + 2*Listing(data).GetCount(); size <= len(data) {
			return data[:size], data[size:], nil
		}
	}
	return nil, nil, errCorrupt
}

// GetGeneration returns the generation of the entries.
func (l Listing) GetGeneration() uint32 { return binary.LittleEndian.Uint32(l) }

// GetCount returns the number of entries.
func (l Listing) GetCount() int { return int(binary.LittleEndian.Uint16(l[generationSize:])) }

// GetID returns the ID of an entry.
func (l Listing) GetID(index int) EntryID {
	return EntryID(binary.LittleEndian.Uint16(l[listingHeaderSize+2*index:]))
}

// DecodeDefinitions returns the contents of the entries in definitions, in the order of its Listing and in new memory.
func DecodeDefinitions(definitions []byte) (entries [][]byte, err error) {
	listing, compressed, err := CutListing(definitions)
	if err != nil {
		return nil, err
	}
	contents, err := decompress(nil, compressed)
	if err != nil {
		return nil, err
	}
	entries = make([][]byte, listing.GetCount())
	for index := range entries {
		entry, size := protowire.ConsumeBytes(contents)
		if size < 0 {
			return nil, errCorrupt
		}
		entries[index], contents = entry, contents[size:]
	}
	return entries, nil
}
