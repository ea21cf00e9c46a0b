package columns

import (
	"math"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/prefetch"
)

// A log defines the entries that its records refer to, so it needs no other file.
//
//	definitions: listing | S2 block of each entry's size (uvarint) and content

// EntrySet is a set of entries of one generation. The zero value is empty.
type EntrySet [(math.MaxUint16 + 1) / 64]uint64

// AppendMissing adds the entries that record refers to, and appends those that the set lacked to missing. record must
// be well-formed.
func (s *EntrySet) AppendMissing(missing []EntryID, record []byte) []EntryID {
	s[0] |= 1<<FirstEntryID - 1
	if isVersion5(record) {
		return s.appendMissingOfVersion5(missing, record)
	}
	for index := range Listing(record).GetCount() {
		missing = s.addEntry(missing, Listing(record).GetID(index))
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
	output := appendListing(bufferpool.Get(GetListingSize(len(ids)) + s2.MaxEncodedLen(size))[:0], generation, ids)
	for index, id := range ids {
		ahead := entries[ids[min(index+prefetch.Distance/2, len(ids)-1)]]
		prefetch.LoadBytes(ahead, min(len(ahead), maxPrefetchSize))
		contents = protowire.AppendBytes(contents, entries[id])
	}
	return output[:len(output)+len(s2.Encode(output[len(output):cap(output)], contents))]
}

// DecodeDefinitions returns the contents of the entries in definitions, in the order of its Listing. They are parts of
// buffer, which it overwrites or replaces.
func DecodeDefinitions(buffer *[]byte, definitions []byte) (entries [][]byte, err error) {
	listing, compressed, err := CutListing(definitions)
	if err != nil {
		return nil, err
	}
	contents, err := decompressS2(buffer, compressed, MaxRequestSize)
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
