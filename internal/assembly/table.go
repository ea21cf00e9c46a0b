package assembly

import (
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/model"
)

const (
	// maxRetainedTime bounds the time between an activityTable's release time and its newest arrival.
	// Twice that fits in a slot's 32-bit times.
	maxRetainedTime = 24 * 24 * time.Hour

	// A subtable is rebuilt when it is fuller than maxLoadPercent, with room to reach it again.
	maxLoadPercent     = 85
	rebuiltLoadPercent = 65
	minSubtableSlots   = 4
	slotsPerLine       = cacheLineSize / int(unsafe.Sizeof(tableSlot{}))
)

// tableKey is a 72-bit hash of a trace ID.
type tableKey struct {
	// hash is never zero.
	hash     uint64
	subtable uint8
}

// tableSlot is one period of activity. It is empty if hash is zero. Times are modulo 2^32 ms.
type tableSlot struct {
	hash        uint64
	first, last uint32
}

// subtable is an open-addressing table with linear probing and at least one empty slot.
type subtable struct {
	slots     []tableSlot
	freeCount int
}

// period is a sequence of arrivals of one trace ID, each less than a gap after the one before.
type period struct{ first, last model.Time }

// activityTable maps trace IDs to their periods of activity. An ID that returns after a gap gets
// another slot, so its earlier periods stay readable until they are released.
//
// The table is split by 8 bits of the key. Those bits need no storage, and a rebuild touches 1/256
// of the memory at a time.
type activityTable struct {
	gap       uint32
	subtables *[256]subtable
	slotCount int
	// now is at or after every stored time.
	now model.Time
	// Periods that ended before releasedBefore may have been removed.
	releasedBefore model.Time
}

// getTableKey hashes id independently of its partition. Every owner must use the same seed.
func getTableKey(id *model.TraceID, seed uint64) tableKey {
	hash := xxh3.Hash128Seed(id[:], seed)
	return tableKey{hash: max(hash.Lo, 1), subtable: uint8(hash.Hi)}
}

// advanceTime prepares the table for arrivals at or before now.
func (t *activityTable) advanceTime(now model.Time) {
	if t.subtables == nil {
		t.subtables = new([256]subtable)
	}
	t.now = now
}

// prefetchSlots reads the cache lines that recordArrival probes for at most prefetchBatchSize runs. The
// loops have no unpredictable branch, so their cache misses overlap.
func (t *activityTable) prefetchSlots(runs []indexedRun) (sum uint64) {
	var misses [prefetchBatchSize]int32
	missCount := 0
	for index := range runs {
		if sub, hash := &t.subtables[runs[index].subtable], runs[index].hash; len(sub.slots) > 0 {
			sum += sub.slots[sub.getHome(hash)].hash
		}
	}
	for index := range runs {
		if sub, hash := &t.subtables[runs[index].subtable], runs[index].hash; len(sub.slots) > 0 {
			misses[missCount] = int32(index)
			missCount += convertToInt(sub.slots[sub.getHome(hash)].hash != hash)
		}
	}
	for _, index := range misses[:missCount] {
		sub := &t.subtables[runs[index].subtable]
		home, last := sub.getHome(runs[index].hash), len(sub.slots)-1
		sum += sub.slots[min(home+slotsPerLine, last)].hash + sub.slots[min(home+2*slotsPerLine, last)].hash +
			sub.slots[min(home+3*slotsPerLine, last)].hash + sub.slots[min(home+4*slotsPerLine, last)].hash
	}
	return sum
}

// recordArrival records an arrival, which is not before any earlier one, and returns the start of its
// period. A start before releasedBefore may be replaced by a later time before releasedBefore.
func (t *activityTable) recordArrival(key tableKey, arrival model.Time, work *workspace) model.Time {
	sub := &t.subtables[key.subtable]
	if sub.freeCount == 0 {
		t.rebuildSubtable(sub, work)
	}
	home := sub.getHome(key.hash)
	for index := home; ; index = sub.getNext(index) {
		slot := &sub.slots[index]
		if slot.hash == key.hash && uint32(arrival)-slot.last < t.gap {
			slot.last = uint32(arrival)
			return arrival - model.Time(slot.last-slot.first)
		}
		if slot.hash == 0 {
			// The new period takes the home slot, because its next spans are the likeliest lookups.
			*slot = sub.slots[home]
			sub.slots[home] = tableSlot{hash: key.hash, first: uint32(arrival), last: uint32(arrival)}
			sub.freeCount--
			return arrival
		}
	}
}

// findStart returns the start of the period that an arrival would continue, as recordArrival does, or zero.
func (t *activityTable) findStart(key tableKey, arrival model.Time) model.Time {
	sub := &t.subtables[key.subtable]
	for index := sub.getHome(key.hash); len(sub.slots) > 0 && sub.slots[index].hash != 0; index = sub.getNext(index) {
		if slot := sub.slots[index]; slot.hash == key.hash && uint32(arrival)-slot.last < t.gap {
			return t.decodeTime(slot.first)
		}
	}
	return 0
}

// listPeriods returns the periods of key in ascending order.
func (t *activityTable) listPeriods(key tableKey) []period {
	if t.subtables == nil || len(t.subtables[key.subtable].slots) == 0 {
		return nil
	}
	var periods []period
	sub := &t.subtables[key.subtable]
	for index := sub.getHome(key.hash); sub.slots[index].hash != 0; index = sub.getNext(index) {
		if slot := sub.slots[index]; slot.hash == key.hash {
			periods = append(periods, period{first: t.decodeTime(slot.first), last: t.decodeTime(slot.last)})
		}
	}
	slices.SortFunc(periods, func(a, b period) int { return int(a.first - b.first) })
	return periods
}

// releaseBefore allows the removal of the periods that ended before the given time, which is at least one
// gap before the next arrival. Each subtable is rebuilt once while that time advances by
// sweepPeriod, so memory shrinks without new arrivals.
func (t *activityTable) releaseBefore(before model.Time, sweepPeriod time.Duration, work *workspace) {
	previous := t.releasedBefore
	t.releasedBefore = max(previous, before)
	if t.subtables == nil {
		return
	}
	count, period := model.Time(len(t.subtables)), model.Time(max(sweepPeriod.Milliseconds(), 1))
	from, to := count*previous/period, count*before/period
	for index := max(from, to-count); index < to; index++ {
		if sub := &t.subtables[index%count]; len(sub.slots) > 0 {
			t.rebuildSubtable(sub, work)
		}
	}
}

// rebuildSubtable removes the released periods of sub and resizes it.
func (t *activityTable) rebuildSubtable(sub *subtable, work *workspace) {
	live := slices.Grow(work.slots[:0], len(sub.slots))[:len(sub.slots)]
	work.slots = live
	maxAge, liveCount := t.now-t.releasedBefore, 0
	for _, slot := range sub.slots {
		// Clamping keeps the start of an endless period within the range of 32 bits.
		slot.first = uint32(max(t.decodeTime(slot.first), t.releasedBefore-1))
		live[liveCount] = slot
		liveCount += convertToInt(slot.hash != 0) & convertToInt(model.Time(uint32(t.now)-slot.last) <= maxAge)
	}
	size := liveCount*100/rebuiltLoadPercent + minSubtableSlots
	if current := len(sub.slots); current < size-size/16 || current > size+size/4 {
		// Grow rounds the capacity up to the allocator's size class.
		sub.slots = slices.Grow([]tableSlot(nil), size)
		sub.slots = sub.slots[:cap(sub.slots)]
		t.slotCount += len(sub.slots) - current
	}
	clear(sub.slots)
	sub.freeCount = len(sub.slots)*maxLoadPercent/100 - liveCount
	for _, slot := range live[:liveCount] {
		index := sub.getHome(slot.hash)
		for sub.slots[index].hash != 0 {
			index = sub.getNext(index)
		}
		sub.slots[index] = slot
	}
}

func (t *activityTable) decodeTime(stored uint32) model.Time {
	return t.now - model.Time(uint32(t.now)-stored)
}

func (t *activityTable) getMemorySize() int { return t.slotCount * int(unsafe.Sizeof(tableSlot{})) }

func (s *subtable) getHome(hash uint64) int { return int((hash >> 32) * uint64(len(s.slots)) >> 32) }

func (s *subtable) getNext(index int) int {
	if index+1 == len(s.slots) {
		return 0
	}
	return index + 1
}

// convertToInt returns 1 for true and 0 for false. It compiles without a branch.
func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
