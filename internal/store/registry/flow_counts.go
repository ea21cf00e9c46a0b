package registry

import (
	"hash/maphash"
	"math"
	"slices"

	"flowdedup/internal/platform/model"
)

// A packed bin has its count in the lowest binCountBits, and its index above them.
const binCountBits = 48

var slotSeed = maphash.MakeSeed()

// flowCounts maps records to their counts. It has no pointer for each flow, because the garbage collector would
// follow up to a million of them in every cycle. The zero value is empty.
type flowCounts struct {
	// slots is a hash table with linear probing, at most half full. A used slot has the hash of a record, in which one
	// more than the index of its entry replaces the bits below len(slots).
	slots   []uint32
	entries []countsEntry
	bins    []uint64
}

// countsEntry has its durations in flowCounts.bins[from:to], and may extend them to limit.
type countsEntry struct {
	record                 RecordKey
	traceCount, errorCount uint64
	from, to, limit        int32
	// checkedInterval is the state of addExternalParent: zero, everyInterval, or one more than the offset of an interval
	// in the bucket. It depends only on the journal, so all replicas agree on it.
	checkedInterval uint32
}

// findEntry returns the entry of record. If there is none, it returns nil, and uses a slot for the entry at newIndex
// unless that is negative.
func (f *flowCounts) findEntry(record RecordKey, newIndex int) *countsEntry {
	hash, mask := uint32(maphash.Comparable(slotSeed, record)), uint32(len(f.slots)-1)
	for position := hash; len(f.slots) > 0; position++ {
		slot := &f.slots[position&mask]
		if *slot == 0 {
			if newIndex >= 0 {
				*slot = hash&^mask | uint32(newIndex+1)
			}
			break
		}
		if entry := &f.entries[*slot&mask-1]; *slot^hash <= mask && entry.record == record {
			return entry
		}
	}
	return nil
}

// readCounts copies entry to counts, and reuses the array of counts.Durations.
func (f *flowCounts) readCounts(entry *countsEntry, counts *Counts) {
	counts.TraceCount, counts.ErrorCount = entry.traceCount, entry.errorCount
	counts.Durations = slices.Grow(counts.Durations[:0], int(entry.to-entry.from))
	for _, bin := range f.bins[entry.from:entry.to] {
		counts.Durations = append(counts.Durations,
			model.HistogramBin{Index: model.BinIndex(bin >> binCountBits), Count: bin % (1 << binCountBits)})
	}
}

// addCounts adds added to the counts of record, and reports whether record had no traces.
func (f *flowCounts) addCounts(record RecordKey, added *Counts) (isFirst bool) {
	if 2*len(f.entries) >= len(f.slots) {
		f.slots = make([]uint32, max(2*len(f.slots), 16))
		for index := range f.entries {
			f.findEntry(f.entries[index].record, index)
		}
	}
	entry := f.findEntry(record, len(f.entries))
	if entry == nil {
		f.entries = append(growByDoubling(f.entries, 1), countsEntry{record: record})
		entry = &f.entries[len(f.entries)-1]
	}
	f.addDurations(entry, added.Durations)
	isFirst = entry.traceCount == 0
	entry.traceCount += added.TraceCount
	entry.errorCount += added.ErrorCount
	return isFirst
}

// addExternalParent follows addCounts for a claim with an external parent. It reports whether the claim is the first
// such one of its interval for a record whose representative may be a fragment.
func (f *flowCounts) addExternalParent(record RecordKey, intervalStart model.Time, isWinner bool) bool {
	const everyInterval = math.MaxUint32
	entry, interval := f.findEntry(record, -1), uint32(intervalStart-record.Bucket)+1
	if isWinner {
		entry.checkedInterval = everyInterval
	}
	if entry.checkedInterval == everyInterval || entry.checkedInterval == interval {
		return false
	}
	entry.checkedInterval = interval
	return true
}

func (f *flowCounts) addDurations(entry *countsEntry, added model.Histogram) {
	bins, position := f.bins[entry.from:entry.to:entry.limit], 0
	for index, bin := range added {
		emptyBin := uint64(bin.Index) << binCountBits
		for position < len(bins) && bins[position] < emptyBin {
			position++
		}
		if position == len(bins) || bins[position]>>binCountBits != uint64(bin.Index) {
			if len(bins) == cap(bins) {
				from, capacity := len(f.bins), len(bins)+len(bins)/2+len(added)-index
				f.bins = growByDoubling(f.bins, capacity)[:from+capacity]
				entry.from, entry.limit = int32(from), int32(from+capacity)
				bins = append(f.bins[from:from:entry.limit], bins...)
			}
			bins = slices.Insert(bins, position, emptyBin)
		}
		bins[position] += bin.Count
	}
	entry.to = entry.from + int32(len(bins))
}

// selectRepeated returns a copy of the records with several traces in the buckets from firstBucket on.
func (f *flowCounts) selectRepeated(firstBucket model.Time) (repeated flowCounts) {
	var counts Counts
	for index := range f.entries {
		if entry := &f.entries[index]; entry.traceCount > 1 && entry.record.Bucket >= firstBucket {
			f.readCounts(entry, &counts)
			repeated.addCounts(entry.record, &counts)
		}
	}
	return repeated
}

// removeAll empties f. It keeps the memory unless most of that was unused.
func (f *flowCounts) removeAll() {
	if len(f.entries) <= cap(f.entries)/4 {
		*f = flowCounts{}
	}
	clear(f.slots)
	f.entries, f.bins = f.entries[:0], f.bins[:0]
}
