package registry

import "flowdedup/internal/platform/model"

// flowCounts maps records to their counts. It has no pointer for each flow, because the garbage collector would
// follow up to a million of them in every cycle. The zero value is empty.
type flowCounts struct {
	indexes map[RecordKey]int32
	entries []countsEntry
	bins    model.Histogram
}

// countsEntry has its durations in flowCounts.bins[from:to], and may extend them to limit.
type countsEntry struct {
	record                 RecordKey
	traceCount, errorCount uint64
	from, to, limit        int32
}

// getCounts returns the counts of record, whose Durations are valid until the next call of addCounts.
func (f *flowCounts) getCounts(record RecordKey) (counts Counts, isFound bool) {
	index, isFound := f.indexes[record]
	if isFound {
		counts = f.getEntryCounts(&f.entries[index])
	}
	return counts, isFound
}

func (f *flowCounts) getEntryCounts(entry *countsEntry) Counts {
	return Counts{TraceCount: entry.traceCount, ErrorCount: entry.errorCount, Durations: f.bins[entry.from:entry.to]}
}

// addCounts adds added to the counts of record, and reports whether record had no traces.
func (f *flowCounts) addCounts(record RecordKey, added *Counts) (isFirst bool) {
	index, isFound := f.indexes[record]
	if !isFound {
		if f.indexes == nil {
			f.indexes = map[RecordKey]int32{}
		}
		index, f.entries = int32(len(f.entries)), append(growByDoubling(f.entries, 1), countsEntry{record: record})
		f.indexes[record] = index
	}
	entry := &f.entries[index]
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
	clear(f.indexes)
	f.entries, f.bins = f.entries[:0], f.bins[:0]
}
