package materialize_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
)

func listKeys(traces ...*trace) (keys []model.TraceKey) {
	for _, t := range traces {
		keys = append(keys, t.TraceKey)
	}
	return keys
}

// makeSources returns count repeats, numbered from first, that link to target.
func makeSources(first, count int, offset model.Time, target int) (traces []*trace) {
	for number := range count {
		traces = append(traces, newTrace(first+number, offset, 0, target))
	}
	return traces
}

func TestGroupLimitTruncatesOnlyWhenExceeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hub := newTrace(0, 0, 1)
		traces := append(makeSources(1, 1199, 0, 0), hub, newTrace(5000, bucket, 0, 0))
		f := startFixture(t, 1, newPipeline(1, traces))
		f.setLimits(1200, 1)
		for _, isTruncated := range []bool{false, true} {
			f.runUntil(f.reported - origin + bucket)
			group := f.readGroups()[hub.TraceKey]
			require.Equal(t, 1200, group.MemberCount, "direct links need no budget")
			require.Equal(t, isTruncated, group.IsTruncated)
		}
		require.EqualValues(t, 1, f.getTotals().TruncatedCount)
	})
}

func TestDirectLinksComeFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		representative, awaited := newTrace(0, 0, 1, 1, 2), newTrace(2, bucket+1, 0)
		direct := append(makeSources(10_000, 500, bucket+1, 0), awaited, newTrace(1, 0, 0))
		traces := append(makeSources(20_000, 3000, bucket, 1), representative)
		f := startFixture(t, 1, newPipeline(1, append(traces, direct...)))
		f.setLimits(1000, 1)
		f.runUntil(2 * bucket)
		group := f.readGroups()[representative.TraceKey]
		require.Equal(t, 1000, group.MemberCount)
		require.True(t, group.IsTruncated)
		require.Equal(t, makeSet(listKeys(direct...)), makeSet(group.Members[1:1+len(direct)]))
	})
}

func TestBucketBudgetIsExactAcrossShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupCount, sourceCount, budget = 6, 12_000, 9500
		traces := append(makeSources(1, sourceCount, 0, 0), newTrace(0, 0, 0))
		for index := range groupCount {
			traces[index].flow = index + 1
		}
		p := newPipeline(1, traces)
		f := startFixture(t, 1, p)
		f.setLimits(100_000, budget)
		f.runUntil(bucket)
		memberCount := 0
		for _, group := range f.readGroups() {
			require.True(t, group.IsTruncated)
			require.GreaterOrEqual(t, group.MemberCount, 1000)
			memberCount += group.MemberCount
		}
		require.Equal(t, groupCount*1000+budget, memberCount)
		require.LessOrEqual(t, p.fetchCount, 2*1000+budget, "the groups of a shard share their traces")
	})
}

func TestLongChainSurvivesFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var traces []*trace
		for number := range 1000 {
			traces = append(traces, newTrace(number, model.Time(30*number), 0, number+1))
		}
		traces[0].flow = 1
		p := newPipeline(1, traces)
		p.failureProbability = 0.005
		f := startFixture(t, 1, p)
		f.setLimits(1, 1)
		f.runUntil(6 * bucket)
		group := f.readGroups()[traces[0].TraceKey]
		require.Equal(t, listKeys(traces...), group.Members)
		require.False(t, group.IsTruncated, "no limit cuts a group of 1,000 traces")
	})
}

func TestBlockedGroupDelaysNoRepresentative(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(1, []*trace{newTrace(0, 0, 0), newTrace(1, 0, 2, 0), newTrace(2, 3*interval, 4)})
		p.blockedID = makeID(0)
		f := startFixture(t, 1, p)
		for f.reported < origin+bucket {
			f.reportInterval()
			f.WaitUntil("the claims are stored", func() bool { return f.GetSummary(0).Progress.CompleteCursor == f.reported })
		}
		require.Len(t, f.readGroups(), 2)
		require.Equal(t, origin, f.releaseData(), "the unfinished group holds the cursor")
		close(p.unblocked)
		f.waitUntilIdle()
		require.EqualValues(t, 1, f.getTotals().LinkedCount)
	})
}

func TestBacklogOfLinksIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPipeline(1, []*trace{newTrace(0, 0, 0), newTrace(1, 0, 2, 0)})
		p.blockedID = makeID(0)
		f := startFixture(t, 1, p)
		getBacklogAt := func(offset model.Time) (backlog time.Duration) {
			for f.reported < origin+offset {
				f.reportInterval()
				time.Sleep(interval.Sub(0))
			}
			for _, service := range f.services {
				backlog = max(backlog, service.GetLinkBacklog())
			}
			return backlog
		}
		require.Zero(t, getBacklogAt(20_000))
		require.Equal(t, time.Minute, getBacklogAt(60_000))
		close(p.unblocked)
		require.Zero(t, getBacklogAt(65_000))
	})
}

func TestDelayedShapeKeepsItsReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Trace 3 is within reach over 1 and 2, but not over the much later trace 4, which also links to 2.
		traces := []*trace{
			newTrace(0, 0, 2, 1), newTrace(1, 0, 0, 2), newTrace(2, 2*bucket, 0, 3), newTrace(3, 0, 0),
			newTrace(4, 3*bucket, 0, 0, 2),
		}
		p := newPipeline(1, traces)
		traces[0].isIncomplete, p.blockedID, p.scanDelay = true, traces[0].ID, time.Second
		f := startFixture(t, 1, p)
		for f.reported < origin+3*bucket+interval {
			f.reportInterval()
		}
		f.WaitUntil("the link cursor passes the shape", func() bool { return f.GetSummary(0).LinkCursor == origin+3*bucket })
		for f.reported < origin+4*bucket {
			f.reportInterval()
		}
		close(p.unblocked)
		f.waitUntilIdle()
		require.ElementsMatch(t, listKeys(traces...), f.readGroups()[traces[0].TraceKey].Members)
	})
}

func TestLostSpansMarkTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lostClaim, absentClaim, lostMember := newTrace(0, 0, 2), newTrace(1, bucket, 4), newTrace(2, 2*bucket, 0)
		linked, intact := newTrace(3, 2*bucket, 6, 2), newTrace(4, 3*bucket, 8)
		lostClaim.isLost, lostMember.isLost = true, true
		p := newPipeline(1, []*trace{lostClaim, absentClaim, lostMember, linked, intact})
		delete(p.windows, absentClaim.ID)
		f := startFixture(t, 1, p)
		f.runUntil(4 * bucket)
		groups := f.readGroups()
		require.Len(t, groups, 2)
		require.Equal(t, []model.TraceID{lostMember.ID}, groups[linked.TraceKey].UnresolvedLinks)
		var flags []bool
		for _, summary := range f.GetSummary(0).Buckets {
			flags = append(flags, summary.MayHaveLostSpans)
		}
		require.Equal(t, []bool{true, true, true, false}, flags)
	})
}

func TestLostClaimIsReplacedByNextIntactTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost := []*trace{newTrace(0, 0, 2), newTrace(1, 1, 2), newTrace(2, 2, 4)}
		for _, claimed := range lost {
			claimed.isLost = true
		}
		sameInterval, lastInterval := newTrace(3, 3, 2), newTrace(4, bucket-1, 4, 3)
		f := startFixture(t, 1, newPipeline(1, append(lost, sameInterval, lastInterval)))
		f.runUntil(4 * interval)
		require.Len(t, f.readGroups(), 1)
		f.runUntil(2 * bucket)
		groups := f.readGroups()
		require.Len(t, groups, 2)
		require.Contains(t, groups, sameInterval.TraceKey)
		require.Equal(t, listKeys(lastInterval, sameInterval), groups[lastInterval.TraceKey].Members)
	})
}

func TestReplacedClaimInABacklogIsItsFlowsFirstRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lost, replacement, later := newTrace(0, 0, 2), newTrace(1, 1, 2), newTrace(2, bucket, 2)
		lostFlow := newTrace(3, 2, 4)
		lost.isLost, lostFlow.isLost = true, true
		f := startFixture(t, 1, newPipeline(1, []*trace{lost, replacement, lostFlow, later}))
		f.reportBacklog(int(2 * bucket / interval))
		f.waitUntilIdle()
		groups := f.readGroups()
		require.Len(t, groups, 2)
		for _, group := range groups {
			require.Equal(t, origin, group.FirstSeen, "record of bucket %s", group.Key.Bucket)
		}
		// A flow without an intact trace has no record, but its traces are counted.
		require.EqualValues(t, 4, f.getTotals().TraceCount)
	})
}

func TestRetentionKeepsSharedTraces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		old, recent := newTrace(0, 0, 2), newTrace(1, lookback, 4, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{old, recent}))
		f.runUntil(4 * bucket)
		expireBuckets := func(before model.Time) []registry.Membership {
			f.EditState(func(state *state.State) { state.Expiry.Horizon = before })
			f.WaitUntil("the buckets expire", func() bool { return f.GetSummary(0).ExpiredBefore == before })
			memberships, err := f.Client.FindTrace(t.Context(), old.ID)
			require.NoError(t, err)
			return memberships
		}
		memberships := expireBuckets(recent.Start)
		require.Len(t, memberships, 1)
		require.False(t, memberships[0].IsRepresentative)
		groups := f.readGroups()
		require.Len(t, groups, 1)
		require.Equal(t, listKeys(recent, old), groups[recent.TraceKey].Members)

		require.Empty(t, expireBuckets(recent.Start+bucket))
		_, err := f.Client.GetTrace(t.Context(), memberships[0].Member)
		require.ErrorIs(t, err, registry.ErrExpired)
		require.Zero(t, f.GetSummary(0).MemberCount)
		require.EqualValues(t, 2, f.getTotals().CompleteCount)
	})
}

func TestBatchesOfLargeTracesAreStoredInParts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flowCount = 50
		var traces []*trace
		for number := range flowCount {
			traces = append(traces, newTrace(number, 0, number+1), newTrace(flowCount+number, 1, 0, number))
		}
		p := newPipeline(1, slices.Clone(traces))
		p.traceSize, p.failureProbability = 1<<30, 0.03
		f := startFixture(t, 1, p)
		f.runUntil(2 * bucket)
		groups := f.readGroups()
		for pair := range slices.Chunk(traces, 2) {
			require.Equal(t, listKeys(pair...), groups[pair[0].TraceKey].Members)
		}
	})
}
