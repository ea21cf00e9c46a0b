package usage

import (
	"unsafe"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/prefetch"
)

const (
	// A noveltyTable has 2^20 entries in 4 MiB.
	noveltySetCount = 1 << 17
	noveltyWayCount = 8

	// An entry has the high bits of its key, and either the low bits of the key's first occurrence or recurringMark.
	occurrenceMask = 0xff
	recurringMark  = 0xff
)

// noveltyTable remembers which hashed keys recur. Keys that occur once do not evict those, so one service's unique
// labels cannot make another's look new.
type noveltyTable struct {
	sets [noveltySetCount][noveltyWayCount]uint32
	// salt is mixed into the keys, so that each value selects a set of keys of its own.
	salt uint64
}

// newHugeNoveltyTable returns a table in huge pages. In small ones, most lookups would miss the TLB.
func newHugeNoveltyTable() *noveltyTable {
	// The table has no pointers.
	return (*noveltyTable)(unsafe.Pointer(&bufferpool.AllocateHugePages[uint32](int(unsafe.Sizeof(noveltyTable{})))[0]))
}

// novelty classifies an occurrence of a key.
type novelty int

const (
	recurring novelty = iota
	// retried repeats the key's only occurrence.
	retried
	novel
)

// prefetchLabels needs no lock. Without it, the lookups wait for memory one at a time while they hold the lock.
func (t *noveltyTable) prefetchLabels(batch *summary.Batch) {
	for offset, run := range batch.IterateRuns() {
		if run.GetKind() == summary.Spans {
			for _, label := range batch.IterateLabels(offset) {
				prefetch.LoadBytes(t.sets[label%noveltySetCount][:], 1)
			}
		}
	}
}

func (t *noveltyTable) addKey(key, occurrence uint64) novelty {
	key ^= t.salt
	set, tag := &t.sets[key%noveltySetCount], uint32(key>>32)|occurrenceMask
	for _, entry := range set {
		if entry == tag {
			return recurring
		}
	}
	first := tag&^occurrenceMask | uint32(occurrence%recurringMark)
	// The victim is an empty entry, or else one that has not recurred, or else any. key selects among equals.
	start := int(key / noveltySetCount % noveltyWayCount)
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
