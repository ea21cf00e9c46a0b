package subset

import (
	"math/bits"
	"slices"
)

const wordBits = 64

// rankSet has the ranks of the containers that have one token: as an ascending list, or as a bitmap whose first word
// has the ranks from firstWord * wordBits on.
type rankSet struct {
	list             []uint16
	bitmap           []uint64
	firstWord, count int
}

// getWord returns a bit for each of the wordBits ranks from index * wordBits on.
func (r *rankSet) getWord(index int) (word uint64) {
	if r.bitmap != nil {
		if position := uint(index - r.firstWord); position < uint(len(r.bitmap)) {
			return r.bitmap[position]
		}
		return 0
	}
	position, _ := slices.BinarySearch(r.list, uint16(index*wordBits))
	for ; position < len(r.list) && int(r.list[position]/wordBits) == index; position++ {
		word |= 1 << (r.list[position] % wordBits)
	}
	return word
}

// intersectWords keeps those bits of words, the first of which has index, that r has. It reports whether any remain.
func (r *rankSet) intersectWords(index int, words []uint64) bool {
	var union uint64
	if offset := index - r.firstWord; offset >= 0 && offset+len(words) <= len(r.bitmap) {
		for position, word := range r.bitmap[offset:][:len(words)] {
			words[position] &= word
			union |= words[position]
		}
		return union != 0
	}
	for position := range words {
		if words[position] != 0 {
			words[position] &= r.getWord(index + position)
			union |= words[position]
		}
	}
	return union != 0
}

// appendRanks appends the ranks in ascending order.
func (r *rankSet) appendRanks(ranks []uint16) []uint16 {
	for position, word := range r.bitmap {
		for ; word != 0; word &= word - 1 {
			ranks = append(ranks, uint16((r.firstWord+position)*wordBits+bits.TrailingZeros64(word)))
		}
	}
	return append(ranks, r.list...)
}
