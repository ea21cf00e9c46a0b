package consensus

import (
	"math/bits"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"flowdedup/internal/platform/codec"
	"flowdedup/internal/platform/host"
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

// commitWrites commits the writes of all groups as one batch, with at most one fsync after those of the row files.
func (s *Service) commitWrites(writes []logWrite) {
	if s.lifetime.Err() != nil || s.store.getFailure() != nil {
		return
	}
	if s.store.database == nil && s.store.recordFailure(s.store.openDatabase()) != nil {
		return
	}
	capacity := getBatchCapacity(int(s.queuedCommandBytes.Swap(0)))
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
	batch.recordError(s.store.syncRowFiles(batch))
	if s.writes.recordProgress(); s.store.commitBatch(batch, options) != nil {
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

// syncRowFiles makes the files to which batch refers durable. It precedes the commit, which may reach the disk at once.
func (s *store) syncRowFiles(batch *Batch) error {
	var syncs errgroup.Group
	for _, files := range batch.unsyncedFiles {
		syncs.Go(files.syncOutput)
	}
	if batch.hasNewRowFile {
		syncs.Go(func() error { return host.SyncDirectory(s.disk, s.getPath(databaseName)) })
	}
	return syncs.Wait()
}

// writeRecord queues an atomic write of the group's current record and of the optional write.
func (g *Group) writeRecord(write func(*Batch), onDurable func()) {
	record := g.record
	record.FormatVersion = formatVersion
	endsQuarantine := g.quarantined != nil && (record.Truncated.Index > 0 || record.IsRemoved)
	if endsQuarantine {
		g.quarantined = nil
	}
	g.service.writes.pushItems(logWrite{onDurable: onDurable, write: func(batch *Batch) {
		if write != nil {
			write(batch)
		}
		if endsQuarantine {
			batch.Delete(makeGroupKey(quarantinedKeyTag, g.id))
		}
		batch.Set(makeGroupKey(recordKeyTag, g.id), codec.Encode(record))
	}})
}
