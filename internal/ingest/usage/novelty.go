package usage

import (
	"math/bits"

	"flowdedup/internal/platform/bufferpool"
)

const (
	// The largest noveltyTable has 2^20 entries in 4 MiB.
	maxNoveltySetCount = 1 << 17
	noveltyWayCount    = 8

	// An entry has the high bits of its key, and either the low bits of the key's first occurrence or recurringMark.
	occurrenceMask = 0xff
	recurringMark  = 0xff

	// hashMultiplier spreads a number over all bits.
	hashMultiplier = 0x9e3779b97f4a7c15
)

// noveltyTable remembers which hashed keys recur. Keys that occur once do not evict those, so one service's unique
// labels cannot make another's look new.
type noveltyTable struct {
	sets [][noveltyWayCount]uint32
}

// newNoveltyTable returns a table of at most maxSize bytes.
func newNoveltyTable(maxSize int64) *noveltyTable {
	setCount := 1 << (bits.Len64(uint64(maxSize/(4*noveltyWayCount))|1) - 1)
	return &noveltyTable{sets: bufferpool.AllocateTable[[noveltyWayCount]uint32](min(setCount, maxNoveltySetCount))}
}

// novelty classifies an occurrence of a key.
type novelty int

const (
	recurring novelty = iota
	// retried repeats the key's only occurrence.
	retried
	novel
	// ignored is above the novelty of every occurrence.
	ignored
)

func (t *noveltyTable) getSet(key uint64) *[noveltyWayCount]uint32 {
	return &t.sets[key&uint64(len(t.sets)-1)]
}

func (t *noveltyTable) addKey(key, occurrence uint64) novelty {
	set, tag := t.getSet(key), uint32(key>>32)|occurrenceMask
	for _, entry := range set {
		if entry == tag {
			return recurring
		}
	}
	first := tag&^occurrenceMask | uint32(occurrence%recurringMark)
	// The victim is an empty entry, or else one that has not recurred, or else any. key selects among equals.
	start := int(key / maxNoveltySetCount % noveltyWayCount)
	victim := start
	for step := range noveltyWayCount {
		way := (start + step) % noveltyWayCount
		switch entry := set[way]; {
		case entry == first:
			return retried
		case entry|occurrenceMask == tag:
			set[way] = tag
			return recurring
		case entry == 0 && set[victim] != 0,
			entry&occurrenceMask != recurringMark && set[victim]&occurrenceMask == recurringMark:
			victim = way
		}
	}
	set[victim] = first
	return novel
}
