package materialize

import (
	"context"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	maxRetentionInterval = 10 * time.Second
	// exportFlushTimeout bounds the time for which the export delays the removal of expired buckets.
	exportFlushTimeout = 20 * time.Second
)

// runRetention removes each sealed bucket once the metadata's expiry horizon has passed it.
func (w *worker) runRetention(ctx context.Context) error {
	// Starting from the origin repeats the last expiry, which an earlier leader may not have finished.
	expiredBefore := w.settings.GetBucket(w.settings.Origin).From
	for {
		before := w.config.Metadata.GetState().GetExpiryHorizon()
		var shardID model.Shard
		err := w.shard.Read(func(snapshot *registry.Snapshot) {
			shardID = snapshot.State.Progress.Shard
			before = w.settings.GetBucket(min(before, snapshot.State.GetSealedTo())).From
		})
		if err == nil && before > expiredBefore {
			// Only a committed horizon is final, and hides its buckets from reads.
			if w.config.FlushExport != nil {
				w.flushExport(ctx, shardID, before)
			}
			expiredBefore, err = before, w.shard.ExpireBuckets(ctx, before)
		}
		if err == nil {
			err = host.Sleep(ctx, min(w.settings.Bucket, maxRetentionInterval))
		}
		if err != nil {
			return err
		}
	}
}

// flushExport stops the growth of the groups of the buckets before expiringBefore, and waits for their export. It
// returns after exportFlushTimeout at the latest. The export counts what it has not sent by then.
func (w *worker) flushExport(ctx context.Context, shard model.Shard, expiringBefore model.Time) {
	ctx, cancel := context.WithTimeout(ctx, exportFlushTimeout)
	defer cancel()
	w.closedBefore.Store(int64(expiringBefore))
	if w.linkCommitLock.Acquire(ctx, 1) != nil {
		return
	}
	w.linkCommitLock.Release(1)
	for w.config.FlushExport(ctx, shard, expiringBefore) != nil {
		if host.Sleep(ctx, restartDelay) != nil {
			return
		}
	}
}

func (w *worker) isClosed(record registry.RecordKey) bool {
	return record.Bucket < model.Time(w.closedBefore.Load())
}
