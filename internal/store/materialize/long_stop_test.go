package materialize_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry/registrytest"
)

func TestLongStopIsScannedInFewLookupsAndItsLinksAreFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stopBucketCount = 1000
		gap := model.TimeRange{From: origin + bucket + 1, To: origin + stopBucketCount*bucket + 1}
		// The first seconds of a gap can have spans.
		stored, early, late := newTrace(0, 0, 2), newTrace(1, 2*bucket, 0, 0), newTrace(2, gap.To-origin, 0, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{stored, early, late}))
		f.runUntil(bucket)
		f.EditState(func(current *state.State) { current.Expiry.Gaps = []model.TimeRange{gap} })
		report := &model.Report{Partitions: []model.Partition{0, 1}, Range: model.TimeRange{From: f.reported, To: gap.To - 1}}
		f.Time.Store(int64(report.Range.To + window))
		for shard := range model.Shard(registrytest.ShardCount) {
			_, err := f.Client.SubmitReport(t.Context(), shard, report)
			require.NoError(t, err)
		}
		f.reported = report.Range.To
		f.runUntil(f.reported - origin + bucket)
		require.Equal(t, listKeys(stored, early, late), f.readGroups()[stored.TraceKey].Members)
		f.pipeline.mutex.Lock()
		defer f.pipeline.mutex.Unlock()
		require.Less(t, f.pipeline.callCount, stopBucketCount/10)
	})
}
