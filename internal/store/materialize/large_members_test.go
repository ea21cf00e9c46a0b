package materialize_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
)

// startBlockedFixture blocks the fetch of large, and reports until the deadline of the second bucket.
func startBlockedFixture(t *testing.T, large *trace, others ...*trace) *fixture {
	p := newPipeline(1, append(others, newLargeTrace(large)))
	p.traceSize, p.blockedID = 1<<30, large.ID
	f := startFixture(t, 1, p)
	f.setLimits(1000, 1000)
	f.reportUntilDeadline(origin + bucket)
	f.releaseData()
	return f
}

func TestLargeLinkedTraceDelaysNoLaterBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startBlockedFixture(t, newTrace(1, 0, 0), newTrace(3, 1, 2, 1), newTrace(2, bucket, 4))
		require.EqualValues(t, 2, f.getTotals().CompleteCount)
		require.True(t, f.isSealed(origin+bucket))
		require.False(t, f.isSealed(origin))
	})
}

func TestPostponedMemberJoinsWithTheTracesThatLinkedToItMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, target, first := newTrace(1, 0, 0, 2), newTrace(2, 0, 0), newTrace(3, 1, 2, 1)
		unrelated, unrelatedSource := newTrace(4, bucket, 4), newTrace(5, bucket+1, 0, 4)
		second, lateSource := newTrace(6, 2*bucket, 6, 1), newTrace(7, 4*lookback, 0, 1)
		otherLarge := newLargeTrace(newTrace(8, 3*bucket, 0, 4))
		f := startBlockedFixture(t, large, target, first, unrelated, unrelatedSource, second, lateSource, otherLarge)
		for range 2 {
			for index, expected := range []bool{false, true, false, false, true} {
				require.Equal(t, expected, f.isSealed(origin+model.Time(index)*bucket), "bucket %d", index)
			}
			f.RestartReplicas()
		}
		require.Equal(t, listKeys(unrelated, unrelatedSource), f.readGroups()[unrelated.TraceKey].Members)

		for close(f.pipeline.unblocked); !f.isSealed(origin); time.Sleep(time.Millisecond) {
			require.True(t, f.isSealed(origin+bucket), "a bucket stays sealed")
		}
		expected := listKeys(large, target, first, second, lateSource)
		require.ElementsMatch(t, expected, f.readGroups()[first.TraceKey].Members)
		f.waitUntilIdle()
		groups := f.readGroups()
		require.ElementsMatch(t, expected, groups[second.TraceKey].Members)
		require.Equal(t, listKeys(unrelated, unrelatedSource, otherLarge), groups[unrelated.TraceKey].Members)
		require.Empty(t, f.GetSummary(0).LargeBuckets)
	})
}

func TestBucketWaitsForNoLargeLinkedTraceOfALaterBucket(t *testing.T) {
	for _, isOneGroup := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			large, representative := newLargeTrace(newTrace(1, 0, 0)), newTrace(2, 1, 2, 1)
			traces := []*trace{large, representative}
			for index := 1; index < 20; index++ {
				offset, target := model.Time(index)*bucket, 2
				if !isOneGroup {
					target = 200 + index
					traces = append(traces, newTrace(target, offset, 2*target))
				}
				traces = append(traces, newLargeTrace(newTrace(100+index, offset+1, 0, target)))
			}
			p := newPipeline(1, traces)
			p.traceSize, p.chunkDelay = 1<<30, 2*time.Second
			f := startFixture(t, 1, p)
			f.reportUntilDeadline(origin)
			require.NotEmpty(t, f.GetSummary(0).LargeBuckets)
			require.True(t, f.isSealed(origin), "isOneGroup=%t", isOneGroup)
			require.GreaterOrEqual(t, f.releaseData(), origin+bucket)
			require.Contains(t, f.readGroups()[representative.TraceKey].Members, large.TraceKey)
		})
	}
}

// second is found only when first joins. At the later offset, no unsealed bucket waits for it.
func TestSecondLargeMemberDelaysNoUnrelatedBucket(t *testing.T) {
	for _, offset := range []model.Time{2, bucket} {
		synctest.Test(t, func(t *testing.T) {
			first, representative := newLargeTrace(newTrace(1, 0, 0)), newTrace(2, 1, 2, 1)
			second := newLargeTrace(newTrace(3, offset, 0, 4))
			p := newPipeline(1, []*trace{first, representative, second, newTrace(4, bucket, 0, 1)})
			p.traceSize, p.chunkDelay, p.blockedID = 1<<30, 3*time.Second, second.ID
			f := startFixture(t, 1, p)
			last := origin.Add(3 * time.Minute)
			f.reportUntilDeadline(last)
			require.Len(t, f.readGroups()[representative.TraceKey].Members, 3)
			for start := origin + bucket; start <= last; start += bucket {
				require.True(t, f.isSealed(start), "offset %d, bucket %d", offset, (start-origin)/bucket)
			}
			f.releaseData()
			close(p.unblocked)
			time.Sleep(2 * time.Minute)
			require.Contains(t, f.readGroups()[representative.TraceKey].Members, second.TraceKey)
		})
	}
}

// A claim from before format version 5 has no mark, and does not start LargeBuckets.
func TestPostponedMemberSealsNoBucketThatLacksALargeRepresentative(t *testing.T) {
	for _, migrationTime := range []model.Time{0, origin + bucket} {
		synctest.Test(t, func(t *testing.T) {
			representative, member := newLargeTrace(newTrace(1, 0, 2)), newLargeTrace(newTrace(2, 2*bucket, 0))
			p := newPipeline(1, []*trace{representative, member, newTrace(3, 2*bucket, 4, 2)})
			p.traceSize, p.chunkDelay, p.blockedID = 1<<30, 2*time.Second, representative.ID
			f := startFixture(t, 1, p)
			f.EditState(func(s *state.State) { s.Version5From, s.Version6From = migrationTime, migrationTime })
			f.reportInterval()
			time.Sleep(10 * time.Second)
			require.Equal(t, migrationTime != 0, len(f.GetSummary(0).LargeBuckets) == 0)
			f.reportUntilDeadline(origin + 2*bucket)
			require.NotContains(t, f.readGroups(), representative.TraceKey)
			require.False(t, f.isSealed(origin))
		})
	}
}

func TestPostponedMemberCountsAgainstTheGroupLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, representative := newTrace(1, 0, 0), newTrace(2, 1, 2, 1)
		f := startBlockedFixture(t, large, append(makeSources(10, 999, bucket, 2), representative)...)
		close(f.pipeline.unblocked)
		f.waitUntilIdle()
		group := f.readGroups()[representative.TraceKey]
		require.Contains(t, group.Members, large.TraceKey)
		require.Equal(t, 1000, group.MemberCount)
		require.True(t, group.IsTruncated)
	})
}

func TestLostPostponedMemberMarksItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large, representative := newTrace(1, 0, 0), newTrace(2, 1, 2, 1)
		large.isLost = true
		f := startBlockedFixture(t, large, representative)
		close(f.pipeline.unblocked)
		f.waitUntilIdle()
		require.Equal(t, listKeys(representative), f.readGroups()[representative.TraceKey].Members)
		require.True(t, f.isSealed(origin))
		require.True(t, f.GetSummary(0).Buckets[0].MayHaveLostSpans)
	})
}

func TestGroupsWithPostponedMembersCoverGuaranteedReach(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				traces := generateTraces(random, 4+8*int(seed%2))
				for range 12 {
					newLargeTrace(traces[random.IntN(len(traces))])
				}
				p := newPipeline(seed, traces)
				p.traceSize, p.chunkDelay, p.failureProbability = 1<<30, 600*time.Millisecond, 0.01*float64(seed%3)
				f := startFixture(t, seed, p)
				for f.getSealedTo() < origin+randomDuration+45_000 {
					require.Less(t, f.reported, origin.Add(time.Hour))
					f.reportInterval()
					time.Sleep(interval.Sub(0))
					switch f.releaseData(); random.IntN(60) {
					case 0:
						f.injectNodeFault(random)
					case 1, 2:
						f.checkSealedGroups()
					}
				}
				f.waitUntilIdle()
				expected, actual := f.checkReach(), f.getTotals()
				actual.CompleteCount, actual.IncompleteCount = 0, 0
				require.Equal(t, expected, actual)
			})
		})
	}
}

// checkSealedGroups checks that the groups of each sealed bucket have the members whose paths opened before its end.
func (f *fixture) checkSealedGroups() {
	isSealed := map[model.Time]bool{}
	for start := origin; start < origin+randomDuration; start += bucket {
		isSealed[start] = f.isSealed(start)
	}
	groups, edges := f.readGroups(), listEdges(f.pipeline.traces, func(_, _ *trace) bool { return true })
	for _, t := range f.pipeline.traces {
		if start := t.Start - t.Start%bucket; t.flow != 0 && isSealed[start] {
			require.Subset(f.t, makeSet(groups[t.TraceKey].Members), findReach(edges, t, lookback, start+bucket))
		}
	}
}
