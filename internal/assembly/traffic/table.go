package traffic

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// SeriesSize estimates the memory of a series in bytes: its entry, slots and number.
	SeriesSize = 96
	// MaxSeriesLimit bounds the seriesLimit of NewTable, so that an index fits in a sample.
	MaxSeriesLimit = 1<<indexBits - 1<<16
	// MaxTableAge is the time after which a table is replaced. A shard must keep an idle series for much longer, because
	// a table has no example for a series that it has found there.
	MaxTableAge = 20 * time.Minute
	// minTableAge is that time for a table that is nearly full.
	minTableAge = MaxTableAge / 2

	initialSlotCount = 64
)

// entry is a series of a Table.
type entry struct {
	ID
	// isKnown is true if its slot has the state knownToShard.
	isKnown bool
	// exampleNumber is one more than the index in shardEntries.examples, or zero.
	exampleNumber int32
}

// indexedExample belongs to shardEntries.entries[index].
type indexedExample struct {
	Example
	index uint32
}

// shardEntries has the series of one shard, and a recent example of those that it does not know.
type shardEntries struct {
	entries  []entry
	examples []indexedExample
}

// slot locates Table.shards[shard].entries[index]. It is empty if hash is zero.
type slot struct {
	hash  uint64
	index uint32
	shard uint8
	// exampleEpoch has the lowest bits of the example's epoch, if state is withExample.
	state        seriesState
	exampleEpoch uint16
}

// seriesState tells whether the shard has a series, which then needs no example.
type seriesState uint8

const (
	withoutExample seriesState = iota
	withExample
	knownToShard
)

// needsExample is true for an empty slot, and unless the series is known or has an example of about epoch or later.
func (s *slot) needsExample(epoch model.Epoch) bool {
	return s.state != knownToShard && (s.state == withoutExample || int16(s.exampleEpoch-uint16(epoch)) < 0)
}

// Table indexes series. It only grows, and is safe for concurrent use.
type Table struct {
	createdAt   model.Time
	seriesLimit int
	// seed keeps clients from choosing labels with long probe sequences.
	seed uint64

	mutex sync.RWMutex
	// slots is a hash table with linear probing, at most half full.
	slots         []slot
	shards        []shardEntries
	seriesCount   int
	serviceCounts map[summary.ServiceHash]int32
	// isNearlyFull is true once the table, or a service, has three quarters of its limit.
	isNearlyFull bool
}

// NewTable returns an empty table for up to 256 shards. A quarter of seriesLimit is reserved for overflow series.
func NewTable(shardCount, seriesLimit int, now model.Time) *Table {
	return &Table{
		createdAt: now, seriesLimit: seriesLimit, seed: rand.Uint64() | 1, slots: make([]slot, initialSlotCount),
		shards: make([]shardEntries, shardCount), serviceCounts: map[summary.ServiceHash]int32{},
	}
}

// GetSuccessor returns the table for the spans that arrived at now: t, or an empty one without the series that no
// longer occur.
func (t *Table) GetSuccessor(now model.Time) *Table {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if age := now.Sub(t.createdAt); age < minTableAge || age < MaxTableAge && !t.isNearlyFull {
		return t
	}
	return NewTable(len(t.shards), t.seriesLimit, now)
}

// GetMemorySize estimates the bytes that t references.
func (t *Table) GetMemorySize() int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.seriesCount * SeriesSize
}

func (t *Table) getHome(hash uint64) uint64 { return hash * t.seed >> 32 & uint64(len(t.slots)-1) }

// findSlot returns the slot that has hash, or the empty one in which it belongs.
func (t *Table) findSlot(hash uint64) *slot {
	for index := t.getHome(hash); ; index = (index + 1) & uint64(len(t.slots)-1) {
		if found := &t.slots[index]; found.hash == hash || found.hash == 0 {
			return found
		}
	}
}

// findOrAddSeries returns the slot of id, or of the overflow series that replaces it. It requires the exclusive lock.
func (t *Table) findOrAddSeries(id ID) *slot {
	found := t.findSlot(id.GetHash())
	if found.hash != 0 {
		return found
	}
	shard, ownLimit := uint8(uint64(id.Service)%uint64(len(t.shards))), t.seriesLimit-t.seriesLimit/4
	switch {
	case id.Subject != OverflowSubject && (t.seriesCount >= ownLimit || t.serviceCounts[id.Service] >= MaxServiceIDs):
		id.Subject = OverflowSubject
		return t.findOrAddSeries(id)
	case t.seriesCount >= t.seriesLimit:
		// The spans stay on the shard of their service.
		id.Subject, id.Service = uint64(shard), OtherServices
		if found = t.findSlot(id.GetHash()); found.hash != 0 {
			return found
		}
	default:
		count := t.serviceCounts[id.Service] + 1
		t.serviceCounts[id.Service] = count
		t.isNearlyFull = t.isNearlyFull || 4*t.seriesCount >= 3*ownLimit || 4*count >= 3*MaxServiceIDs
	}
	return t.addEntry(id, shard)
}

func (t *Table) addEntry(id ID, shard uint8) *slot {
	t.seriesCount++
	if 2*t.seriesCount > len(t.slots) {
		previous := t.slots
		t.slots = bufferpool.AllocateTable[slot](2 * len(previous))
		for _, moved := range previous {
			if moved.hash != 0 {
				*t.findSlot(moved.hash) = moved
			}
		}
	}
	added, target := t.findSlot(id.GetHash()), &t.shards[shard]
	*added = slot{hash: id.GetHash(), index: uint32(len(target.entries)), shard: shard}
	target.entries = append(target.entries, entry{ID: id})
	return added
}

// setExample requires the exclusive lock.
func (t *Table) setExample(found *slot, example Example) {
	owner := &t.shards[found.shard]
	target := &owner.entries[found.index]
	if target.exampleNumber == 0 {
		owner.examples = append(owner.examples, indexedExample{index: found.index})
		target.exampleNumber = int32(len(owner.examples))
	}
	owner.examples[target.exampleNumber-1].Example = example
	found.state, found.exampleEpoch = withExample, uint16(example.Position.Epoch)
}

// setKnown records that shard has the series at each of indexes whose element of numbers is not zero, and no other.
func (t *Table) setKnown(shard model.Shard, indexes, numbers []uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := &t.shards[shard]
	for _, index := range indexes {
		if changed := &target.entries[index]; changed.isKnown != (numbers[index] != 0) {
			changed.isKnown, changed.exampleNumber = !changed.isKnown, 0
			found := t.findSlot(changed.GetHash())
			found.state = withoutExample
			if changed.isKnown {
				found.state = knownToShard
			}
		}
	}
	target.examples = slices.Clone(slices.DeleteFunc(target.examples,
		func(example indexedExample) bool { return target.entries[example.index].isKnown }))
	for position, example := range target.examples {
		target.entries[example.index].exampleNumber = int32(position + 1)
	}
}
