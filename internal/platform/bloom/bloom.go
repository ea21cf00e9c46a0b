// Package bloom has a Bloom filter whose bytes are part of stored formats.
package bloom

import (
	"encoding/binary"
	"math/bits"
)

const (
	wordSize = 8
	// keysPerWord gives about 0.5% of false positives.
	keysPerWord = 4
)

// Filter is a Bloom filter of hashes, which sets four bits of one little-endian word for each.
type Filter []byte

// NewFilter returns an empty filter for keyCount hashes.
func NewFilter(keyCount int) Filter { return make(Filter, (keyCount/keysPerWord+1)*wordSize) }

func (f Filter) locateHash(hash uint64) (word []byte, mask uint64) {
	index, _ := bits.Mul64(hash, uint64(len(f)/wordSize))
	return f[index*wordSize:], 1<<(hash&63) | 1<<(hash>>6&63) | 1<<(hash>>12&63) | 1<<(hash>>18&63)
}

// AddHash adds hash to f.
func (f Filter) AddHash(hash uint64) {
	word, mask := f.locateHash(hash)
	binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|mask)
}

// MayContain is true for every added hash, and for every hash if f has no words.
func (f Filter) MayContain(hash uint64) bool {
	if len(f) < wordSize {
		return true
	}
	word, mask := f.locateHash(hash)
	return binary.LittleEndian.Uint64(word)&mask == mask
}
