package assembly

import (
	"slices"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

const (
	// maxRetainedTime bounds the time between an activityTable's release time and its newest arrival.
	// Twice that fits in a slot's 32-bit times.
	maxRetainedTime = 24 * 24 * time.Hour

	// A subtable is rebuilt when it is fuller than maxLoadPercent, with room to reach it again.
	maxLoadPercent     = 93
	rebuiltLoadPercent = 80
	// minOverflowSlots is the lowest number of slots after the last home.
	minOverflowSlots = 4
	// typicalProbeSize is the number of bytes from the home slot on that a typical insertion moves.
	typicalProbeSize = 256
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

// subtable is an open-addressing table with linear probing that keeps its hashes in descending order,
// and does not wrap around. So the search for an absent hash is short even at a high load, and a rebuild
// is sequential. The last slot is empty.
type subtable struct {
	slots []tableSlot
	// A search starts in one of the first homeCount slots.
	homeCount, freeCount int32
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

func (t *activityTable) prefetchSubtables() {
	prefetch.LoadBytes(t.subtables[:], int(unsafe.Sizeof(*t.subtables)))
}

// prefetchSlots starts to load the slots that recordArrival reads for key.
func (t *activityTable) prefetchSlots(key tableKey) {
	sub := &t.subtables[key.subtable]
	prefetch.LoadBytes(sub.slots[sub.getHome(key.hash):], typicalProbeSize)
}

// recordArrival records an arrival, which is not before any earlier one, and returns the start of its
// period. A start before releasedBefore may be replaced by a later time before releasedBefore.
func (t *activityTable) recordArrival(key tableKey, arrival model.Time, work *workspace) model.Time {
	sub := &t.subtables[key.subtable]
	if sub.freeCount <= 0 {
		t.rebuildSubtable(sub, work)
	}
	slots := sub.findSlots(key.hash)
	// The newest period comes first, and no other can continue.
	if newest := &slots[0]; newest.hash == key.hash && uint32(arrival)-newest.last < t.gap {
		newest.last = uint32(arrival)
		return arrival - model.Time(newest.last-newest.first)
	}
	t.insertSlot(sub, slots, tableSlot{hash: key.hash, first: uint32(arrival), last: uint32(arrival)}, work)
	return arrival
}

// restorePeriod merges part into the period that it overlaps or continues, or adds it as a new one. The parts of one
// period come in time order, but those of different periods need not.
func (t *activityTable) restorePeriod(key tableKey, part period, work *workspace) {
	sub := &t.subtables[key.subtable]
	if sub.freeCount <= 0 {
		t.rebuildSubtable(sub, work)
	}
	slots := sub.findSlots(key.hash)
	for slots[0].hash == key.hash && t.decodeTime(slots[0].first) > part.last {
		slots = slots[1:]
	}
	if found := &slots[0]; found.hash == key.hash && part.first-t.decodeTime(found.last) < model.Time(t.gap) {
		found.last = uint32(max(part.last, t.decodeTime(found.last)))
	} else {
		t.insertSlot(sub, slots, tableSlot{hash: key.hash, first: uint32(part.first), last: uint32(part.last)}, work)
	}
}

// reserveSlots makes room for periodCount periods in an empty table.
func (t *activityTable) reserveSlots(periodCount int) {
	for index := 0; index < len(t.subtables) && periodCount >= len(t.subtables); index++ {
		t.resizeSubtable(&t.subtables[index], nil, periodCount/len(t.subtables))
	}
}

// insertSlot puts moved at the start of slots, a suffix of sub. The following periods move up, as far as the first slot
// that is empty or released.
func (t *activityTable) insertSlot(sub *subtable, slots []tableSlot, moved tableSlot, work *workspace) {
	index := 0
	for ; moved.hash != 0 && !t.isReleased(moved); index++ {
		moved, slots[index] = slots[index], moved
	}
	sub.freeCount -= int32(convertToInt(moved.hash == 0))
	if index == len(slots) {
		t.rebuildSubtable(sub, work)
	}
}

func (t *activityTable) isReleased(slot tableSlot) bool {
	return t.decodeTime(slot.last) < t.releasedBefore
}

// findStart returns the start of the period that an arrival would continue, as recordArrival does, or zero.
func (t *activityTable) findStart(key tableKey, arrival model.Time) model.Time {
	slots := t.subtables[key.subtable].findSlots(key.hash)
	if len(slots) > 0 && slots[0].hash == key.hash && uint32(arrival)-slots[0].last < t.gap {
		return t.decodeTime(slots[0].first)
	}
	return 0
}

// listPeriods returns the periods of key in ascending order.
func (t *activityTable) listPeriods(key tableKey) (periods []period) {
	if t.subtables == nil {
		return nil
	}
	for _, slot := range t.subtables[key.subtable].findSlots(key.hash) {
		if slot.hash != key.hash {
			break
		}
		periods = append(periods, period{first: t.decodeTime(slot.first), last: t.decodeTime(slot.last)})
	}
	slices.Reverse(periods)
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
	work.slots = resizeBuffer(work.slots, len(sub.slots))
	live, liveCount := work.slots, 0
	for _, slot := range sub.slots {
		// Clamping keeps the start of an endless period within the range of 32 bits.
		slot.first = uint32(max(t.decodeTime(slot.first), t.releasedBefore-1))
		live[liveCount] = slot
		liveCount += convertToInt(slot.hash != 0) &^ convertToInt(t.isReleased(slot))
	}
	t.resizeSubtable(sub, live[:liveCount], liveCount)
}

// resizeSubtable replaces the content of sub with live, in a size that suits periodCount periods.
func (t *activityTable) resizeSubtable(sub *subtable, live []tableSlot, periodCount int) {
	t.slotCount -= len(sub.slots)
	homeCount := periodCount*100/rebuiltLoadPercent + 2
	for overflowCount := minOverflowSlots + homeCount/128; !sub.setSlots(live, homeCount, overflowCount); {
		overflowCount *= 2
	}
	t.slotCount += len(sub.slots)
}

// setSlots replaces the content with live, which is in descending order. It reports whether that leaves
// at least half of the overflowCount slots after the last home empty.
func (s *subtable) setSlots(live []tableSlot, minHomeCount, overflowCount int) bool {
	s.slots = fitBuffer(s.slots, minHomeCount+overflowCount)
	s.slots = s.slots[:cap(s.slots)]
	clear(s.slots)
	s.homeCount = int32(len(s.slots) - overflowCount)
	s.freeCount = int32(int(s.homeCount)*maxLoadPercent/100 - len(live))
	usable, next := s.slots[:len(s.slots)-overflowCount/2], 0
	for _, slot := range live {
		// Unlike max, this compiles without a branch, which would be unpredictable.
		distance := s.getHome(slot.hash) - next
		if next += distance &^ (distance >> 63); next >= len(usable) {
			return false
		}
		usable[next] = slot
		next++
	}
	return true
}

func (t *activityTable) decodeTime(stored uint32) model.Time {
	return t.now - model.Time(uint32(t.now)-stored)
}

func (t *activityTable) getMemorySize() int { return t.slotCount * int(unsafe.Sizeof(tableSlot{})) }

func (s *subtable) getHome(hash uint64) int { return int((^hash >> 32) * uint64(s.homeCount) >> 32) }

// findSlots returns the slots from the first that has hash, or from where hash belongs.
func (s *subtable) findSlots(hash uint64) []tableSlot {
	index := s.getHome(hash)
	for index < len(s.slots) && s.slots[index].hash > hash {
		index++
	}
	return s.slots[index:]
}

// convertToInt returns 1 for true and 0 for false. It compiles without a branch.
func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
