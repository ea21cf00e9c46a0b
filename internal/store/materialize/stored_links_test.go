package materialize_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"flowdedup/internal/cluster/state"
	"flowdedup/internal/platform/model"
	"flowdedup/internal/store/registry"
	"flowdedup/test/knownissues"
)

// followStoredLinks runs for roundCount passes, each of which follows at least one more link of a path.
func (f *fixture) followStoredLinks(roundCount model.Time) {
	for range roundCount {
		f.runUntil(f.reported - origin + bucket)
		time.Sleep(bucket.Sub(0))
	}
}

func (f *fixture) expireBuckets(before model.Time) {
	f.EditState(func(current *state.State) { current.Expiry.Horizon = before })
	f.WaitUntil("the buckets expire", func() bool {
		return min(f.GetSummary(0).ExpiredBefore, f.GetSummary(1).ExpiredBefore) == before
	})
}

func TestStoredTargetsAndTheirLinksJoinWithoutAnArchiveAndOutliveTheirBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now = 8 * bucket
		order, payment, repeat := newTrace(0, 0, 0), newTrace(1, 1, 1, 0), newTrace(2, 0, 0)
		refund := newTrace(3, now, 2, 1, 2)
		f := startFixture(t, 1, newPipeline(1, []*trace{order, payment, repeat, refund}))
		f.runUntil(now)
		f.followStoredLinks(4)
		f.expireBuckets(origin + now)
		group := f.readGroups()[refund.TraceKey]
		require.Equal(t, listKeys(refund, payment, order), group.Members)
		require.Equal(t, []model.TraceID{repeat.ID}, group.UnresolvedLinks)
	})
}

func TestLinkCopiesNoTraceBeyondTheRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now = 24 * bucket
		first, second := newTrace(0, 0, 4), newTrace(1, 4*bucket, 1, 0)
		third, fourth := newTrace(2, 8*bucket, 2, 1), newTrace(3, now, 3, 2)
		f := startFixture(t, 1, newPipeline(1, []*trace{first, second, third, fourth}))
		f.runUntil(8 * bucket)
		f.followStoredLinks(6)
		require.Equal(t, listKeys(third, second, first), f.readGroups()[third.TraceKey].Members)
		f.expireBuckets(origin + 8*bucket)
		f.runUntil(now)
		f.followStoredLinks(6)
		group := f.readGroups()[fourth.TraceKey]
		require.Equal(t, listKeys(fourth, third), group.Members)
		require.Equal(t, []model.TraceID{second.ID}, group.UnresolvedLinks)
	})
}

func TestGroupThatHasCopiedAWindowSupersedesNoLinkOfAnEarlierSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now = 24 * bucket
		payment := newTrace(0, 0, 0)
		refunds := []*trace{newTrace(1, 8*bucket, 1, 0), newTrace(2, 8*bucket, 2, 0)}
		audits := []*trace{newTrace(3, now, 3, 1), newTrace(4, now, 4, 2)}
		p := newPipeline(1, slices.Concat([]*trace{payment}, refunds, audits))
		f := startFixture(t, 1, p)
		f.setArchiveCursor(origin)
		f.runUntil(8 * bucket)
		f.followStoredLinks(6)
		f.setArchiveCursor(f.reported)
		time.Sleep(time.Minute)
		require.Contains(t, f.readGroups()[refunds[0].TraceKey].Members, payment.TraceKey)
		synctest.Wait()
		p.archiveFrom = origin + 8*bucket
		f.runUntil(now)
		f.followArchivedLinks()
		for _, audit := range audits {
			require.Contains(t, f.readGroups()[audit.TraceKey].Members, payment.TraceKey)
		}
	})
}

func TestCopiesKeepTheLateMarkOfTheirTrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		late, whole := newTrace(0, 0, 1), newTrace(1, 0, 2)
		late.hasLateSpans = true
		source := newTrace(2, 8*bucket, 3, 0, 1)
		f := startFixture(t, 1, newPipeline(1, []*trace{late, whole, source}))
		f.runUntil(8 * bucket)
		f.followStoredLinks(6)
		f.expireBuckets(source.Start)
		require.ElementsMatch(t, listKeys(source, late, whole), f.readGroups()[source.TraceKey].Members)
		for _, copied := range []*trace{late, whole} {
			hasMark, err := f.Client.HasLateMark(t.Context(), copied.TraceKey)
			require.NoError(t, err)
			require.Equal(t, copied.hasLateSpans, hasMark)
		}
	})
}

func TestLinkBringsItsOldStoredWindowBesideALaterOne(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		const now = 8 * bucket
		stored, source, later := newTrace(0, 0, 1), newTrace(1, now, 2, 0), newTrace(0, now+window, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{stored, source, later}))
		f.runUntil(now)
		f.followStoredLinks(6)
		members := f.readGroups()[source.TraceKey].Members
		require.Contains(t, members, later.TraceKey)
		if !slices.Contains(members, stored.TraceKey) {
			failure = fmt.Errorf("the source's group has only the members %v", members)
		}
	})
	knownissues.ExpectFailure(t, failure)
}

func TestStoredWindowJoinsOnlyIfTheLinkMeansIt(t *testing.T) {
	const now = 10 * bucket
	for _, test := range []struct {
		name        string
		repeatStart model.Time
		archiveFrom model.Time
		joinsStored bool
	}{
		{name: "the later repeat is known when the source opens", repeatStart: now - lookback - 1},
		{name: "the archive has the later repeat", repeatStart: 4 * bucket, archiveFrom: origin + 2*bucket},
		{name: "the archive has no window", repeatStart: 3 * now, archiveFrom: origin + 2*bucket, joinsStored: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				stored, repeat, source := newTrace(0, 0, 1), newTrace(0, test.repeatStart, 0), newTrace(1, now, 2, 0)
				p := newPipeline(1, []*trace{stored, repeat, source})
				f := startFixture(t, 1, p)
				if test.archiveFrom != 0 {
					p.archiveFrom = test.archiveFrom
					f.setArchiveCursor(test.archiveFrom)
				}
				f.runUntil(now)
				if f.followStoredLinks(3); test.archiveFrom != 0 {
					f.followArchivedLinks()
				}
				require.Equal(t, test.joinsStored, slices.Contains(f.readGroups()[source.TraceKey].Members, stored.TraceKey))
			})
		})
	}
}

func TestLongChainOfStoredTracesIsFollowedAtALimitedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now, length, duration = 4 * bucket, 2 * registry.GuaranteedGroupSize, 2 * time.Minute
		source := newTrace(0, now, 2, 1)
		traces := []*trace{source, newTrace(length, 0, 1)}
		for number := 1; number < length; number++ {
			traces = append(traces, newTrace(number, 0, 0, number+1))
		}
		f := startFixture(t, 1, newPipeline(1, traces))
		f.runUntil(now)
		start := time.Now()
		f.followStoredLinks(2)
		time.Sleep(duration)
		memberCount := f.readGroups()[source.TraceKey].MemberCount
		require.Greater(t, memberCount, registry.GuaranteedGroupSize)
		require.LessOrEqual(t, memberCount, registry.GuaranteedGroupSize+1+int(time.Since(start).Seconds()))
	})
}

func TestRecentMembersDelayNoChainOfStoredTraces(t *testing.T) {
	countJoinedTraces := func(hasRecentMembers bool) (count int) {
		synctest.Test(t, func(t *testing.T) {
			const now, length, roundCount = 8 * bucket, 30, 12
			source := newTrace(0, now, 2, 1)
			traces := []*trace{source, newTrace(length, 0, 1)}
			for number := 1; number < length; number++ {
				traces = append(traces, newTrace(number, 0, 0, number+1))
			}
			for start := now; hasRecentMembers && start < now+roundCount*bucket; start += window / 2 {
				traces = append(traces, newTrace(len(traces), start, 0, 0))
			}
			f := startFixture(t, 1, newPipeline(1, traces))
			f.runUntil(now)
			f.followStoredLinks(roundCount)
			for _, member := range f.readGroups()[source.TraceKey].Members {
				if member.Start == origin {
					count++
				}
			}
		})
		return count
	}
	expectedCount := countJoinedTraces(false)
	require.Equal(t, 30, expectedCount)
	var failure error
	if count := countJoinedTraces(true); count < expectedCount {
		failure = fmt.Errorf("%d of %d stored traces have joined", count, expectedCount)
	}
	knownissues.ExpectFailure(t, failure)
}

func TestSourceJoinsNoStoredWindowThatAnArchivedOneSupersedes(t *testing.T) {
	var failure error
	synctest.Test(t, func(t *testing.T) {
		stored, repeat, source := newTrace(0, 0, 1), newTrace(0, 4*bucket, 0), newTrace(1, 10*bucket, 0, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{stored, repeat, source}))
		f.setArchiveCursor(origin)
		f.followArchivedLinks()
		if members := f.readGroups()[stored.TraceKey].Members; len(members) > 1 {
			failure = fmt.Errorf("the group of the earlier window has the members %v", members)
		}
	})
	knownissues.ExpectFailure(t, failure)
}

func TestNoLinkStaysUnresolvedWhoseWindowIsStored(t *testing.T) {
	for seed := range *seedCount / 3 {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				p := newPipeline(seed, generateTraces(random, 2+6*int(seed%2)))
				p.failureProbability = 0.04 * float64(seed%3)
				f := startFixture(t, seed, p)
				for f.reported < origin+randomDuration {
					f.reportInterval()
					time.Sleep(time.Duration(random.IntN(1000)) * time.Millisecond)
					if f.releaseData(); random.IntN(20) == 0 {
						f.injectNodeFault(random)
					}
				}
				f.World.Heal()
				f.followStoredLinks(6)
				f.checkReach()
				f.checkStoredTargets()
			})
		})
	}
}

// checkStoredTargets checks that no link is unresolved whose target's latest window before the source is stored.
func (f *fixture) checkStoredTargets() {
	groups, isStored := f.readGroups(), map[model.TraceKey]bool{}
	for _, group := range groups {
		for _, member := range group.Members {
			isStored[member] = true
		}
	}
	for _, group := range groups {
		members := makeSet(group.Members)
		for _, source := range f.pipeline.traces {
			for _, target := range source.links {
				meant := model.TraceKey{ID: target}
				for _, found := range f.pipeline.windows[target] {
					if found.Start <= source.Start {
						meant.Start = found.Start
					}
				}
				if members[source.TraceKey] && isStored[meant] {
					require.NotContains(f.t, group.UnresolvedLinks, target, "a link of %v", source.TraceKey)
				}
			}
		}
	}
}

func TestPinOfAReleasedLinkedTraceOutlivesItsGroup(t *testing.T) {
	// One of the two shards differs from that of the kept record.
	for flow := 1; flow <= 2; flow++ {
		synctest.Test(t, func(t *testing.T) {
			const now = 8 * bucket
			payment, refund := newTrace(0, 0, flow), newTrace(1, now, 0, 0)
			refund.children = 0b11
			f := startFixture(t, 1, newPipeline(1, []*trace{payment, refund}))
			f.runUntil(now + 4*bucket)
			require.False(t, f.pinTrace(refund), "its spans are released")
			isPinned, err := f.Client.PinTrace(t.Context(), refund.TraceKey, registry.FromGroup)
			require.NoError(t, err)
			require.True(t, isPinned)
			f.RestartReplicas()
			f.followStoredLinks(4)
			f.expireBuckets(origin + now)

			require.Equal(t, map[model.TraceKey][]model.TraceKey{refund.TraceKey: listKeys(refund, payment)},
				f.readKeptGroups(registry.PinnedLabel))
			key := registry.GetKeptKey(f.GetState().Settings, refund.TraceKey)
			records, err := f.Client.GetRecords(t.Context(), []registry.RecordKey{key}, registry.HeaderOnly)
			require.NoError(t, err)
			require.Equal(t, 3, records[0].SpanCount)
		})
	}
}

func TestTraceCanBePinnedUntilALookbackAfterItsWindowHasClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const now = 2 * bucket
		pinned, target := newTrace(0, now-window-lookback, 0, 1), newTrace(1, now-lookback, 0)
		released := newTrace(2, now-window-lookback-1, 0)
		f := startFixture(t, 1, newPipeline(1, []*trace{pinned, target, released}))
		f.runUntil(now)
		require.False(t, f.pinTrace(released))
		require.True(t, f.pinTrace(pinned))
		f.runUntil(now + bucket)
		require.Equal(t, map[model.TraceKey][]model.TraceKey{pinned.TraceKey: listKeys(pinned, target)},
			f.readKeptGroups(registry.PinnedLabel))
	})
}
