package traffic

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"flowdedup/internal/otlp/summary"
	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/model"
)

const (
	// SeriesSize estimates the memory of a series in bytes: its entry, name, slots and Counts.
	SeriesSize = 224
	// MaxSeriesLimit bounds the seriesLimit of NewTable, so that an index fits in a sample.
	MaxSeriesLimit = 1 << 19
	// maxServiceSeries bounds the series of one service, and so the reads that a flood of its names causes.
	maxServiceSeries = 1 << 14
	// minTableAge is the time after which a table that is nearly full is replaced.
	minTableAge = 10 * time.Minute

	initialSlotCount = 64
	// overflowSubject and otherServices are no service's hash.
	overflowSubject = math.MaxUint64
	otherServices   = summary.ServiceHash(math.MaxUint64)
)

// seriesID is what summaries tell of a series. Spans that differ in a tag's value have different IDs and equal keys.
type seriesID struct {
	// subject is the label, the client of an Edge, or overflowSubject.
	subject uint64
	service summary.ServiceHash
	kind    Kind
	class   summary.Class
}

// getHash is never zero. IDs with equal hashes count as equal, like labels.
func (id *seriesID) getHash() uint64 {
	high, low := bits.Mul64(uint64(id.service)<<8+uint64(id.kind)<<6+uint64(id.class), 0x9e3779b97f4a7c15)
	return max(id.subject+(high^low), 1)
}

// entry is a series of a Table.
type entry struct {
	// key is zero until a report has had the final names.
	key Key
	// sentAt is the start of the last report that has delivered the series' names.
	sentAt model.Time
	seriesID
	// name is that of an operation. It is OverflowName until readNames has found it.
	name nameRange
}

// nameRange locates a name in Table.names. Unlike a string, it is no work for the garbage collector.
type nameRange struct{ start, end uint32 }

// reference locates an entry: Table.shards[shard][index].
type reference struct {
	index uint32
	shard uint8
	// isNamed is true in a used slot, unless that has an operation whose names have not been read. As a field of slot,
	// it would increase that from 16 to 24 bytes.
	isNamed bool
}

// slot is empty if hash is zero.
type slot struct {
	hash uint64
	reference
}

// service is a service of a Table.
type service struct {
	// isNamed is true once one of its spans has been read.
	isNamed     bool
	name        string
	seriesCount int
}

// Table numbers series. It only grows, and is safe for concurrent use.
type Table struct {
	createdAt   model.Time
	seriesLimit int
	// seed keeps clients from choosing labels with long probe sequences.
	seed         uint64
	overflowName nameRange
	// naming is held during readNames.
	naming chan struct{}
	// endedRead is the number of the last read of names that has succeeded.
	endedRead atomic.Int64

	mutex sync.RWMutex
	// slots is a hash table with linear probing, at most half full.
	slots       []slot
	shards      [][]entry
	names       strings.Builder
	seriesCount int
	services    map[summary.ServiceHash]service
	// examples has the newest span of each operation without names, by its hash.
	examples map[uint64]Example
	// startedRead is the number of the last read that has listed examples.
	startedRead int64
	// isNearlyFull is true once the table, or a service, has three quarters of its limit.
	isNearlyFull bool
}

// NewTable returns an empty table for up to 256 shards. A quarter of seriesLimit is reserved for overflow series.
func NewTable(shardCount, seriesLimit int, now model.Time) *Table {
	t := &Table{
		createdAt: now, seriesLimit: seriesLimit, seed: rand.Uint64() | 1, naming: make(chan struct{}, 1),
		slots: make([]slot, initialSlotCount), shards: make([][]entry, shardCount),
		services: map[summary.ServiceHash]service{}, examples: map[uint64]Example{},
	}
	t.overflowName = t.addName(OverflowName)
	return t
}

func (t *Table) addName(name string) nameRange {
	start := t.names.Len()
	t.names.WriteString(name)
	return nameRange{uint32(start), uint32(t.names.Len())}
}

// GetSuccessor returns t, or an empty table if series that no longer occur may keep new ones out of t.
func (t *Table) GetSuccessor(now model.Time) *Table {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if !t.isNearlyFull || now.Sub(t.createdAt) < minTableAge {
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
func (t *Table) findOrAddSeries(id seriesID) *slot {
	found := t.findSlot(id.getHash())
	if found.hash != 0 {
		return found
	}
	shard, ownLimit := uint8(uint64(id.service)%uint64(len(t.shards))), t.seriesLimit-t.seriesLimit/4
	switch {
	case id.subject != overflowSubject &&
		(t.seriesCount >= ownLimit || t.services[id.service].seriesCount >= maxServiceSeries):
		id.subject = overflowSubject
		return t.findOrAddSeries(id)
	case t.seriesCount >= t.seriesLimit:
		// The spans stay on the shard of their service.
		id.subject, id.service = uint64(shard), otherServices
		if found = t.findSlot(id.getHash()); found.hash != 0 {
			return found
		}
	default:
		known := t.services[id.service]
		known.seriesCount++
		t.services[id.service] = known
		t.isNearlyFull = t.isNearlyFull || 4*t.seriesCount >= 3*ownLimit || 4*known.seriesCount >= 3*maxServiceSeries
	}
	return t.addEntry(id, shard)
}

func (t *Table) addEntry(id seriesID, shard uint8) *slot {
	if t.seriesCount++; 2*t.seriesCount > len(t.slots) {
		previous := t.slots
		t.slots = bufferpool.AllocateTable[slot](2 * len(previous))
		for _, moved := range previous {
			if moved.hash != 0 {
				*t.findSlot(moved.hash) = moved
			}
		}
	}
	added := t.findSlot(id.getHash())
	added.hash, added.reference = id.getHash(), reference{index: uint32(len(t.shards[shard])), shard: shard}
	added.isNamed = id.kind == Edge || id.service == otherServices
	t.shards[shard] = append(t.shards[shard], entry{seriesID: id, name: t.overflowName})
	return added
}

// describeEntry requires the lock. isFinal is false if a name is missing, because its example was lost. An edge's
// services have their names from the operations of its two spans.
func (t *Table) describeEntry(source *entry) (series Series, isFinal bool) {
	name := t.names.String()[source.name.start:source.name.end]
	series = Series{Kind: source.kind, Class: source.class, Service: model.OtherServices, Name: name}
	if source.service == otherServices {
		return series, true
	}
	own := t.services[source.service]
	if own.isNamed {
		series.Service = own.name
	}
	if source.kind != Edge || source.subject == overflowSubject {
		return series, own.isNamed && t.findSlot(source.getHash()).isNamed
	}
	client := t.services[summary.ServiceHash(source.subject)]
	if client.isNamed {
		series.Name = client.name
	}
	return series, own.isNamed && client.isNamed
}
