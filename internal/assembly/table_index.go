package assembly

import (
	"math"
	"math/bits"
	"unsafe"

	"flowdedup/internal/platform/bufferpool"
	"flowdedup/internal/platform/prefetch"
)

const (
	bucketSlotCount = 12
	// The index is rebuilt with rebuiltLoadPercent when its load leaves [minLoadPercent, maxLoadPercent].
	minLoadPercent     = 40
	rebuiltLoadPercent = 58
	maxLoadPercent     = 78
	// maxEntryNumber is the number at which a rebuild renumbers the entries.
	maxEntryNumber = math.MaxUint32 - blockEntryCount
	// From minHugeIndexSize bytes on, the index is rounded to huge pages.
	minHugeIndexSize = 2 * bufferpool.HugePageSize
)

// bucket is one cache line of an activityTable's index. Its slots hold the tags and the numbers of entries, the newest
// first. A number below activityTable.head is an empty slot, so a release does not touch the index.
type bucket struct {
	// lowTags and highTags have a byte for each slot, from the least significant on.
	lowTags  uint64
	highTags uint32
	// overflowNumber is that of the newest entry that has found the bucket full, and is in a later one.
	overflowNumber uint32
	numbers        [bucketSlotCount]uint32
}

// matchTags returns a bit for each slot that has tag. getSlot tells the slot of the lowest.
func (b *bucket) matchTags(tag uint8) uint64 {
	const ones, lowBits = 0x0101010101010101, 0x7f7f7f7f7f7f7f7f
	low, high := b.lowTags^uint64(tag)*ones, (uint64(b.highTags)^uint64(tag)*ones)|math.MaxUint32<<32
	return ^(low&lowBits+lowBits|low|lowBits)>>7 | ^(high&lowBits+lowBits|high|lowBits)>>6
}

func getSlot(matches uint64) int {
	bit := bits.TrailingZeros64(matches)
	return bit>>3 + bit&1<<3
}

func (b *bucket) getTag(slot int) uint8 {
	if slot < 8 {
		return uint8(b.lowTags >> (8 * slot))
	}
	return uint8(b.highTags >> (8 * (slot - 8)))
}

func (t *activityTable) getHome(hash uint64) int {
	return int(hash >> 32 * uint64(len(t.buckets)) >> 32)
}

func (t *activityTable) getNextBucket(index int) int {
	if index+1 == len(t.buckets) {
		return 0
	}
	return index + 1
}

// prefetchBuckets starts to load the two buckets in which most searches for key end.
func (t *activityTable) prefetchBuckets(key tableKey) {
	prefetch.LoadBytes(t.buckets[t.getHome(key.hash):], 2*int(unsafe.Sizeof(bucket{})))
}

// findEntry returns nil if key has no entry.
func (t *activityTable) findEntry(key tableKey) *tableEntry {
	index := t.getHome(key.hash)
	for range t.buckets {
		current := &t.buckets[index]
		for matches := current.matchTags(key.tag); matches != 0; matches &= matches - 1 {
			if number := current.numbers[getSlot(matches)]; number >= t.head && t.getEntry(number).hash == key.hash {
				return t.getEntry(number)
			}
		}
		if current.overflowNumber < t.head {
			break
		}
		index = t.getNextBucket(index)
	}
	return nil
}

// findKey returns the key of the entry with number.
func (t *activityTable) findKey(number uint32) tableKey {
	hash := t.getEntry(number).hash
	for index := t.getHome(hash); ; index = t.getNextBucket(index) {
		for slot, candidate := range t.buckets[index].numbers {
			if candidate == number {
				return tableKey{hash: hash, tag: t.buckets[index].getTag(slot)}
			}
		}
	}
}

// insertNumber requires that number is above all others, and that the index is not full.
func (t *activityTable) insertNumber(key tableKey, number uint32) {
	index := t.getHome(key.hash)
	for ; t.buckets[index].numbers[bucketSlotCount-1] >= t.head; index = t.getNextBucket(index) {
		t.buckets[index].overflowNumber = number
	}
	target := &t.buckets[index]
	target.highTags = target.highTags<<8 | uint32(target.lowTags>>56)
	target.lowTags = target.lowTags<<8 | uint64(key.tag)
	older := [bucketSlotCount - 1]uint32(target.numbers[:])
	*(*[bucketSlotCount - 1]uint32)(target.numbers[1:]), target.numbers[0] = older, number
}

func (t *activityTable) isIndexFull() bool {
	return int(t.tail-t.head)*100 >= len(t.buckets)*bucketSlotCount*maxLoadPercent || t.tail >= maxEntryNumber
}

// reserveEntries makes room in the index for entryCount entries.
func (t *activityTable) reserveEntries(entryCount int) {
	if getBucketCount(entryCount) > len(t.buckets) {
		t.rebuildIndex(entryCount)
	}
}

func (t *activityTable) shrinkIndex() {
	if count := int(t.tail - t.head); getBucketCount(count)*rebuiltLoadPercent < len(t.buckets)*minLoadPercent {
		t.rebuildIndex(count)
	}
}

// getBucketCount returns the size of a new index for entryCount entries.
func getBucketCount(entryCount int) int {
	const bucketSize = int(unsafe.Sizeof(bucket{}))
	count := (entryCount + blockEntryCount) * 100 / (bucketSlotCount * rebuiltLoadPercent)
	if count*bucketSize >= minHugeIndexSize {
		const pageBucketCount = bufferpool.HugePageSize / bucketSize
		return (count + pageBucketCount/2) / pageBucketCount * pageBucketCount
	}
	return count
}

// rebuildIndex sizes the index for entryCount entries, which is at least their number, and renumbers them.
func (t *activityTable) rebuildIndex(entryCount int) {
	count := t.tail - t.head
	// The last element takes the tags of empty slots, because a branch would be unpredictable.
	tags := bufferpool.Get(int(count) + 1)
	defer bufferpool.Put(tags)
	for index := range t.buckets {
		for slot, number := range &t.buckets[index].numbers {
			tags[min(number-t.head, count)] = t.buckets[index].getTag(slot)
		}
	}
	t.buckets = bufferpool.AllocateTable[bucket](getBucketCount(entryCount))
	t.head, t.tail = blockEntryCount, blockEntryCount+count
	for offset := range count {
		t.prefetchBuckets(tableKey{hash: t.getEntry(t.head + min(offset+2*prefetch.Distance, count-1)).hash})
		t.insertNumber(tableKey{hash: t.getEntry(t.head + offset).hash, tag: tags[offset]}, t.head+offset)
	}
}
