package consensus

import (
	"math/bits"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"flowdedup/internal/platform/codec"
)

// logWrite is an item of the node's ordered queue of writes. Either function may be nil.
type logWrite struct {
	write func(*Batch)
	// onDurable runs on the event loop once this and all earlier writes that have one are synced.
	onDurable func()
}

// getBatchCapacity returns the capacity for a batch with dataSize bytes of entries or commands, which leaves room for
// key prefixes. A batch that grows copies its content. With a power of two, Pebble can reuse most batches.
func getBatchCapacity(dataSize int) int { return 1 << bits.Len(uint(dataSize+dataSize/4+4<<10)) }

// commitWrites commits the writes of all groups as one batch, with at most one fsync.
func (s *Service) commitWrites(writes []logWrite) {
	if s.lifetime.Err() != nil || s.store.getFailure() != nil {
		return
	}
	if s.store.database == nil && s.store.recordFailure(s.store.openDatabase()) != nil {
		return
	}
	capacity := getBatchCapacity(int(s.queuedEntryBytes.Swap(0)))
	batch := &Batch{writes: s.store.database.NewBatchWithSize(capacity, pebble.WithMaxRetainedSizeBytes(4*maxAppendSize))}
	options := pebble.NoSync
	for _, item := range writes {
		if item.write != nil {
			item.write(batch)
			if item.onDurable != nil {
				options = pebble.Sync
			}
		}
	}
	start := time.Now()
	if s.store.commitBatch(batch, options) != nil {
		return
	}
	if options.Sync {
		s.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	}
	s.postEvent(func() {
		for _, item := range writes {
			if item.onDurable != nil {
				item.onDurable()
			}
		}
	})
	s.store.refreshUsage()
}

// writeRecord queues an atomic write of the group's current record and of the optional write.
func (g *Group) writeRecord(write func(*Batch), onDurable func()) {
	record := g.record
	record.FormatVersion = formatVersion
	g.service.writes.pushItems(logWrite{onDurable: onDurable, write: func(batch *Batch) {
		if write != nil {
			write(batch)
		}
		batch.Set(makeGroupKey(recordKeyTag, g.id), codec.Encode(record))
	}})
}
