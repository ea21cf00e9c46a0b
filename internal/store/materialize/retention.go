package materialize

import (
	"context"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/store/registry"
)

const maxRetentionInterval = 10 * time.Second

// runRetention removes each sealed bucket once its end is older than the retention.
func (w *worker) runRetention(ctx context.Context) error {
	// Starting from the origin repeats the last expiry, which an earlier leader may not have finished.
	expiredBefore := w.settings.GetBucket(w.settings.Origin).From
	for {
		before := w.config.Metadata.GetTime().Add(-w.config.Metadata.GetState().Limits.Retention)
		err := w.shard.Read(func(snapshot *registry.Snapshot) {
			before = w.settings.GetBucket(min(before, snapshot.State.GetSealedTo())).From
		})
		if err == nil && before > expiredBefore {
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
