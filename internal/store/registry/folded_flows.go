package registry

import (
	"encoding/binary"
	"maps"

	"flowdedup/internal/platform/model"
)

// foldedBitCount gives 6% of false positives for a million flows in 16 shards.
const foldedBitCount = 1 << 20

type foldedBitmap [foldedBitCount / 8]byte

// foldedFlows is a superset of the records of open buckets that have a row in the counts table. It saves every replica
// a lookup for each new flow.
type foldedFlows struct {
	// newestUnknownBucket is the last bucket that may have had rows before the set was created.
	newestUnknownBucket model.Time
	bitmaps             map[model.Time]*foldedBitmap
}

func newFoldedFlows(newestUnknownBucket model.Time) foldedFlows {
	return foldedFlows{newestUnknownBucket, map[model.Time]*foldedBitmap{}}
}

func locateFoldedBit(record RecordKey) (index uint32, mask byte) {
	// The first bytes of a fingerprint select its shard.
	bit := binary.BigEndian.Uint32(record.Fingerprint[idSize-4:]) % foldedBitCount
	return bit / 8, 1 << (bit % 8)
}

func (f *foldedFlows) addRecord(record RecordKey) {
	if f.bitmaps[record.Bucket] == nil {
		f.bitmaps[record.Bucket] = new(foldedBitmap)
	}
	index, mask := locateFoldedBit(record)
	f.bitmaps[record.Bucket][index] |= mask
}

func (f *foldedFlows) mayContain(record RecordKey) bool {
	index, mask := locateFoldedBit(record)
	bitmap := f.bitmaps[record.Bucket]
	return record.Bucket <= f.newestUnknownBucket || bitmap != nil && bitmap[index]&mask != 0
}

// removeBuckets removes the buckets that start before end, which get no further claims.
func (f *foldedFlows) removeBuckets(end model.Time) {
	maps.DeleteFunc(f.bitmaps, func(bucket model.Time, _ *foldedBitmap) bool { return bucket < end })
}
