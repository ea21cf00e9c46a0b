package registry

import (
	"hash/maphash"

	"flowdedup/internal/platform/model"
)

var slotSeed = maphash.MakeSeed()

// flowCounts maps records to their counts. It has no pointer for each flow, because the garbage collector would
// follow up to a million of them in every cycle. The zero value is empty.
type flowCounts struct {
	// slots is a hash table with linear probing, at most half full. It has one more than each index of entries.
	slots   []int32
	entries []countsEntry
	bins    model.Histogram
}

// countsEntry has its durations in flowCounts.bins[from:to], and may extend them to limit.
type countsEntry struct {
	record                 RecordKey
	traceCount, errorCount uint64
	from, to, limit        int32
}

// findSlot returns the slot of record, or the empty one that it would take. slots must not be empty.
func (f *flowCounts) findSlot(record *RecordKey) *int32 {
	for position := maphash.Comparable(slotSeed, *record); ; position++ {
		if slot := &f.slots[position&uint64(len(f.slots)-1)]; *slot == 0 || f.entries[*slot-1].record == *record {
			return slot
		}
	}
}

// getCounts returns the counts of record, whose Durations are valid until the next call of addCounts.
func (f *flowCounts) getCounts(record RecordKey) (counts Counts, isFound bool) {
	if len(f.entries) > 0 {
		if slot := *f.findSlot(&record); slot != 0 {
			return f.getEntryCounts(&f.entries[slot-1]), true
		}
	}
	return Counts{}, false
}

func (f *flowCounts) getEntryCounts(entry *countsEntry) Counts {
	return Counts{TraceCount: entry.traceCount, ErrorCount: entry.errorCount, Durations: f.bins[entry.from:entry.to]}
}

// addCounts adds added to the counts of record, and reports whether record had no traces.
func (f *flowCounts) addCounts(record RecordKey, added *Counts) (isFirst bool) {
	if 2*len(f.entries) >= len(f.slots) {
		f.slots = make([]int32, max(4*len(f.slots), 16))
		for index := range f.entries {
			*f.findSlot(&f.entries[index].record) = int32(index + 1)
		}
	}
	slot := f.findSlot(&record)
	if *slot == 0 {
		f.entries = append(growByDoubling(f.entries, 1), countsEntry{record: record})
		*slot = int32(len(f.entries))
	}
	entry := &f.entries[*slot-1]
	if binCount := entry.to - entry.from; entry.to+int32(len(added.Durations)) > entry.limit {
		from := int32(len(f.bins))
		f.bins = growByDoubling(f.bins, 2*int(binCount)+len(added.Durations))
		f.bins = append(f.bins, f.bins[entry.from:entry.to]...)
		f.bins = append(f.bins, make(model.Histogram, int(binCount)+len(added.Durations))...)
		entry.from, entry.to, entry.limit = from, from+binCount, int32(len(f.bins))
	}
	durations := f.bins[entry.from:entry.to:entry.limit]
	durations.Merge(added.Durations)
	entry.to = entry.from + int32(copy(f.bins[entry.from:entry.limit], durations))
	isFirst = entry.traceCount == 0
	entry.traceCount += added.TraceCount
	entry.errorCount += added.ErrorCount
	return isFirst
}

// removeAll empties f. It keeps the memory unless most of that was unused.
func (f *flowCounts) removeAll() {
	if len(f.entries) <= cap(f.entries)/4 {
		*f = flowCounts{}
	}
	clear(f.slots)
	f.entries, f.bins = f.entries[:0], f.bins[:0]
}
