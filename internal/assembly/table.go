package assembly

import (
	"slices"
	"time"
	"unsafe"

	"flowdedup/internal/platform/model"
)

const (
	// maxRetainedTime bounds the time between an activityTable's release time and its newest arrival.
	// Twice that, plus maxExactAge and the longest window and lookback, fits in an entry's 32-bit times.
	maxRetainedTime = 24 * 24 * time.Hour
	// A period keeps its start until that is maxExactAge before the release time. An erasure finds the window of a late
	// span by it.
	maxExactAge = 24 * time.Hour

	blockEntryCount = 256
	// The oldest block is removed once at most one survivorDivisor-th of its entries are unreleased.
	survivorDivisor = 16
	// earlierKeySize estimates the memory of an element of activityTable.earlier, without its periods.
	earlierKeySize = 80
)

// tableKey is a 72-bit hash of a trace ID.
type tableKey struct {
	// hash is never zero.
	hash uint64
	tag  uint8
}

// tableEntry is the newest period of a key, whose tag is in the index. It is empty if hash is zero. Times are
// modulo 2^32 ms.
type tableEntry struct {
	hash        uint64
	first, last uint32
}

// entryBlock holds consecutive entries. startedAt is the last arrival that the first of them had when it was added.
type entryBlock struct {
	entries   *[blockEntryCount]tableEntry
	startedAt model.Time
}

// period is a sequence of arrivals of one trace ID, each less than a gap after the one before.
type period struct{ first, last model.Time }

// activityTable maps trace IDs to their periods of activity, which stay readable until they are released.
//
// Nearly all periods end in the order in which they start. So the entries are a queue, which is written and released
// sequentially, and a search reads one cache line of a compact index (journal/pipeline-cost.md).
type activityTable struct {
	gap uint32
	// blocks holds the entries with the numbers in [head, tail). head is a positive multiple of blockEntryCount.
	blocks     []entryBlock
	head, tail uint32
	// spareBlocks holds the memory of the blocks that the last release has removed.
	spareBlocks []entryBlock
	buckets     []bucket
	// earlier holds the periods that precede an entry's, in ascending order. earlierCount is their number.
	earlier      map[tableKey][]period
	earlierCount int
	// now is at or after every stored time.
	now model.Time
	// Periods that ended before releasedBefore may have been removed.
	releasedBefore model.Time
}

// getTableKey hashes id independently of its partition. Every owner must use the same seed.
func getTableKey(id *model.TraceID, seed uint64) tableKey {
	first, second := id.GetWords()
	first, second = first^seed, second^seed*seed
	return tableKey{hash: max(model.HashWords(first, second), 1), tag: uint8(model.HashWords(second, first+1))}
}

// advanceTime prepares the table for arrivals at or before now.
func (t *activityTable) advanceTime(now model.Time) { t.now = now }

// recordArrival records an arrival, which is not before any earlier one, and returns the start of its
// period. A start over maxExactAge before releasedBefore may be replaced by a later time of at least that age.
func (t *activityTable) recordArrival(key tableKey, arrival model.Time) model.Time {
	switch entry := t.findEntry(key); {
	case entry == nil:
		t.addEntry(key, period{arrival, arrival})
	case uint32(arrival)-entry.last < t.gap:
		entry.last = uint32(arrival)
		return arrival - model.Time(entry.last-entry.first)
	default:
		t.replacePeriod(key, entry, period{arrival, arrival})
	}
	return arrival
}

// restorePeriod merges part into the period that it overlaps or continues, or adds it as a new one. The parts of one
// period come in time order, but those of different periods need not.
func (t *activityTable) restorePeriod(key tableKey, part period) {
	switch entry := t.findEntry(key); {
	case entry == nil:
		t.addEntry(key, part)
	case t.decodeTime(entry.first) > part.last:
		t.restoreEarlierPeriod(key, part)
	case part.first-t.decodeTime(entry.last) < model.Time(t.gap):
		entry.last = uint32(max(part.last, t.decodeTime(entry.last)))
	default:
		t.replacePeriod(key, entry, part)
	}
}

func (t *activityTable) restoreEarlierPeriod(key tableKey, part period) {
	periods := t.earlier[key]
	index := len(periods)
	for index > 0 && periods[index-1].first > part.last {
		index--
	}
	if index > 0 && part.first-periods[index-1].last < model.Time(t.gap) {
		periods[index-1].last = max(part.last, periods[index-1].last)
	} else {
		t.insertEarlierPeriod(key, index, part)
	}
}

// replacePeriod makes next the newest period of key, whose entry is given.
func (t *activityTable) replacePeriod(key tableKey, entry *tableEntry, next period) {
	if previous := t.decodePeriod(entry); previous.last >= t.releasedBefore {
		t.insertEarlierPeriod(key, len(t.earlier[key]), previous)
	}
	entry.first, entry.last = uint32(next.first), uint32(next.last)
}

func (t *activityTable) insertEarlierPeriod(key tableKey, index int, added period) {
	if t.earlier == nil {
		t.earlier = map[tableKey][]period{}
	}
	t.earlier[key], t.earlierCount = slices.Insert(t.earlier[key], index, added), t.earlierCount+1
}

// addEntry appends an entry for key, which has none.
func (t *activityTable) addEntry(key tableKey, added period) {
	if t.isIndexFull() {
		t.rebuildIndex(int(t.tail - t.head))
	}
	if t.tail%blockEntryCount == 0 {
		t.addBlock(added.last)
	}
	*t.getEntry(t.tail) = tableEntry{hash: key.hash, first: uint32(added.first), last: uint32(added.last)}
	t.insertNumber(key, t.tail)
	t.tail++
}

func (t *activityTable) addBlock(startedAt model.Time) {
	added := entryBlock{startedAt: startedAt}
	if last := len(t.spareBlocks) - 1; last >= 0 {
		added.entries = t.spareBlocks[last].entries
		t.spareBlocks = slices.Delete(t.spareBlocks, last, last+1)
		clear(added.entries[:])
	} else {
		added.entries = new([blockEntryCount]tableEntry)
	}
	t.blocks = append(t.blocks, added)
}

func (t *activityTable) getEntry(number uint32) *tableEntry {
	return &t.blocks[(number-t.head)/blockEntryCount].entries[number%blockEntryCount]
}

// findStart returns the start of the period that an arrival would continue, as recordArrival does, or zero.
func (t *activityTable) findStart(key tableKey, arrival model.Time) model.Time {
	if entry := t.findEntry(key); entry != nil && uint32(arrival)-entry.last < t.gap {
		return t.decodeTime(entry.first)
	}
	return 0
}

// listPeriods returns the periods of key in ascending order.
func (t *activityTable) listPeriods(key tableKey) []period {
	if entry := t.findEntry(key); entry != nil {
		return append(slices.Clip(t.earlier[key]), t.decodePeriod(entry))
	}
	return nil
}

// releaseBefore allows the removal of the periods that ended before the given time, which is at least one
// gap before the next arrival. Their memory is freed when that time has advanced by about sweepPeriod at the latest,
// also without new arrivals.
func (t *activityTable) releaseBefore(before model.Time, sweepPeriod time.Duration) {
	isSweepDue := before.Truncate(sweepPeriod) > t.releasedBefore
	t.releasedBefore = max(t.releasedBefore, before)
	t.spareBlocks = slices.Delete(t.spareBlocks, 0, len(t.spareBlocks))
	for len(t.blocks) > 0 && t.isOldestBlockDue(sweepPeriod) {
		t.removeOldestBlock()
	}
	t.shrinkIndex()
	if isSweepDue {
		t.releaseEarlierPeriods()
	}
}

func (t *activityTable) isOldestBlockDue(sweepPeriod time.Duration) bool {
	oldest, survivorCount := t.blocks[0], 0
	if oldest.startedAt >= t.releasedBefore {
		return false
	}
	for index := range oldest.entries {
		survivorCount += t.countUnreleased(&oldest.entries[index])
	}
	return survivorCount <= blockEntryCount/survivorDivisor || oldest.startedAt.Add(sweepPeriod) < t.releasedBefore
}

// countUnreleased returns 1 or 0.
func (t *activityTable) countUnreleased(entry *tableEntry) int {
	return convertToInt(entry.hash != 0) & convertToInt(t.decodeTime(entry.last) >= t.releasedBefore)
}

// removeOldestBlock moves the block's unreleased entries to the end of the queue.
func (t *activityTable) removeOldestBlock() {
	type survivor struct {
		key tableKey
		period
	}
	oldest, survivors := t.blocks[0], make([]survivor, 0, blockEntryCount/survivorDivisor)
	for index := range oldest.entries {
		if entry := &oldest.entries[index]; t.countUnreleased(entry) > 0 {
			survivors = append(survivors, survivor{t.findKey(t.head + uint32(index)), t.decodePeriod(entry)})
		}
	}
	t.blocks[0], t.blocks, t.spareBlocks = entryBlock{}, t.blocks[1:], append(t.spareBlocks, oldest)
	t.head += blockEntryCount
	t.tail = max(t.tail, t.head)
	for _, moved := range survivors {
		// Clamping keeps the start of an endless period within the range of 32 bits.
		t.addEntry(moved.key, period{max(moved.first, t.releasedBefore.Add(-maxExactAge)), moved.last})
	}
}

// releaseEarlierPeriods builds a new map, because Go's never shrink.
func (t *activityTable) releaseEarlierPeriods() {
	earlier := t.earlier
	t.earlier, t.earlierCount = nil, 0
	for key, periods := range earlier {
		for _, candidate := range periods {
			if candidate.last >= t.releasedBefore {
				t.insertEarlierPeriod(key, len(t.earlier[key]), candidate)
			}
		}
	}
}

func (t *activityTable) decodeTime(stored uint32) model.Time {
	return t.now - model.Time(uint32(t.now)-stored)
}

func (t *activityTable) decodePeriod(entry *tableEntry) period {
	return period{first: t.decodeTime(entry.first), last: t.decodeTime(entry.last)}
}

func (t *activityTable) getMemorySize() int {
	return (len(t.blocks)+len(t.spareBlocks))*blockEntryCount*int(unsafe.Sizeof(tableEntry{})) +
		len(t.buckets)*int(unsafe.Sizeof(bucket{})) +
		len(t.earlier)*earlierKeySize + t.earlierCount*int(unsafe.Sizeof(period{}))
}

// convertToInt returns 1 for true and 0 for false. It compiles without a branch.
func convertToInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
