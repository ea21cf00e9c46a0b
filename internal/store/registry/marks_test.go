package registry_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

const (
	earlierBucketCount = 100
	lastEarlierBucket  = origin + earlierBucketCount*bucket
)

// storeEarlierRecords stores a record of flow 0 with NoMark in each bucket from the origin to lastEarlierBucket.
func (f *fixture) storeEarlierRecords(editRecord func(*registry.Representative)) {
	f.EditState(func(state *state.State) { state.Version5From = lastEarlierBucket + bucket })
	for start := origin; start <= lastEarlierBucket; start += bucket {
		f.Time.Store(int64(start))
		f.submitReport(makeReport(start, 1, 0, 1))
		ids, claims := f.listTasks(registry.CompleteClaims)
		writer := f.getLeader().NewWriter(start, ids...)
		record := registry.Representative{
			Record: claims[0].Record, Shape: []byte("shape"),
			Trace: registry.StoredTrace{TraceKey: claims[0].Trace, Location: writer.PutTrace(nil, []byte("trace"))},
		}
		editRecord(&record)
		writer.PutRepresentative(record)
		require.NoError(f.t, writer.CommitVersion3(f.t.Context(), registry.Outcome{Finished: ids}))
		f.submitEmptyReport(start + bucket)
	}
}

// requireFirstWhole also requires that the search reads far fewer headers than flow 0 has.
func (f *fixture) requireFirstWhole(expected model.Time) {
	var actual model.Time
	var rowCount int
	require.NoError(f.t, f.getLeader().Read(func(snapshot *registry.Snapshot) {
		actual, rowCount = snapshot.FindFirstWhole(makeID(0), f.GetState())
	}))
	require.Equal(f.t, expected, actual)
	require.Less(f.t, rowCount, earlierBucketCount/4)
}

func TestUpgradeReadsNoHeaderOfABucketThatALimitHasMarked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.storeEarlierRecords(func(record *registry.Representative) { record.IsComplete = true })
		for refusalEnd, expected := range map[model.Time]model.Time{
			lastEarlierBucket.Add(-f.GetState().Settings.Window): lastEarlierBucket,
			lastEarlierBucket + bucket:                           registry.NoWholeRecord,
		} {
			f.EditState(func(current *state.State) { current.Refusals = state.RefusalHistory{{From: origin, To: refusalEnd}} })
			f.requireFirstWhole(expected)
		}
	})
}

func TestFragmentsBeforeAnUpgradeDoNotAnnounceTheirFlow(t *testing.T) {
	for _, expected := range []model.Time{registry.NoWholeRecord, lastEarlierBucket - bucket, lastEarlierBucket} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t)
			f.storeEarlierRecords(func(record *registry.Representative) {
				record.HasExternalParent = record.Record.Bucket >= expected
			})
			// At format version 4, no record after a fragment is new.
			f.EditState(func(state *state.State) { state.Version4From = lastEarlierBucket - bucket })
			f.requireFirstWhole(registry.NoWholeRecord)
			f.EditState(func(state *state.State) { state.Version5From = state.Version4From })
			f.requireFirstWhole(expected)
		})
	}
}
