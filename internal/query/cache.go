package query

import (
	"sync"

	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// maxCacheSize holds about 80,000 records.
const maxCacheSize = 64 << 20

// recordCache holds one record of a sealed bucket per flow. The shape and the counts of such a record
// are final, but its group may have grown. It is safe for concurrent use.
type recordCache struct {
	mutex         sync.RWMutex
	records       map[model.Fingerprint]*registry.Record
	size, maxSize int
}

func estimateRecordSize(record *registry.Record) int {
	const fixedSize, binSize = 512, 16
	return fixedSize + len(record.Shape) + binSize*len(record.Counts.Durations)
}

// getRecords returns the cached record of each of keys, or nil. detail is at most HeaderOnly.
func (c *recordCache) getRecords(keys []registry.RecordKey, detail registry.Detail) []*registry.Record {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	records := make([]*registry.Record, len(keys))
	for index, key := range keys {
		// A TraceCount of zero means that the record was read without counts.
		record := c.records[key.Fingerprint]
		if record != nil && record.Key == key && (detail == registry.WithoutCounts || record.Counts.TraceCount > 0) {
			records[index] = record
		}
	}
	return records
}

// addRecords adds the records whose buckets start before sealedEnd, and evicts arbitrary others if necessary.
func (c *recordCache) addRecords(records []*registry.Record, sealedEnd model.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.records == nil {
		c.records = map[model.Fingerprint]*registry.Record{}
	}
	for _, record := range records {
		if record.Key.Bucket < sealedEnd {
			c.removeRecord(record.Key.Fingerprint)
			c.records[record.Key.Fingerprint] = record
			c.size += estimateRecordSize(record)
		}
	}
	for fingerprint := range c.records {
		if c.size <= c.maxSize {
			break
		}
		c.removeRecord(fingerprint)
	}
}

func (c *recordCache) removeRecord(fingerprint model.Fingerprint) {
	if record := c.records[fingerprint]; record != nil {
		c.size -= estimateRecordSize(record)
		delete(c.records, fingerprint)
	}
}
