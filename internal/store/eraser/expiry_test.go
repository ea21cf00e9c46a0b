package eraser_test

import (
	"maps"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/otlp/otlptest"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

// packedTrace is a trace of user in a form of putTrace. It belongs to the first or the second of two buckets.
type packedTrace struct{ user, form, bucketIndex int }

// storeSharedPack stores traces in one pack in the given order, and seals their buckets.
func (f *fixture) storeSharedPack(traces ...packedTrace) (firstBucketEnd model.Time) {
	ctx, start := f.t.Context(), f.next
	keys := make([]model.TraceKey, len(traces))
	for bucketIndex := range 2 {
		starts := model.TimeRange{From: f.next, To: f.next + bucket}
		report := &model.Report{Partitions: []model.Partition{0, 1}, Range: starts}
		for index, trace := range traces {
			if trace.bucketIndex == bucketIndex {
				key := model.TraceKey{Start: f.next, ID: otlptest.NewTraceID(uint64(len(f.traces) + 1))}
				keys[index], f.traces[key] = key, &storedTrace{user: trace.user}
				claim := model.Claim{Fingerprint: model.Fingerprint(key.ID), Trace: key, TraceCount: 1}
				report.Claims = append(report.Claims, claim)
			}
		}
		f.next += bucket
		f.Time.Store(int64(f.next))
		_, err := f.Client.SubmitReport(ctx, 0, report)
		require.NoError(f.t, err)
	}
	tasks, claims := f.listTasks(registry.IncompleteClaims)
	records := map[model.TraceKey]registry.RecordKey{}
	for _, claim := range claims {
		records[claim.Trace] = claim.Record
	}
	writer := f.getLeader().NewWriter(f.next, tasks...)
	for index, key := range keys {
		location := f.putTrace(writer, key.ID, f.traces[key], traces[index].form)
		writer.PutRepresentative(registry.Representative{
			Record: records[key], Trace: registry.StoredTrace{TraceKey: key, Location: location}, Shape: []byte("shape"),
		})
	}
	require.NoError(f.t, writer.Commit(ctx, registry.Outcome{Finished: tasks}))
	f.advanceCursor()
	return start + bucket
}

func (f *fixture) forgetTraces(expiredBefore model.Time) {
	maps.DeleteFunc(f.traces, func(key model.TraceKey, _ *storedTrace) bool { return key.Start < expiredBefore })
}

func (f *fixture) expireBuckets(before model.Time) {
	require.NoError(f.t, f.getLeader().ExpireBuckets(f.t.Context(), before))
	require.Equal(f.t, before, f.GetSummary(0).ExpiredBefore)
	f.forgetTraces(before)
}

// requireErasure erases user by a filter, and requires that no file has the user once the replicas report that.
func (f *fixture) requireErasure(user int) {
	require.Positive(f.t, f.countFiles(user))
	f.addErasure(user, true)
	f.advanceCursor()
	f.WaitUntil("every replica is purged", f.isPurged)
	require.Zero(f.t, f.countFiles(user))
}

func TestExpiredTraceAfterOneWithASharedResourceIsErased(t *testing.T) {
	t.Parallel()
	for _, followerCount := range []int{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, 0)
			retained := packedTrace{user: 1, form: 1, bucketIndex: 1}
			f.expireBuckets(f.storeSharedPack([]packedTrace{retained, retained, {user: 0}, retained}[:3+followerCount]...))
			f.requireErasure(0)
			f.requireTraces()
		})
	}
}

func TestReplacementWhoseTracesHaveAllExpiredIsErased(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 0)
		firstBucketEnd := f.storeSharedPack(packedTrace{user: 0}, packedTrace{user: 1}, packedTrace{user: 2, form: 2})
		f.requireErasure(0)
		f.storeSharedPack(packedTrace{user: 3})
		f.expireBuckets(firstBucketEnd)
		f.requireErasure(1)
		require.Zero(t, f.countFiles(2))
		f.requireTraces()
	})
}

func TestTraceThatExpiresAtAnyStepOfAnErasureIsErased(t *testing.T) {
	t.Parallel()
	var hasExpired atomic.Bool
	for expiryStep := int64(1); expiryStep == 1 || hasExpired.Swap(false); expiryStep += 3 {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, 0)
			firstBucketEnd := f.storeSharedPack(packedTrace{user: 0}, packedTrace{user: 1, bucketIndex: 1})
			leader := f.getLeader()
			var stepCount atomic.Int64
			f.beforeStep.Store(new(func() {
				if progress, _ := leader.GetErasureState(); progress.FrozenBefore != 0 && progress.Number == 0 &&
					stepCount.Add(1) == expiryStep {
					hasExpired.Store(leader.ExpireBuckets(t.Context(), firstBucketEnd) == nil)
				}
			}))
			f.requireErasure(0)
			require.True(t, expiryStep > 1 || hasExpired.Load())
			f.expireBuckets(firstBucketEnd)
			f.requireTraces()
		})
	}
}
