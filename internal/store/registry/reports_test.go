package registry_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/internal/store/registry/registrytest"
)

func TestReportsApplyOnceAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		require.Equal(t, []model.Time{origin}, f.submitReport(makeReport(origin+interval, 1, 0)), "too early")
		for range 2 {
			require.Equal(t, []model.Time{origin + interval}, f.submitReport(makeReport(origin+5, 1, 0)))
		}
		require.Equal(t, []model.Time{origin + interval, origin}, f.submitReport(makeReport(origin, 1, 0, 1)))
		require.Equal(t, origin, f.GetSummary(0).Progress.Reported)
		f.submitReport(makeReport(origin, 1, 1))
		f.submitEmptyReport(origin + bucket)

		summary := f.GetSummary(0)
		require.EqualValues(t, 2, summary.Totals.TraceCount)
		require.Equal(t, origin+bucket, summary.Progress.Reported)
		require.Equal(t, origin, summary.Progress.CompleteCursor)
		_, claims := f.listTasks(registry.CompleteClaims)
		require.Equal(t, []registry.Member{makeMember(0, origin+5)}, claims, "the first committed claim wins")

		_, err := f.Client.SubmitReport(t.Context(), 0, makeReport(origin, 1, registrytest.PartitionCount))
		require.ErrorContains(t, err, "partition 2 is not below 2")
	})
}

func TestCountsAreExactAcrossRestartsAndFolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		for count := uint64(1); count <= uint64(bucket/interval); count++ {
			report := makeReport(origin+model.Time(count-1)*interval, 2, 0, 1)
			report.SpanCount, report.Late = 10, []model.LateCount{{
				Service: "ledger", SpanCount: 2, Lateness: model.Histogram{{Index: 3, Count: 2}},
				MaxLateness: time.Second / time.Duration(count), SampleTraceIDs: []model.TraceID{makeID(9)},
			}}
			f.submitReport(report)
			f.storeClaims([]byte("spans"))
			f.RestartReplicas()
			f.submitReport(report)

			expected := registry.Counts{
				TraceCount: count, ErrorCount: count, Durations: model.Histogram{{Index: 7, Count: count}},
			}
			require.Equal(t, expected, f.ReadGroups(registry.HeaderOnly)[1].Counts)
			require.Equal(t, expected, f.getRecord(makeMember(1, origin).Record).Counts)
			var late []*model.LateCount
			starts := model.TimeRange{To: origin + 1}
			require.NoError(t, f.Client.VisitLateCounts(t.Context(), 0, starts, registrytest.CollectPages(&late)))
			require.Equal(t, []*model.LateCount{{
				Service: "ledger", SpanCount: 2 * count, Lateness: model.Histogram{{Index: 3, Count: 2 * count}},
				MaxLateness: time.Second, SampleTraceIDs: []model.TraceID{makeID(9)},
			}}, late)
		}
		summary := f.GetSummary(0)
		expected := registry.Totals{TraceCount: 10, ErrorCount: 5, SpanCount: 50, LateSpanCount: 10, CompleteCount: 2}
		require.Equal(t, []registry.BucketSummary{{Start: origin, Totals: expected}}, summary.Buckets)
		require.EqualValues(t, 1, summary.FoldCount)
	})
}

func TestFlowFoldedBeforeARestartDoesNotWinAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 40_000
		f := startFixture(t)
		f.submitReport(makeReport(origin, flowCount, 0))
		require.EqualValues(t, 1, f.GetSummary(0).FoldCount)
		f.RestartReplicas()
		f.submitReport(makeReport(origin, flowCount, 1))
		_, claims := f.listTasks(registry.CompleteClaims)
		require.Len(t, claims, flowCount)
	})
}

func TestReportLargerThanOneCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 120_000
		f := startFixture(t)
		for _, partition := range []model.Partition{0, 0, 1} {
			require.Equal(t, []model.Time{origin + interval}, f.submitReport(makeReport(origin, flowCount, partition)))
		}
		_, claims := f.listTasks(registry.CompleteClaims)
		require.Len(t, claims, flowCount, "a folded flow does not win again")
		require.EqualValues(t, 2*flowCount, f.GetSummary(0).Totals.TraceCount)
	})
}

func TestReportsResumeAfterForcedReconfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		survivor := f.forceLaggingReplica(func() { f.submitEmptyReport(origin + 3*bucket) })

		next := makeReport(origin+3*bucket, 1, 0, 1)
		require.Equal(t, []model.Time{origin + bucket, origin + bucket}, f.submitReport(next))
		f.EditState(func(state *state.State) { state.Reported = next.Range.From })
		expectedCursors := []model.Time{next.Range.To, next.Range.To}
		require.Equal(t, expectedCursors, f.submitReport(next))
		require.Equal(t, expectedCursors, f.submitReport(makeReport(origin+4*bucket, 1, 0, 1)))
		var flags []bool
		for _, summary := range f.GetSummary(0).Buckets {
			flags = append(flags, summary.MayHaveLostSpans)
		}
		require.Equal(t, []bool{true, true, false}, flags)

		lossy := []model.TimeRange{{From: origin + bucket, To: origin + 3*bucket}}
		require.Equal(t, lossy, f.shards[survivor.Node].ListLossyBuckets())
		f.submitReport(makeReport(next.Range.To, 1, 0, 1))
		survivor.Crash()
		survivor.Start()
		f.WaitUntil("the lossy buckets are loaded", func() bool {
			return slices.Equal(lossy, f.shards[survivor.Node].ListLossyBuckets())
		})
	})
}
