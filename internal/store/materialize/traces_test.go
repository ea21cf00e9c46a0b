package materialize_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func newLargeTrace(t *trace) *trace {
	t.copyCount = 20
	return t
}

func TestLargeTraceDelaysNoOtherRecordOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, target := newLargeTrace(newTrace(1, 1, 2, 2)), newTrace(2, 0, 0)
		complete, incomplete, linked := newTrace(3, 1, 4), newTrace(4, interval, 6), newLargeTrace(newTrace(5, 2, 0, 3))
		incomplete.isIncomplete = true
		p := newPipeline(1, []*trace{large, target, complete, incomplete, linked})
		p.traceSize, p.blockedID = 1<<30, large.ID
		f := startFixture(t, 1, p)
		for f.reported < origin+2*bucket {
			f.reportInterval()
		}
		f.WaitUntil("all other work is finished", func() bool {
			shard := f.GetSummary(0)
			return shard.Progress.CompleteCursor == f.reported && shard.Totals.IncompleteCount+shard.Totals.LinkedCount == 2
		})
		require.LessOrEqual(t, f.releaseData(), large.Start, "the bucket is not sealed")
		require.Equal(t, listKeys(complete, linked), f.readGroups()[complete.TraceKey].Members)

		close(p.unblocked)
		f.waitUntilIdle()
		group := f.readGroups()[large.TraceKey]
		require.True(t, group.IsComplete)
		require.Equal(t, listKeys(large, target), group.Members)
	})
}

func TestFlowIsFirstSeenWithItsLargeTraceAlthoughALaterOneIsStoredBefore(t *testing.T) {
	for name, report := range map[string]func(*fixture){
		"separate batches": func(f *fixture) {
			for f.reported < origin+2*bucket {
				f.reportInterval()
			}
		},
		"one batch": func(f *fixture) { f.reportBacklog(int(2 * bucket / interval)) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				large, small := newLargeTrace(newTrace(1, bucket-1, 2)), newTrace(2, bucket, 2)
				p := newPipeline(1, []*trace{large, small})
				p.traceSize, p.blockedID = 1<<30, large.ID
				f := startFixture(t, 1, p)
				report(f)
				f.WaitUntil("the small trace is stored", func() bool { return f.getTotals().CompleteCount == 1 })
				close(p.unblocked)
				f.waitUntilIdle()
				groups := f.readGroups()
				require.Len(t, groups, 2)
				for _, group := range groups {
					require.Equal(t, origin, group.FirstSeen)
					require.Equal(t, origin, group.FirstWhole)
				}
			})
		})
	}
}

func TestGroupsOfLargeTracesGrowWhateverTheOrderOfStoring(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocked, older, newer := newTrace(1, 0, 2), newLargeTrace(newTrace(2, 1, 4)), newLargeTrace(newTrace(3, interval, 6))
		blocked.isIncomplete, older.isIncomplete = true, true
		olderSource, newerSource := newTrace(4, 3*bucket, 0, 2), newTrace(5, 3*bucket, 0, 3)
		p := newPipeline(1, []*trace{blocked, older, newer, olderSource, newerSource})
		p.traceSize, p.blockedID = 1<<30, blocked.ID
		f := startFixture(t, 1, p)
		for f.reported < origin+2*bucket {
			f.reportInterval()
		}
		f.WaitUntil("the newer trace is stored", func() bool { return f.GetSummary(0).Totals.CompleteCount == 1 })
		close(p.unblocked)
		f.runUntil(4 * lookback)
		groups := f.readGroups()
		require.Equal(t, listKeys(older, olderSource), groups[older.TraceKey].Members)
		require.Equal(t, listKeys(newer, newerSource), groups[newer.TraceKey].Members)
	})
}

// Stale metadata lacks the identity rules that the trace's shape needs.
func TestLargeTraceWaitsForTheMetadataOfItsWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := newLargeTrace(newTrace(1, 1, 2))
		p := newPipeline(1, []*trace{large})
		p.traceSize, p.blockedID = 1<<30, large.ID
		f := startFixture(t, 1, p)
		f.reportInterval()
		f.WaitUntil("the claim is deferred", func() bool { return f.GetSummary(0).Progress.CompleteCursor == f.reported })
		frontier := f.GetState().Frontier
		f.EditState(func(state *state.State) { state.Frontier = 0 })
		f.RestartReplicas()
		close(p.unblocked)
		time.Sleep(time.Minute)
		require.Zero(t, f.getTotals().CompleteCount)

		f.EditState(func(state *state.State) { state.Frontier = frontier })
		f.RestartReplicas()
		f.WaitUntil("the trace is stored", func() bool { return f.getTotals().CompleteCount == 1 })
	})
}

func TestLargeTraceDelaysNoLaterBucketOfKnownFlows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, target := newLargeTrace(newTrace(1, interval, 2, 3)), newTrace(3, interval+1, 0)
		p := newPipeline(1, []*trace{
			newTrace(0, 0, 4), large, target, newTrace(2, bucket, 4), newLargeTrace(newTrace(4, 2*bucket, 6)),
		})
		p.traceSize, p.blockedID = 1<<30, large.ID
		f := startFixture(t, 1, p)
		f.reportUntilDeadline(origin + bucket)
		require.EqualValues(t, 3, f.getTotals().CompleteCount)
		for range 2 {
			for index, expected := range []bool{false, true, false, true} {
				require.Equal(t, expected, f.isSealed(origin+model.Time(index)*bucket), "bucket %d", index)
			}
			f.RestartReplicas()
		}

		for close(p.unblocked); !f.isSealed(origin); time.Sleep(time.Millisecond) {
			require.True(t, f.isSealed(origin+bucket), "a bucket stays sealed")
		}
		require.Equal(t, listKeys(large, target), f.readGroups()[large.TraceKey].Members)
		f.waitUntilIdle()
		require.Empty(t, f.GetSummary(0).LargeBuckets)
	})
}

// The flow of the second bucket is known. The verdict on that of the third must wait for the blocked trace.
func TestLargeTraceDelaysNoLaterLargeTraceOfItsShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocked, neverSeen := newLargeTrace(newTrace(1, interval, 2)), newLargeTrace(newTrace(3, 2*bucket, 6))
		p := newPipeline(1, []*trace{newTrace(0, 0, 4), blocked, newLargeTrace(newTrace(2, bucket, 4)), neverSeen})
		p.traceSize, p.blockedID = 1<<30, blocked.ID
		f := startFixture(t, 1, p)
		f.reportUntilDeadline(origin + bucket)
		require.EqualValues(t, 3, f.getTotals().CompleteCount)
		require.Equal(t, registry.PendingFlow, f.readVerdicts()[neverSeen.TraceKey].novelty)
		for index, expected := range []bool{false, true, false, true} {
			require.Equal(t, expected, f.isSealed(origin+model.Time(index)*bucket), "bucket %d", index)
		}

		for close(p.unblocked); !f.isSealed(origin + 2*bucket); time.Sleep(time.Millisecond) {
			require.True(t, f.isSealed(origin+bucket), "a bucket stays sealed")
		}
		require.NotEqual(t, registry.PendingFlow, f.readVerdicts()[neverSeen.TraceKey].novelty)
	})
}

func TestEveryPartOfALargeRepresentativeIsObservedWithItsFingerprint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(1, []*trace{newLargeTrace(newTrace(1, 0, 2))})
		var laterPartCount atomic.Int64
		p.traceSize = 1 << 30
		p.observeTrace = func(fingerprint model.Fingerprint, _ model.Time, _ int, _ func() []byte, isFirst, _ bool) {
			assert.NotZero(t, fingerprint)
			if !isFirst {
				laterPartCount.Add(1)
			}
		}
		startFixture(t, 1, p).runUntil(2 * bucket)
		require.Positive(t, laterPartCount.Load())
	})
}
