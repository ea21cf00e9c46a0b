package columns

import (
	"encoding/binary"
)

// A record starts with its Listing, whose generation has version6Flag. Its body does not depend on those IDs.
const version6Flag = 1 << 31

// Listing names the entries of a record, or of a record of definitions.
//
//	listing: generation (4) | entry count (2) | entry IDs (2 each)
type Listing []byte

const listingHeaderSize = generationSize + 2

// AppendRecordListing appends the start of a record whose entries have ids.
func AppendRecordListing(output []byte, generation uint32, ids []EntryID) []byte {
	return appendListing(output, generation|version6Flag, ids)
}

func appendListing(output []byte, generation uint32, ids []EntryID) []byte {
	output = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(output, generation), uint16(len(ids)))
	for _, id := range ids {
		output = binary.LittleEndian.AppendUint16(output, uint16(id))
	}
	return output
}

// GetListingSize returns the size of a Listing of count entries.
func GetListingSize(count int) int { return listingHeaderSize + idSize*count }

// CutListing splits data, which starts with a Listing.
func CutListing(data []byte) (listing Listing, rest []byte, err error) {
	if len(data) >= listingHeaderSize {
		if size := GetListingSize(Listing(data).GetCount()); size <= len(data) {
			return data[:size], data[size:], nil
		}
	}
	return nil, nil, errCorrupt
}

// GetGeneration returns the generation of the entries.
func (l Listing) GetGeneration() uint32 { return binary.LittleEndian.Uint32(l) &^ version6Flag }

// GetCount returns the number of entries.
func (l Listing) GetCount() int { return int(binary.LittleEndian.Uint16(l[generationSize:])) }

// GetID returns the ID of an entry.
func (l Listing) GetID(index int) EntryID {
	return EntryID(binary.LittleEndian.Uint16(l[listingHeaderSize+idSize*index:]))
}
