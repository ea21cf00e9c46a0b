package materialize

import (
	"context"
	"time"

	"flowdedup/internal/platform/host"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const maxRetentionInterval = 10 * time.Second

// runRetention removes each sealed bucket once the metadata's expiry horizon has passed it.
func (w *worker) runRetention(ctx context.Context) error {
	// Starting from the origin repeats the last expiry, which an earlier leader may not have finished.
	expiredBefore := w.settings.GetBucket(w.settings.Origin).From
	for startTime := time.Now(); ; {
		state := w.config.Metadata.GetState()
		before := state.GetExpiryHorizon()
		if !state.AllowsFormat(model.FormatVersion5) {
			before = getVersion4Horizon(state, time.Since(startTime))
		}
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
