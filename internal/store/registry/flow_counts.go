package registry

import (
	"hash/maphash"
	"maps"
	"math"
	"math/bits"
	"slices"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/platform/prefetch"
)

// The sizes are in bytes. They decide when the journal is folded, so they are part of the format.
const (
	// countsEntrySize is that of a countsEntry.
	countsEntrySize = 64
	binsPerBlock    = 8
	binBlockSize    = 2 * binsPerBlock
)

var slotSeed = maphash.MakeSeed()

// flowCounts maps records to their counts. It has no pointer for each flow, because the garbage collector would
// follow up to a million of them in every cycle. The zero value is empty.
type flowCounts struct {
	// slots is a hash table with linear probing, at most half full. A used slot has the hash of a record, in which one
	// more than the index of its entry replaces the bits below len(slots).
	slots   []uint32
	entries []countsEntry
	// blocks has the lowest 16 bits of the bins' counts, and carries has the rest where that is not zero.
	blocks  []binBlock
	carries map[carryKey]uint64
	// total covers all entries, and dirty those with isDirty.
	total, dirty countsUsage
}

type binBlock [binsPerBlock]uint16

type carryKey struct {
	record RecordKey
	bin    model.BinIndex
}

// countsUsage describes a set of entries. It depends only on their counts, and not on the order of additions.
type countsUsage struct{ flowCount, size int }

// countsEntry has every bin from its shortest to its longest duration, so an addition needs no search.
type countsEntry struct {
	record                                 RecordKey
	traceCount, errorCount, rootErrorCount uint64
	// The blockCount blocks from flowCounts.blocks[offset] on start with the bin firstBlock * binsPerBlock.
	offset                 int32
	firstBlock, blockCount uint16
	// checkedInterval is the state of addExternalParent: zero, everyInterval, or one more than the offset of an interval
	// in the bucket. It depends only on the journal, so all replicas agree on it.
	checkedInterval uint32
	// isDirty is true if the journal has a claim of the record, and isLoaded if the entry began with folded counts.
	isDirty, isLoaded, hasCarries bool
}

func (e *countsEntry) getSize() int { return countsEntrySize + int(e.blockCount)*binBlockSize }

// addExternalParent reports whether a claim with an external parent is the first such one of its interval for a record
// whose representative may be a fragment.
func (e *countsEntry) addExternalParent(intervalStart model.Time, isWinner bool) bool {
	const everyInterval = math.MaxUint32
	interval := uint32(intervalStart-e.record.Bucket) + 1
	if isWinner {
		e.checkedInterval = everyInterval
	}
	if e.checkedInterval == everyInterval || e.checkedInterval == interval {
		return false
	}
	e.checkedInterval = interval
	return true
}

func hashRecord(record *RecordKey) uint32 {
	return uint32(maphash.Comparable(slotSeed, record.Fingerprint)) + uint32(record.Bucket)
}

// findSlot returns the index of the entry of record, or -1 and the free slot for it. slots must not be empty.
func (f *flowCounts) findSlot(record *RecordKey, hash uint32) (slot *uint32, index int32) {
	mask := uint32(len(f.slots) - 1)
	for position := hash; ; position++ {
		slot = &f.slots[position&mask]
		index = int32(*slot&mask) - 1
		if index < 0 || *slot^hash <= mask && f.entries[index].record == *record {
			return slot, index
		}
	}
}

// findEntry returns the entry of record, or nil.
func (f *flowCounts) findEntry(record RecordKey) *countsEntry {
	if len(f.entries) == 0 {
		return nil
	}
	_, index := f.findSlot(&record, hashRecord(&record))
	if index < 0 {
		return nil
	}
	return &f.entries[index]
}

// reserveSlots makes room in slots for count more entries.
func (f *flowCounts) reserveSlots(count int) {
	if 2*(len(f.entries)+count) <= len(f.slots) {
		return
	}
	f.slots = make([]uint32, 2<<bits.Len(uint(len(f.entries)+count)))
	mask := uint32(len(f.slots) - 1)
	for index := range f.entries {
		record := &f.entries[index].record
		hash := hashRecord(record)
		slot, _ := f.findSlot(record, hash)
		*slot = hash&^mask | uint32(index+1)
	}
}

// findOrAddEntry returns the index of the entry of record. It follows reserveSlots.
func (f *flowCounts) findOrAddEntry(record *RecordKey, hash uint32) int32 {
	slot, index := f.findSlot(record, hash)
	if index >= 0 {
		return index
	}
	f.entries = append(f.entries, countsEntry{record: *record})
	f.total.flowCount++
	f.total.size += countsEntrySize
	*slot = hash&^uint32(len(f.slots)-1) | uint32(len(f.entries))
	return int32(len(f.entries) - 1)
}

// findOrAddEntries sets the entryIndex of each of claims. A claim reads a slot, an entry and a bin, each at an address
// that the previous one gives. So each loop prefetches for the next one, and the claims' cache misses overlap.
func (f *flowCounts) findOrAddEntries(claims []storedClaim) {
	f.reserveSlots(len(claims))
	mask := uint32(len(f.slots) - 1)
	for index := range claims {
		claim := &claims[index]
		claim.hash = hashRecord(&claim.Record)
		prefetch.LoadValue(&f.slots[claim.hash&mask])
	}
	for index := range claims {
		hash := claims[index].hash
		position := hash
		for f.slots[position&mask] != 0 && f.slots[position&mask]^hash > mask {
			position++
		}
		if slot := f.slots[position&mask]; slot != 0 {
			prefetch.LoadValue(&f.entries[slot&mask-1])
		}
	}
	for index := range claims {
		claim := &claims[index]
		claim.entryIndex = f.findOrAddEntry(&claim.Record, claim.hash)
		entry := &f.entries[claim.entryIndex]
		if durations := claim.counts.Durations; len(durations) > 0 {
			if block := uint16(durations[0].Index/binsPerBlock) - entry.firstBlock; block < entry.blockCount {
				prefetch.LoadValue(&f.blocks[entry.offset+int32(block)])
			}
		}
	}
}

// addCounts adds added to entry, and makes that dirty.
func (f *flowCounts) addCounts(entry *countsEntry, added *Counts) {
	if !entry.isDirty {
		entry.isDirty = true
		f.dirty.flowCount++
		f.dirty.size += entry.getSize()
	}
	entry.traceCount += added.TraceCount
	entry.errorCount += added.ErrorCount
	entry.rootErrorCount += added.RootErrorCount
	for index, bin := range added.Durations {
		block := uint16(bin.Index / binsPerBlock)
		if block-entry.firstBlock >= entry.blockCount {
			f.extendBins(entry, added.Durations[index:])
		}
		count := &f.blocks[entry.offset+int32(block-entry.firstBlock)][bin.Index%binsPerBlock]
		sum := uint64(*count) + bin.Count
		*count = uint16(sum)
		if sum > math.MaxUint16 {
			f.addCarry(entry, bin.Index, sum&^math.MaxUint16)
		}
	}
}

func (f *flowCounts) addCarry(entry *countsEntry, bin model.BinIndex, carry uint64) {
	if f.carries == nil {
		f.carries = map[carryKey]uint64{}
	}
	f.carries[carryKey{entry.record, bin}] += carry
	entry.hasCarries = true
}

// extendBins moves the bins of entry, which is dirty, to a range of blocks that also has the bins of added.
func (f *flowCounts) extendBins(entry *countsEntry, added model.Histogram) {
	first, end := entry.firstBlock, entry.firstBlock+entry.blockCount
	if entry.blockCount == 0 {
		first = math.MaxUint16
	}
	for _, bin := range added {
		block := uint16(bin.Index / binsPerBlock)
		first, end = min(first, block), max(end, block+1)
	}
	count := int(end - first)
	if len(f.blocks)+count > cap(f.blocks) {
		f.compactBlocks(count)
	}
	offset := len(f.blocks)
	f.blocks = f.blocks[:offset+count]
	if entry.blockCount > 0 {
		copy(f.blocks[offset+int(entry.firstBlock-first):], f.getBlocks(entry))
	}
	growth := (count - int(entry.blockCount)) * binBlockSize
	f.total.size += growth
	f.dirty.size += growth
	entry.offset, entry.firstBlock, entry.blockCount = int32(offset), first, uint16(count)
}

func (f *flowCounts) getBlocks(entry *countsEntry) []binBlock {
	return f.blocks[entry.offset:][:entry.blockCount]
}

// compactBlocks copies the blocks that are in use to a new array. That has room for count more, and for a part of the
// table's size, over which the cost of the copy is amortized.
func (f *flowCounts) compactBlocks(count int) {
	usedCount := (f.total.size - f.total.flowCount*countsEntrySize) / binBlockSize
	blocks := make([]binBlock, 0, usedCount+count+f.total.size/binBlockSize/3)
	for index := range f.entries {
		entry, offset := &f.entries[index], len(blocks)
		blocks = append(blocks, f.getBlocks(entry)...)
		entry.offset = int32(offset)
	}
	f.blocks = blocks
}

// readCounts copies entry to counts, and reuses the array of counts.Durations.
func (f *flowCounts) readCounts(entry *countsEntry, counts *Counts) {
	counts.TraceCount, counts.ErrorCount, counts.RootErrorCount = entry.traceCount, entry.errorCount, entry.rootErrorCount
	durations, bin := counts.Durations[:0], model.BinIndex(entry.firstBlock*binsPerBlock)
	blocks := f.getBlocks(entry)
	for index := range blocks {
		for _, lowBits := range &blocks[index] {
			count := uint64(lowBits)
			if entry.hasCarries {
				count += f.carries[carryKey{entry.record, bin}]
			}
			if count > 0 {
				durations = append(durations, model.HistogramBin{Index: bin, Count: count})
			}
			bin++
		}
	}
	counts.Durations = durations
}

// markClean gives every entry the state that it would have if it were loaded from the counts table.
func (f *flowCounts) markClean() {
	for index := range f.entries {
		f.entries[index].isDirty, f.entries[index].checkedInterval = false, 0
	}
	f.dirty = countsUsage{}
}

// retainEntries follows markClean. It removes the entries for which isRetained returns false, and frees their memory.
// isRetained also gets the usage of the entries that it has accepted.
func (f *flowCounts) retainEntries(isRetained func(*countsEntry, countsUsage) bool) {
	var usage countsUsage
	for index := range f.entries {
		if entry := &f.entries[index]; isRetained(entry, usage) {
			f.entries[usage.flowCount] = *entry
			usage.flowCount++
			usage.size += entry.getSize()
		}
	}
	if usage == f.total {
		return
	}
	f.total, f.entries, f.slots = usage, slices.Clone(f.entries[:usage.flowCount]), nil
	f.reserveSlots(0)
	f.compactBlocks(0)
	maps.DeleteFunc(f.carries, func(bin carryKey, _ uint64) bool { return f.findEntry(bin.record) == nil })
}
