// Package search finds the stored traces of a shard that match a filter.
//
// A shard's additions list every trace that it stores. In the background, its leader indexes up to segmentLength of
// them at a time as a hash table from a term (package filter) to the groups of groupLength additions that have it
// (indexer.go). It reads only the traces whose terms it has not kept from storing them (recent_terms.go). A search goes
// from the newest addition to the oldest. It reads one page of each segment for each equality, and evaluates the filter
// on the groups that remain, and on all additions that have no segment yet (scan.go).
package search

import "encoding/binary"

const (
	groupBits     = 6
	groupLength   = 16
	segmentLength = groupLength << groupBits

	// An entry is the low bits of a term, followed by its group. A page has about pageLength of them, so an absent term
	// selects a group in one of 256 segments.
	entrySize  = 3
	termBits   = 8*entrySize - groupBits
	entryMask  = 1<<(8*entrySize) - 1
	groupMask  = 1<<groupBits - 1
	pageLength = 1024
	// maxEntryCount bounds the memory for building a segment.
	maxEntryCount = 2 << 20
)

// term is the low bits of a term of package filter. Its entry has the lowest termBits, and the others select its page.
type term uint32

func selectPage(t term, pageCount int) int { return int(t>>termBits) * pageCount >> (32 - termBits) }

// pageBuilder collects the terms of one segment.
type pageBuilder struct {
	// entries has terms, followed by their groups.
	entries []uint64
	// recent is a direct-mapped cache of entries. The few repetitions that it misses only take space.
	recent    [1 << 12]uint64
	unindexed uint64
}

func (b *pageBuilder) addTerm(t term, group int) {
	entry := uint64(t)<<groupBits | uint64(group)
	switch slot := &b.recent[t%term(len(b.recent))]; {
	case *slot == entry && entry != 0:
	case len(b.entries) == maxEntryCount:
		b.unindexed |= 1 << group
	default:
		*slot, b.entries = entry, append(b.entries, entry)
	}
}

// buildPages returns at least one page.
func (b *pageBuilder) buildPages() [][]byte {
	pages := make([][]byte, len(b.entries)/pageLength+1)
	for index := range pages {
		pages[index] = make([]byte, 0, entrySize*pageLength*5/4)
	}
	for _, entry := range b.entries {
		page := &pages[selectPage(term(entry>>groupBits), len(pages))]
		*page = append(*page, byte(entry), byte(entry>>8), byte(entry>>16))
	}
	return pages
}

// findGroups returns a bit for each group that may have t, whose page is given.
func findGroups(page []byte, t term) (groups uint64) {
	expected := uint32(t << groupBits & entryMask)
	for ; len(page) >= entrySize; page = page[entrySize:] {
		if entry := uint32(binary.LittleEndian.Uint16(page)) | uint32(page[2])<<16; entry&^groupMask == expected {
			groups |= 1 << (entry & groupMask)
		}
	}
	return groups
}
