package materialize_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// A node that is cut off from the metadata leader keeps its state while its clock runs on.
func TestShardExpiresOnlyWhatTheMetadataHasCommitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stored := newTrace(0, 0, 2)
		f := startFixture(t, 1, newPipeline(1, []*trace{stored}))
		f.runUntil(4 * bucket)
		f.EditState(func(state *state.State) { state.Time = f.GetTime() })
		retention, end := f.GetState().Limits.Retention, stored.Start+bucket
		f.Time.Add(2 * retention.Milliseconds())
		time.Sleep(2 * time.Minute)
		require.Len(t, f.readGroups(), 1)

		f.EditState(func(state *state.State) { state.Expiry.Horizon = end })
		f.WaitUntil("the bucket expires", func() bool { return f.GetSummary(0).ExpiredBefore == end })
	})
}

func TestExpiringGroupStopsGrowingAndIsKeptForTheExportUntilATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := newTrace(0, 0, 2)
		p := newPipeline(1, []*trace{target, newTrace(1, 2*bucket, 0, 0), newTrace(2, 4*bucket, 0, 0)})
		var flushedBefore atomic.Int64
		exported := make(chan struct{})
		p.flushExport = func(ctx context.Context, shard model.Shard, expiringBefore model.Time) error {
			if shard == 0 {
				flushedBefore.Store(int64(expiringBefore))
			}
			if expiringBefore == origin+bucket {
				<-exported
				return nil
			}
			<-ctx.Done()
			return ctx.Err()
		}
		f := startFixture(t, 1, p)
		f.runUntil(4 * bucket)
		require.Equal(t, 2, f.readGroups()[target.TraceKey].MemberCount)
		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + bucket })
		f.WaitUntil("the flush starts", func() bool { return model.Time(flushedBefore.Load()) == origin+bucket })
		f.runUntil(12 * bucket) // The link to an old window waits for as long as its age.
		memberCount := f.readGroups()[target.TraceKey].MemberCount
		close(exported)
		require.Equal(t, 2, memberCount)
		f.WaitUntil("the bucket expires", func() bool { return f.GetSummary(0).ExpiredBefore == origin+bucket })

		f.EditState(func(state *state.State) { state.Expiry.Horizon = origin + 3*bucket })
		time.Sleep(31 * time.Second)
		require.Equal(t, origin+3*bucket, f.GetSummary(0).ExpiredBefore)
	})
}
